"""Checks the alert rules and the dashboard in deploy/monitoring with promtool. JSON is valid YAML."""

import json
import re
import subprocess
import tempfile
import tomllib
import unittest
from pathlib import Path
from typing import Any

REPOSITORY = Path(__file__).resolve().parents[2]
RULES_PATH = REPOSITORY / "deploy/monitoring/alerts.yml"
DASHBOARD_PATH = REPOSITORY / "deploy/monitoring/dashboard.json"
ALERT_NAMES = re.findall(r"- alert: (\w+)", RULES_PATH.read_text())

# Each series has one sample per minute. A value is a constant, or promtool's notation for all samples.
READS_WITHIN_TARGET = 'rushkv_request_latency_seconds_bucket{kind="read",le="0.005"}'
PROXY_READS_WITHIN_TARGET = READS_WITHIN_TARGET.replace("rushkv_", "rushkv_proxy_")
SHORT_OUTAGES = 'rushkv_reconfiguration_outage_seconds_bucket{le="1"}'
HEALTHY_SERIES: dict[str, int | str] = {
    "up": 1,
    "rushkv_manager_is_leader": 1,
    "rushkv_cluster_unavailable_partitions": 0,
    "rushkv_unavailable_primaries": 0,
    "rushkv_cluster_single_copy_partitions": 0,
    "rushkv_cluster_degraded_partitions": 0,
    'rushkv_cluster_servers{state="up"}': 300,
    'rushkv_cluster_servers{state="down"}': 0,
    "rushkv_cluster_down_managers": 0,
    READS_WITHIN_TARGET: "0+991x400",
    'rushkv_request_latency_seconds_count{kind="read"}': "0+1000x400",
    PROXY_READS_WITHIN_TARGET: "0+991x400",
    'rushkv_proxy_request_latency_seconds_count{kind="read"}': "0+1000x400",
    'rushkv_proxy_failures_total{outcome="uncertain"}': 0,
    "rushkv_proxy_refused_connections_total": 0,
    "rushkv_proxy_evicted_connections_total": 0,
    "rushkv_refusals_total": 0,
    "rushkv_uncertain_writes_total": 0,
    SHORT_OUTAGES: "0+1x400",
    "rushkv_reconfiguration_outage_seconds_count": "0+1x400",
    "rushkv_pause_seconds_sum": "0+0.1x400",
    "rushkv_disk_free_bytes": 16,
    "rushkv_disk_size_bytes": 100,
    "rushkv_disk_space_level": 0,
    "rushkv_compaction_debt_bytes": 10 << 30,
    "rushkv_engine_bytes": 30 << 30,
    "rushkv_cluster_copies": 2,
    "rushkv_cluster_copy_sent_bytes": "0+1000x400",
    "rushkv_archive_lag_seconds": 12,
    "rushkv_archive_gaps_total": 0,
    "rushkv_standby_lag_seconds": "0.2x400",
    "rushkv_pending_returns": 0,
    "rushkv_credentials_reload_failed": 0,
    "rushkv_certificate_expiry_timestamp_seconds": 8 * 86400,
    'rushkv_build_info{version="1"}': 1,
}
NO_LEADER: dict[str, int | str] = {
    "rushkv_manager_is_leader": "stale",
    "rushkv_cluster_unavailable_partitions": "stale",
}
# The changes to the healthy series, the minute to look at, and exactly the alerts that then fire.
CASES: list[tuple[dict[str, int | str], int, str]] = [
    ({}, 400, ""),
    ({"rushkv_cluster_unavailable_partitions": 7}, 1, "PartitionsUnavailable"),
    ({"rushkv_unavailable_primaries": 1}, 20, ""),
    (NO_LEADER, 1, "NoManagerLeader"),
    ({"rushkv_manager_is_leader": 0}, 1, "NoManagerLeader"),
    (NO_LEADER | {"rushkv_unavailable_primaries": 7}, 1, "NoManagerLeader PartitionsUnavailable"),
    ({"rushkv_cluster_single_copy_partitions": 1}, 1, "SingleCopy"),
    ({"rushkv_cluster_degraded_partitions": 20}, 14, ""),
    ({"rushkv_cluster_degraded_partitions": 20}, 16, "PartitionsDegraded"),
    ({'rushkv_cluster_servers{state="down"}': 1}, 4, ""),
    ({'rushkv_cluster_servers{state="down"}': 1}, 6, "ServersDown"),
    ({"rushkv_cluster_down_managers": 1}, 6, "ManagersDown"),
    ({"up": 0}, 6, "ScrapeFailing"),
    ({READS_WITHIN_TARGET: "0+989x400"}, 8, "LatencyOverTarget"),
    ({READS_WITHIN_TARGET: "0 0 0+1000x400"}, 8, ""),
    ({"rushkv_uncertain_writes_total": "0+1x400"}, 6, "RequestsFailing"),
    ({"rushkv_refusals_total": "0 500x400"}, 5, ""),
    ({PROXY_READS_WITHIN_TARGET: "0+989x400"}, 8, "ProxyLatencyOverTarget"),
    ({'rushkv_proxy_failures_total{outcome="uncertain"}': "0+1x400"}, 6, "ProxyFailing"),
    ({"rushkv_proxy_refused_connections_total": "0+1x400"}, 6, "ProxyFailing"),
    ({SHORT_OUTAGES: "0 1 1+1x400"}, 4, "LongOutage"),
    ({"rushkv_pause_seconds_sum": "0+1x400"}, 16, "FrequentPauses"),
    ({"rushkv_disk_free_bytes": 14}, 6, "DiskSpaceLow"),
    ({"rushkv_disk_space_level": 1, "rushkv_disk_free_bytes": 50}, 6, "DiskSpaceLow"),
    ({"rushkv_disk_space_level": 2, "rushkv_disk_free_bytes": 44}, 1, "DiskFull"),
    ({"rushkv_compaction_debt_bytes": 16 << 30}, 16, "CompactionBehind"),
    ({"rushkv_cluster_copy_sent_bytes": 1000}, 8, "CopiesStalled"),
    ({"rushkv_cluster_copy_sent_bytes": 0, "rushkv_cluster_copies": 0}, 8, ""),
    ({"rushkv_archive_lag_seconds": 61}, 6, "ArchiveBehind"),
    ({"rushkv_archive_gaps_total": "0 1x400"}, 2, "ArchiveGap"),
    ({"rushkv_standby_lag_seconds": 31}, 3, "StandbyBehind"),
    ({"rushkv_pending_returns": 1}, 3, "ItemsUndelivered"),
    ({"rushkv_credentials_reload_failed": 1}, 1, "CredentialsReloadFailed"),
    ({"rushkv_certificate_expiry_timestamp_seconds": 7 * 86400}, 1, "CertificateExpiring"),
    ({'rushkv_build_info{version="2"}': 1}, 361, "MixedVersions"),
]


def list_dashboard_queries() -> list[str]:
    panels = json.loads(DASHBOARD_PATH.read_text())["panels"]
    return [target["expr"] for panel in panels for target in panel.get("targets", [])]


def build_test(changes: dict[str, int | str], minute: int, expected_names: str) -> dict[str, Any]:
    def build_series(series: str, values: int | str) -> dict[str, str]:
        name, _, labels = series.removesuffix("}").partition("{")
        values = f"{values}x400" if isinstance(values, int) else values
        return {"series": f'{name}{{job="rushkv",instance="node",{labels}}}', "values": values}

    samples = [{"labels": f'{{alertname="RushKV{name}"}}', "value": 1} for name in expected_names.split()]
    query = 'group by (alertname) (ALERTS{alertstate="firing"})'
    return {
        "name": str(changes),
        "interval": "1m",
        "input_series": [build_series(*item) for item in (HEALTHY_SERIES | changes).items()],
        "promql_expr_test": [{"expr": query, "eval_time": f"{minute}m", "exp_samples": samples}],
    }


class RulesTest(unittest.TestCase):
    def run_promtool(self, *arguments: str, document: object = None) -> None:
        with tempfile.NamedTemporaryFile("w") as file:
            json.dump(document, file)
            file.flush()
            command = ["promtool", *arguments, *([file.name] if document else [])]
            result = subprocess.run(command, check=False, capture_output=True, text=True)
        self.assertEqual(result.returncode, 0, result.stdout + result.stderr)

    def test_each_fault_fires_exactly_its_alerts(self) -> None:
        self.run_promtool("check", "config", str(RULES_PATH.with_name("prometheus.yml")))
        tests = [build_test(*case) for case in CASES]
        self.run_promtool("test", "rules", document={"rule_files": [str(RULES_PATH)], "tests": tests})
        self.assertEqual({f"RushKV{name}" for case in CASES for name in case[2].split()}, set(ALERT_NAMES))

    def test_each_alert_links_to_its_runbook_entry(self) -> None:
        headings = re.findall(
            r"^## (\w+)$", (REPOSITORY / "docs/operations/alerts.md").read_text(), re.MULTILINE
        )
        self.assertEqual(headings, ALERT_NAMES)
        anchors = re.findall(r"runbook: docs/operations/alerts.md#(\w+)", RULES_PATH.read_text())
        self.assertEqual(anchors, [name.lower() for name in ALERT_NAMES])

    def test_example_nodes_listen_where_prometheus_scrapes(self) -> None:
        targets = RULES_PATH.with_name("prometheus.yml").read_text()
        for role in ("server", "manager"):
            settings = tomllib.loads((REPOSITORY / f"deploy/{role}.toml").read_text())
            host, port = settings["metrics-listen"].split(":")
            self.assertEqual(host, "0.0.0.0")
            self.assertIn(f"{role}-1.example.com:{port}", targets)

    def test_dashboard_queries_parse(self) -> None:
        queries = [query.replace("$__rate_interval", "1m") for query in list_dashboard_queries()]
        rules = [{"record": f"query_{index}", "expr": query} for index, query in enumerate(queries)]
        self.run_promtool("check", "rules", document={"groups": [{"name": "dashboard", "rules": rules}]})
