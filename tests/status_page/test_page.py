"""Opens `rushkv status-page` in Chromium. If $SCREENSHOT_DIRECTORY is set, screenshots are saved there."""

import asyncio
import contextlib
import functools
import http.client
import json
import os
import re
import shutil
import ssl
import subprocess
import tempfile
import threading
import time
import unittest
import urllib.error
import urllib.request
from pathlib import Path
from typing import Any

from dev_cluster import TIMEOUT_SECONDS, DevCluster, run_credentials, run_service, wait_until
from playwright.sync_api import Page, expect, sync_playwright

MARKUP = "\"'><img src=x onerror=alert(1)><script>alert(2)</script>&amp;"
CHROMIUM_ARGUMENTS = ["--disable-background-networking", "--disable-component-update", "--disable-quic"]
CLUSTER_ID = "5f1c9a0000000001"
# The server that was paused, and when.
SLOW_INDEX, PAUSE_TIME_MS = 42, int(time.time() - 300) * 1000


def build_large_status(mock_addresses: list[str]) -> dict[str, Any]:
    """Returns the status of 300 servers and 2,048 partitions, with markup in each kind of text."""
    addresses = [*mock_addresses, MARKUP]
    servers = [
        {"address": address, "peer_address": "", "store": "", "host": f"host-{index // 2}"}
        | {"zone": f"zone-{index % 3}", "state": "up", "primary_count": 7, "replica_count": 20}
        | {"operation_rate": 1000 + index * 7919 % 4000, "size_bytes": 30 << 30}
        for index, address in enumerate(addresses)
    ]
    servers[137] |= {"state": "down", "operation_rate": 0}
    servers[299] |= {"host": MARKUP, "zone": MARKUP, "state": MARKUP}
    partitions: list[dict[str, Any]] = [
        {"id": index, "epoch": 1, "primary": addresses[index % 300], "backups": [], "is_serving": True}
        | {"operation_rate": 415, "backup_read_rate": 1000, "size_bytes": 1500 << 20, "full_copy_count": 3}
        for index in range(2048)
    ]
    for partition in partitions[37::100]:
        partition |= {"problem": "has two members; a replacement is being copied", "full_copy_count": 2}
    for partition in partitions[37::400]:
        partition["copies"] = [{"receiver": addresses[5], "sent_bytes": 700 << 20}]
    partitions[37]["copies"][0]["sent_bytes"] = 2 << 30
    partitions[299] |= {
        "is_serving": False,
        "is_unavailable": True,
        "problem": MARKUP,
        "copies": [{"receiver": MARKUP, "sent_bytes": 0}],
    }
    event = {"time_ms": int(time.time() - 300) * 1000, "partition_count": 21, "partitions": [37, 137]}
    return {
        "result": "status",
        "cluster": CLUSTER_ID,
        "revision": 812,
        "healthy": False,
        "pending_moves": 21,
        "postponed_moves": 58,
        "is_balance_paused": False,
        "manager_leader": "",
        "warnings": [MARKUP],
        "counters": {"evictions": 14, "failovers": 7, "role_swaps": 0, "copies": 6},
        "managers": [{"address": MARKUP, "state": "leader"}],
        "servers": servers,
        "partitions": partitions,
        "events": [event | {"description": text} for text in [MARKUP, f"evicted {addresses[137]}"]],
    }


@functools.cache
def encode_history(is_slow: bool, start_ms: int, end_ms: int, step_ms: int) -> str:
    """Returns a history with fast requests. A slow server was paused once, and has slow writes now."""
    now_ms = int(time.time() * 1000)
    intervals = []
    for time_ms in range(start_ms, min(end_ms, now_ms), step_ms):
        paused_count = 150_000 * (is_slow and time_ms <= PAUSE_TIME_MS < time_ms + step_ms)
        late_count = 300 * (is_slow and time_ms > now_ms - 60_000)
        reads = [20_000, 3_000, 200 + time_ms // step_ms * 7 % 200, 30] + [0] * 10 + [paused_count] + [0] * 5
        writes = [0, 0, 0, 3_000, 1_500, 400, 60, 5, 0, late_count] + [0] * 10
        slow_counts = [0, paused_count, 0, late_count] + [0] * 5
        intervals.append(
            {"start_ms": time_ms, "latencies": [reads, writes], "slow_counts": slow_counts}
            | {"failure_count": 0, "busy_us": step_ms * 260}
        )
    incidents = [
        {"time_ms": PAUSE_TIME_MS, "description": MARKUP, "duration_us": 230_000, "count": 1}
    ] * is_slow
    return json.dumps({"version": 1, "recorded_since_ms": 0, "intervals": intervals, "incidents": incidents})


class MockCluster:
    """299 loopback servers that answer with the large status and a history, and accept any password."""

    def __init__(self, node_directory: Path | None) -> None:
        context = None
        if node_directory:
            context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
            context.load_cert_chain(node_directory / "node.pem", node_directory / "node.key")
        loop = asyncio.new_event_loop()
        threading.Thread(target=loop.run_forever, daemon=True).start()
        starts = (asyncio.start_server(self.serve_client, "127.0.0.1", 0, ssl=context) for _ in range(299))
        servers = [asyncio.run_coroutine_threadsafe(start, loop).result() for start in starts]
        self.addresses = [f"127.0.0.1:{server.sockets[0].getsockname()[1]}" for server in servers]

    async def serve_client(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        is_slow = self.addresses[SLOW_INDEX].endswith(f":{writer.get_extra_info('sockname')[1]}")
        with contextlib.closing(writer), contextlib.suppress(OSError):
            while array_header := await reader.readline():
                lines = [await reader.readline() for _ in range(2 * int(array_header[1:]))]
                match [line.strip().decode() for line in lines[1::2]]:
                    case ["RKV.ADMIN", _]:
                        body = json.dumps(build_large_status(self.addresses))
                    case ["RKV.HISTORY", *times]:
                        body = encode_history(is_slow, *map(int, times))
                    case _:
                        writer.write(f"+{CLUSTER_ID}\r\n".encode())
                        continue
                writer.write(f"${len(body)}\r\n{body}\r\n".encode())


class StatusPageTest(unittest.TestCase):
    def start_page(self, address: str, *options: str) -> str:
        command = [
            os.environ["RUSHKV"],
            "status-page",
            "--listen=127.0.0.1:0",
            f"--address={address}",
            *options,
        ]
        return self.enterContext(run_service(command))[1].split()[-1]

    def setUp(self) -> None:
        executable = shutil.which("chromium")
        self.assertIsNotNone(executable, "chromium is not on PATH")
        chromium = self.enterContext(sync_playwright()).chromium
        self.browser = chromium.launch(executable_path=executable, args=CHROMIUM_ARGUMENTS)
        self.addCleanup(self.browser.close)
        expect.set_options(timeout=TIMEOUT_SECONDS * 1000)

    def save_screenshot(self, page: Page, name: str) -> None:
        if directory := os.environ.get("SCREENSHOT_DIRECTORY"):
            page.screenshot(path=f"{directory}/{name}.png")

    def test_open_page_follows_a_crash_and_an_outage(self) -> None:
        cluster = self.enterContext(DevCluster())
        first, second, third = cluster.servers
        page = self.browser.new_page()
        page.goto(self.start_page(third.address))
        expect(page.locator("#health")).to_have_text("Healthy")
        expect(page.locator("#partitions .grid .good")).to_have_count(cluster.partition_count)
        # The page must continue without the only server that it was given.
        with third.keep_stopped():
            expect(page.locator("#health")).to_have_text("Degraded")
            expect(page.locator("#servers tbody tr").first).to_contain_text(f"{third.address}down")
            expect(page.locator("#events")).to_contain_text(third.address)
            self.save_screenshot(page, "degraded")
            link = page.locator("#servers tbody tr a").first.get_attribute("href")
            partition_list = page.request.get(f"{page.url.rstrip('/')}{link}").text()
            self.assertIn(
                f"{cluster.partition_count} of {cluster.partition_count} partitions", partition_list
            )
            with first.keep_stopped(), second.keep_stopped():
                expect(page.locator("#health")).to_have_text("No status")
                expect(page.locator("#error")).to_contain_text("Start the servers")
        expect(page.locator("#health")).to_have_text("Healthy")
        expect(page.locator("#latency")).to_contain_text("3 servers started later, the last")

    def test_only_lasting_problems_show_and_they_last(self) -> None:
        cluster = self.enterContext(
            DevCluster(server_count=5, options=["--manager-option=replacement-timeout=2"])
        )
        url, (*_, drained, killed) = self.start_page(cluster.address), cluster.servers
        headlines = []

        def fetch_headline(path: str = "") -> str:
            with contextlib.suppress(urllib.error.HTTPError), urllib.request.urlopen(url + path) as response:
                headlines.append(re.findall("<title>RushKV: (.*?)<", response.read().decode())[0])
                return str(headlines[-1])
            return ""

        # Neither an election nor a drain stops a partition.
        leader = cluster.fetch_status()["manager_leader"]
        cluster.find_node(leader).stop_process()
        wait_until(lambda: fetch_headline() == "Needs attention", "a warning about the manager")
        cluster.run_admin("drain", "--no-wait", drained.address)
        wait_until(
            lambda: fetch_headline() and "drained" in cluster.run_admin("status"), "the end of the drain"
        )
        self.assertNotIn("Some partitions are not serving", headlines)

        killed.stop_process()
        # This state lasts 2 s, and each request for the overview can wait 1.5 s for the killed server's history.
        wait_until(lambda: fetch_headline("partitions") == "Degraded", "the loss of the server")
        wait_until(lambda: fetch_headline() == "Needs attention", "the repair")
        page = self.browser.new_page()
        page.goto(url)
        expect(page.locator("#problems")).to_contain_text(f"server {killed.address} is down")
        page.close()  # Its automatic reload would abort a `goto` that waits for the managers.

        for manager in cluster.managers:
            manager.kill_if_running()
        page = self.browser.new_page()
        page.goto(url)
        expect(page.locator("#health")).to_have_text("No status")
        expect(page.locator("#error")).to_contain_text("no manager has answered")
        expect(page.locator("#as-of")).to_have_text(re.compile(r"^\d{4}-\d\d-\d\d \d\d:\d\d:\d\d "))
        expect(page.locator(".stale #servers tbody tr")).to_have_count(len(cluster.servers))
        self.save_screenshot(page, "no-managers")

    def test_large_cluster_over_https_shows_problems_first_and_markup_as_text(self) -> None:
        secrets = Path(self.enterContext(tempfile.TemporaryDirectory())) / "secrets"
        run_credentials("create", secrets)
        addresses = MockCluster(secrets / "node").addresses
        url = self.start_page(addresses[0], f"--credentials={secrets}/node")
        page = self.browser.new_page(
            viewport={"width": 1440, "height": 900},
            ignore_https_errors=True,
            http_credentials={"username": "admin", "password": "any"},
        )
        requested_urls: set[str] = set()
        page.on("request", lambda request: requested_urls.add(request.url))
        page.goto(url)
        expect(page.locator("#latency")).to_contain_text(f"Missing: {MARKUP} did not answer")
        self.save_screenshot(page, "large")
        expect(page.locator("#read-p99 dd")).to_have_text(re.compile(r"^0\.\d+ ms of 5 ms"))
        expect(page.locator("#servers tr", has_text="down")).to_be_in_viewport()
        expect(page.locator("#servers tbody tr").nth(2)).to_contain_text(addresses[SLOW_INDEX])
        expect(page.locator("#servers .number .bad")).to_have_count(1)
        expect(page.locator("#problems .bad")).to_be_in_viewport()
        expect(page.locator("#worst-step")).to_contain_text("100% server paused")
        expect(page.locator(".plot circle.event")).to_have_count(3)
        expect(page.locator("#copies tbody tr")).to_have_count(7)
        expect(page.locator("#copies")).to_contain_text("2.0 GiB / ~2.0 GiB")
        expect(page.locator("#totals")).to_contain_text(
            re.compile(r"Failed requests, \d+ min0.*Pending moves79")
        )
        for section in ["problems", "copies", "events", "managers", "servers", "worst-step"]:
            expect(page.locator(f"#{section}")).to_contain_text(MARKUP)
        title = f"Partition 299: not serving, primary {MARKUP}"
        expect(page.locator("#partitions .grid .bad")).to_have_attribute("title", title)
        expect(page.locator("img, script, form")).to_have_count(0)
        self.assertEqual(requested_urls, {url})
        expect(page.locator("#servers td.load").first).to_be_in_viewport(ratio=1)
        self.check_widths(page, "large")

        page.get_by_text("Show all 300").click()
        expect(page.locator("#servers tbody tr")).to_have_count(300)
        page.evaluate("scrollTo(0, 3000)")
        page.wait_for_event("load")
        self.assertEqual(page.evaluate("scrollY"), 3000, "the reload lost the scroll position")
        page.locator("#problems .warning").click()
        expect(page.locator("#partition-list tbody tr")).to_have_count(21)
        self.check_widths(page, "partitions")
        expect(page.locator("#partition-list tbody tr").first).to_contain_text("1,415")
        page.goto(f"{url}explain?time=noon")
        expect(page.locator("input[name=time]")).to_have_value("noon")
        expect(page.locator("#health")).to_have_text("Request refused")
        page.goto(f"{url}explain?seconds=900")
        expect(page.locator("#causes tr").first).to_contain_text("server paused")
        expect(page.locator("#timeline")).to_contain_text(f"{addresses[SLOW_INDEX]}: {MARKUP}")
        self.check_widths(page, "explain")
        page.locator(".plot rect.over").click()
        expect(page.locator("input[name=seconds]")).to_have_value("10")

    def check_widths(self, page: Page, name: str) -> None:
        for width in [390, 1440]:
            page.set_viewport_size({"width": width, "height": 900})
            self.assertLessEqual(page.evaluate("document.documentElement.scrollWidth"), width, name)
            self.save_screenshot(page, f"{name}-{width}")

    def test_secured_page_needs_an_admin(self) -> None:
        cluster = self.enterContext(DevCluster(is_secure=True))
        url = self.start_page(cluster.address, f"--credentials={cluster.secrets}/node")
        self.assertTrue(url.startswith("https://"), url)
        passwords = {
            path.parent.name: path.read_text().strip() for path in cluster.secrets.glob("*/*/password")
        }
        anonymous = self.browser.new_context(ignore_https_errors=True).request.get(url)
        self.assertEqual(anonymous.status, 401)
        for username, password, expected in [
            ("admin", "wrong", 401),
            ("default", passwords["default"], 401),
            ("admin", passwords["admin"], 200),
        ]:
            page = self.browser.new_page(
                ignore_https_errors=True, http_credentials={"username": username, "password": password}
            )
            response = page.goto(url)
            self.assertEqual(response and response.status, expected, username)
            expect(page.locator("#servers")).to_have_count(int(expected == 200))

    def test_refusals(self) -> None:
        address = MockCluster(None).addresses[0]
        authority = self.start_page(address).split("/")[2]
        for method, path, headers, expected in [
            ("GET", "/", {"Host": "localhost:80"}, 200),
            ("GET", "/", {"Host": "other.example.com"}, 403),
            ("POST", "/", {}, 405),
            ("GET", "/?a=1", {}, 200),
            ("GET", "/other", {}, 404),
            ("GET", "/explain?time=noon", {}, 400),
            ("GET", "/?seconds=0", {}, 400),
            ("GET", "/", {f"Header-{index}": "" for index in range(100)}, 431),
        ]:
            connection = http.client.HTTPConnection(authority)
            self.addCleanup(connection.close)
            connection.request(method, path, headers=headers)
            self.assertEqual(connection.getresponse().status, expected)
        command = [os.environ["RUSHKV"], "status-page", "--listen=0.0.0.0:0", f"--address={address}"]
        result = subprocess.run(command, check=False, capture_output=True, text=True, timeout=TIMEOUT_SECONDS)
        self.assertEqual(result.returncode, 1)
        self.assertIn("requires authentication", result.stderr)


if __name__ == "__main__":
    unittest.main()
