"""Checks what an operator sees of faults in a real cluster: metrics, logs, `SLOWLOG` and `rushkv admin`."""

import contextlib
import json
import os
import re
import signal
import subprocess
import time
import unittest
from pathlib import Path
from typing import Any

import dev_cluster
import redis
from dev_cluster import TIMEOUT_SECONDS, DevCluster, Node, run_credentials, wait_until
from test_rules import REPOSITORY, RULES_PATH, list_dashboard_queries

RELEASED_SERVER_METRICS = [
    "reads_total",
    "writes_total",
    'commit_latency_seconds_bucket{le="0.000064"}',
    'commit_latency_seconds_bucket{le="16.777216"}',
    "refusals_total",
    "uncertain_writes_total",
    "cache_hits_total",
    "cache_misses_total",
    "cache_bytes",
    "cache_budget_bytes",
    "primaries",
    "replicas",
    'turn_duration_seconds_bucket{le="0.0025"}',
    "turn_duration_seconds_sum",
    "peer_rejections_total",
]
LONG_TIMEOUT_OPTIONS = [f"--server-option={bound}-eviction-timeout=5000" for bound in ("min", "max")]


def fetch_metrics(*nodes: Node) -> dict[str, float]:
    """Returns only the series that exist, so that a lookup of another one fails."""
    return dict(dev_cluster.fetch_metrics(nodes))


def is_listening(node: Node) -> bool:
    try:
        return node.fetch_path("/health")[0] == 200
    except OSError:
        return False


def connect_server(address: str) -> redis.Redis:
    return redis.Redis.from_url(f"redis://{address}", socket_timeout=TIMEOUT_SECONDS)


class ClusterTest(unittest.TestCase):
    def test_metrics_cover_the_release_the_alerts_the_dashboard_and_the_docs(self) -> None:
        cluster = self.enterContext(DevCluster())
        servers, managers = cluster.servers, cluster.managers
        # No node uses the monitoring port of a further server.
        host, _, port = servers[-1].metrics_address.partition(":")
        metrics_address = f"{host}:{int(port) + 1}"
        proxy = self.enterContext(cluster.run_proxy(f"--metrics-listen={metrics_address}"))
        proxy.metrics_address = metrics_address
        connection = self.enterContext(connect_server(proxy.address))
        self.assertEqual([connection.set("key", "1"), connection.get("key")], [True, b"1"])
        with redis.RedisCluster.from_url(f"redis://{servers[0].address}") as direct_connection:
            self.assertIsNone(direct_connection.blpop(["absent"], 0.05))
        wait_until(lambda: "cluster_partitions" in fetch_metrics(*managers), "a manager leader")
        # An agent has all its metrics even if no partition is paired.
        agent_address = f"{host}:{int(port) + 2}"
        options = [
            f"--address={cluster.address}",
            f"--standby={cluster.address}",
            f"--metrics-listen={agent_address}",
        ]
        process = self.enterContext(
            dev_cluster.run_process([cluster.executable, "standby", "replicate", *options])
        )
        agent = Node({"pid": process.pid, "address": "", "metrics_address": agent_address})
        wait_until(lambda: is_listening(agent), "the agent's listener")
        metrics = fetch_metrics(*servers, *managers, proxy, agent)
        self.assertEqual([name for name in RELEASED_SERVER_METRICS if name not in metrics], [])
        latency_counts = [name for name in metrics if name.startswith("request_latency_seconds_count")]
        labels = sorted(name.partition("{")[2] for name in latency_counts)
        self.assertEqual(labels, ['command="get",kind="read"}', 'command="set",kind="write"}'])
        self.assertEqual(metrics["cluster_partitions"], cluster.partition_count)
        self.assertGreater(metrics["log_write_seconds_count"], 0)

        exported_names = {series.partition("{")[0] for series in metrics}
        used_names = re.findall(r"rushkv_(\w+)", RULES_PATH.read_text() + " ".join(list_dashboard_queries()))
        self.assertEqual(set(used_names) - exported_names, set())
        section = (
            (REPOSITORY / "docs/operations/monitoring.md")
            .read_text()
            .split("## Metrics")[1]
            .split("\n## ")[0]
        )
        first_cells = " ".join(re.findall(r"^\| (`.*?) \|", section, re.MULTILINE))
        family_names = {name.removesuffix("_count") for name in exported_names} | {"events_total"}
        self.assertEqual(set(re.findall(r"`(\w+)", first_cells)) - family_names, set())
        for node in [*servers, *managers, proxy, agent]:
            text = node.fetch_path("/metrics")[1]
            subprocess.run(["promtool", "check", "metrics"], input=text, text=True, check=True)

    def test_pause_and_failover_are_logged_measured_and_explained(self) -> None:
        cluster = self.enterContext(DevCluster())
        frozen, *others = cluster.servers
        address, started_at = frozen.address, time.strftime("%Y-%m-%d %H:%M:%S")

        def has_primaries() -> bool:
            return any(partition["primary"] == address for partition in cluster.fetch_status()["partitions"])

        # Any server can have had a failover since its start.
        wait_until(lambda: cluster.is_healthy() and has_primaries(), f"a healthy primary at {address}")
        connection = self.enterContext(connect_server(address)).connection_pool.get_connection()
        outage_count = 'reconfiguration_outage_seconds_count{change="primary"}'
        # A pause does not count for a connection that had input in the paused turn, because the reply may have
        # followed the pause. A later turn builds these metrics, so the turn of the handshake has ended.
        self.assertEqual(fetch_metrics(frozen)['slow_requests_total{cause="pause"}'], 0)
        initial_metrics = fetch_metrics(*others)
        with frozen.keep_frozen():
            time.sleep(1)  # The minimum length of the pause.
            wait_until(lambda: not has_primaries(), f"the failover of each primary at {address}")
            wait_until(
                lambda: fetch_metrics(*others)[outage_count] > initial_metrics[outage_count],
                "a measured failover",
            )
            connection.send_command("GET", "key")
        with contextlib.suppress(redis.exceptions.MovedError):
            connection.read_response()
        self.assertGreater(fetch_metrics(frozen)["pause_seconds_sum"], 0.5)
        self.assertEqual(fetch_metrics(frozen)['slow_requests_total{cause="pause"}'], 1)
        self.assertGreater(fetch_metrics(*others)[outage_count.replace("count", "sum")], 0.01)
        wait_until(
            lambda: "the process was paused" in frozen.log_path.read_text(), "a log line about the pause"
        )

        wait_until(lambda: cluster.fetch_status()["healthy"], "the return of the server")
        explanation = json.loads(cluster.run_admin("explain", started_at, "--duration=600", "--json"))
        self.assertEqual((explanation["causes"][0]["cause"], explanation["slow_count"]), ("pause", 1))
        self.assertEqual(explanation["servers"][0]["address"], address)
        text = cluster.run_admin("explain")
        self.assertRegex(text, r"Reads +1, p99 .*, OVER the target")
        self.assertRegex(text, f"{address}.*paused")
        self.assertIn(f"took over as primary from {address}", text)

    def test_manager_with_a_stalled_disk_counts_as_down(self) -> None:
        cluster = self.enterContext(DevCluster(partition_count=1, options=["--faults", "--managers=3"]))

        def has_manager_counts(follower_count: int, stalled_count: int) -> bool:
            states = [manager["state"] for manager in cluster.fetch_status()["managers"]]
            down_count = fetch_metrics(*cluster.managers).get("cluster_down_managers")
            counts = (states.count("follower"), states.count("stalled"), down_count)
            return counts == (follower_count, stalled_count, stalled_count)

        wait_until(lambda: has_manager_counts(2, 0), "two followers")
        leader_address = cluster.fetch_status()["manager_leader"]
        follower = next(manager for manager in cluster.managers if manager.address != leader_address)
        with follower.keep_fault("stall-disk"):
            wait_until(lambda: has_manager_counts(1, 1), "a stalled manager in cluster_down_managers")
        wait_until(lambda: has_manager_counts(2, 0), "the return of cluster_down_managers to 0")

    def test_stalled_disk_is_counted_without_a_status_request(self) -> None:
        cluster = self.enterContext(DevCluster(partition_count=1, options=["--faults", "--managers=3"]))
        cluster.wait_until_healthy()
        leader_address = cluster.fetch_status()["manager_leader"]
        follower = next(manager for manager in cluster.managers if manager.address != leader_address)
        with follower.keep_fault("stall-disk"):
            wait_until(
                lambda: fetch_metrics(*cluster.managers).get("cluster_down_managers") == 1,
                "a stalled manager in cluster_down_managers",
                timeout_seconds=10,
            )

    def test_slow_commit_enters_the_slow_log(self) -> None:
        # Each server has its own slow log, so a short pause must not change the primary.
        cluster = self.enterContext(DevCluster(options=["--faults", *LONG_TIMEOUT_OPTIONS]))
        key, primary_node = "{a}" + "k" * 100, cluster.fetch_primary("a")
        backups = [server for server in cluster.servers if server is not primary_node]
        primary = self.enterContext(connect_server(primary_node.address))
        connection = primary.connection_pool.get_connection()

        def try_stall_commit() -> bool:
            """Returns False if the write commits, because no backup has polled its fault file yet."""
            primary.slowlog_reset()
            write_count = primary.info()["writes"]
            connection.send_command("SET", key, "value")
            wait_until(lambda: primary.info()["writes"] > write_count, "the execution of the write")
            if not connection.can_read(timeout=0.05):
                return True
            self.assertEqual(connection.read_response(), b"OK")
            return False

        # Frozen backups would answer no probe, so the primary would hold the write instead of logging it.
        with backups[0].keep_fault("stall-disk"), backups[1].keep_fault("stall-disk"):
            wait_until(try_stall_commit, "a commit that stalls for 50 ms")
        self.assertEqual(connection.read_response(), b"OK")
        (entry,) = primary.slowlog_get()
        self.assertGreaterEqual(entry["duration"], 50_000)
        self.assertRegex(entry["command"].decode(), r"^SET \{a\}k+(\.\.\. \(55 more bytes\))? ")

    def test_loss_of_three_servers_and_then_the_managers_is_reported(self) -> None:
        # A short pause of the survivor must not evict it from every partition.
        cluster = self.enterContext(DevCluster(server_count=4, options=LONG_TIMEOUT_OPTIONS))
        (survivor, *victims), managers = cluster.servers, cluster.managers
        cluster.wait_until_healthy()
        self.assertEqual(survivor.fetch_path("/ready")[0], 200)

        def count_memberships() -> int:
            """Unlike the survivor's metric `replicas`, this excludes learners and evicted replicas."""
            partitions = cluster.fetch_status()["partitions"]
            return sum(survivor.address in (each["primary"], *each["backups"]) for each in partitions)

        wait_until(
            lambda: fetch_metrics(survivor)["replicas"] == count_memberships() > 0,
            "one replica per membership in the survivor's metrics",
        )
        for victim in victims:
            victim.send_signal(signal.SIGKILL)

        def is_outage_reported() -> bool:
            metrics = fetch_metrics(survivor, *managers)
            return (
                metrics.get("cluster_unavailable_partitions") == cluster.partition_count
                and metrics["cluster_single_copy_partitions"] == count_memberships() > 0
                and metrics['cluster_servers{state="down"}'] == len(victims)
                and metrics["unavailable_primaries"] > 0
                and survivor.fetch_path("/ready")[0] == 503
            )

        wait_until(is_outage_reported, "metrics of the outage")
        self.assertEqual(survivor.fetch_path("/health")[0], 200)
        for manager in managers:
            manager.stop_process()
        command = [os.environ["RUSHKV"], "admin", f"--address={cluster.address}"]
        with subprocess.Popen([*command, "status"], stderr=subprocess.PIPE, text=True) as status:
            self.assertIn("Missing  the managers' events", cluster.run_admin("explain"))
            self.assertIn("no manager has answered", status.communicate()[1])

    def test_balance_wait_outlasts_the_stability_period_of_a_failed_server(self) -> None:
        cluster = self.enterContext(DevCluster())
        address = cluster.servers[0].address

        def fetch_server() -> Any:
            return next(
                server for server in cluster.fetch_status()["servers"] if server["address"] == address
            )

        # Each fault doubles the time for which a server must work before it gets primaries again.
        for _ in range(2):
            with cluster.servers[0].keep_frozen():
                wait_until(lambda: fetch_server()["state"] == "down", "the absence of the server")
            wait_until(lambda: fetch_server()["state"] == "up", "the return of the server")
        cluster.run_admin("balance", "wait")
        self.assertGreaterEqual(fetch_server()["primary_count"], cluster.partition_count // 3)

    def test_hangup_reloads_users_and_certificates(self) -> None:
        cluster = self.enterContext(DevCluster(is_secure=True))
        nodes = [*cluster.servers, *cluster.managers]
        address, node_directory = nodes[0].address, cluster.secrets / "node"
        old_authority = cluster.directory / "old.pem"
        old_authority.write_text((node_directory / "ca.pem").read_text())

        def connect_user(name: str, authority: Path) -> Any:
            password = (cluster.secrets / "clients" / name / "password").read_text().strip()
            connection: Any = redis.SSLConnection(
                host="127.0.0.1",
                port=int(address.split(":")[1]),
                username=name,
                password=password,
                ssl_ca_certs=authority,
            )
            self.addCleanup(connection.disconnect)
            connection.connect()
            return connection

        def fetch_user_name(connection: Any) -> str:
            connection.send_command("CLIENT", "INFO")
            return str(re.findall(r"user=(\w+)", str(connection.read_response()))[0])

        def reload_credentials(expected_line: str) -> None:
            for node in nodes:
                log_path = node.log_path
                offset = len(log_path.read_text())
                node.send_signal(signal.SIGHUP)
                wait_until(lambda: expected_line in log_path.read_text()[offset:], expected_line)  # noqa: B023

        run_credentials("add-user", cluster.secrets, "inbox", "--role=read-write")
        self.assertRaises(redis.AuthenticationError, connect_user, "inbox", old_authority)
        reload_credentials("reloaded the credentials")
        inbox, default = connect_user("inbox", old_authority), connect_user("default", old_authority)

        # Removing the second user renumbers the third. An invalid certificate must not hold back that change.
        users_path = node_directory / "users.toml"
        users = users_path.read_text().split("[[users]]")
        users_path.write_text("[[users]]".join(user for user in users if 'name = "default"' not in user))
        run_credentials("create", cluster.directory / "new")
        new_directory = cluster.directory / "new/node"
        for name in ["node.pem", "node.key"]:
            (node_directory / name).write_text((new_directory / name).read_text())
        reload_credentials("invalid credentials: node.pem is not valid under ca.pem")
        self.assertEqual(fetch_metrics(*nodes)["credentials_reload_failed"], len(nodes))
        self.assertRaises(redis.AuthenticationError, connect_user, "default", old_authority)
        self.assertEqual(fetch_user_name(connect_user("inbox", old_authority)), "inbox")

        for directory in [node_directory, cluster.secrets / "clients/admin"]:
            (directory / "ca.pem").write_text((new_directory / "ca.pem").read_text())
        reload_credentials("reloaded the credentials")
        self.assertEqual(fetch_metrics(*nodes)["credentials_reload_failed"], 0)
        # Generated certificates end on 4096-01-01.
        self.assertEqual(fetch_metrics(nodes[0])["certificate_expiry_timestamp_seconds"], 67090118400)
        self.assertEqual(fetch_user_name(inbox), "inbox")
        self.assertRaises(redis.ConnectionError, fetch_user_name, default)
        self.assertRaises(redis.AuthenticationError, connect_user, "default", new_directory / "ca.pem")
        self.assertRaisesRegex(redis.ConnectionError, "CERTIFICATE", connect_user, "inbox", old_authority)
        # A restarted server trusts only the new authority, and is trusted only under it.
        nodes[0].stop_process()
        nodes[0].start_process()
        wait_until(
            lambda: re.search(r"incarnation (?!1\))", cluster.run_admin("status")),
            "the registration of the server",
        )
        cluster.wait_until_healthy()
