"""Opens `rushkv status-page` in Chromium. If $SCREENSHOT_DIRECTORY is set, screenshots are saved there."""

import http.client
import json
import os
import shutil
import socketserver
import subprocess
import threading
import time
import unittest
from typing import Any

from dev_cluster import TIMEOUT_SECONDS, DevCluster, run_subcommand
from playwright.sync_api import Page, expect, sync_playwright

MARKUP = "\"'><img src=x onerror=alert(1)><script>alert(2)</script>&amp;"
CHROMIUM_ARGUMENTS = ["--disable-background-networking", "--disable-component-update", "--disable-quic"]


def build_large_status() -> dict[str, Any]:
    """Returns the status of 300 servers and 2,048 partitions, with markup in each kind of text."""
    addresses = [f"server-{index}.example.com:7000" for index in range(299)] + [MARKUP]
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
        | {"operation_rate": 415, "size_bytes": 1500 << 20}
        for index in range(2048)
    ]
    for partition in partitions[37::100]:
        partition["problem"] = "has two members; a replacement is being copied"
    for partition in partitions[37::400]:
        partition["copies"] = [{"receiver": addresses[5], "sent_bytes": 700 << 20}]
    partitions[299] |= {
        "is_serving": False,
        "problem": MARKUP,
        "copies": [{"receiver": MARKUP, "sent_bytes": 0}],
    }
    event = {"time_ms": int(time.time() - 300) * 1000, "partition_count": 21, "partitions": [37, 137]}
    return {
        "result": "status",
        "cluster": "5f1c9a",
        "revision": 812,
        "healthy": False,
        "pending_moves": 21,
        "is_balance_paused": False,
        "manager_leader": "",
        "warnings": [MARKUP],
        "counters": {"evictions": 14, "failovers": 7, "role_swaps": 0, "copies": 6},
        "managers": [{"address": MARKUP, "state": "leader"}],
        "servers": servers,
        "partitions": partitions,
        "events": [event | {"description": text} for text in [MARKUP, f"evicted {addresses[137]}"]],
    }


class MockServer(socketserver.StreamRequestHandler):
    """Answers every command with the large status."""

    def handle(self) -> None:
        while array_header := self.rfile.readline():
            for _ in range(2 * int(array_header[1:])):
                self.rfile.readline()
            body = json.dumps(build_large_status()).encode()
            self.wfile.write(b"$%d\r\n%s\r\n" % (len(body), body))


class StatusPageTest(unittest.TestCase):
    def start_page(self, address: str, *options: str) -> str:
        arguments = ["status-page", "--listen=127.0.0.1:0", f"--address={address}", *options]
        return self.enterContext(run_subcommand(*arguments)).split()[-1]

    def start_mock(self) -> str:
        server = self.enterContext(socketserver.ThreadingTCPServer(("127.0.0.1", 0), MockServer))
        threading.Thread(target=server.serve_forever).start()
        self.addCleanup(server.shutdown)
        return f"127.0.0.1:{server.server_address[1]}"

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
        page = self.browser.new_page()
        page.goto(self.start_page(cluster.address))
        expect(page.locator("#health")).to_have_text("Healthy")
        expect(page.locator("#partitions .grid .good")).to_have_count(cluster.partition_count)
        first, second, third = cluster.servers
        with cluster.kill_server(third):
            expect(page.locator("#health")).to_have_text("Degraded")
            expect(page.locator("#servers tbody tr").first).to_contain_text(f"{third}down")
            expect(page.locator("#events")).to_contain_text(third)
            self.save_screenshot(page, "degraded")
            with cluster.kill_server(first), cluster.kill_server(second):
                expect(page.locator("#health")).to_have_text("No status")
        expect(page.locator("#health")).to_have_text("Healthy")

    def test_large_cluster_shows_problems_first_and_markup_as_text(self) -> None:
        url = self.start_page(self.start_mock())
        page = self.browser.new_page(viewport={"width": 1440, "height": 900})
        requested_urls: set[str] = set()
        page.on("request", lambda request: requested_urls.add(request.url))
        page.goto(url)
        self.save_screenshot(page, "large")
        expect(page.locator("#servers tbody tr")).to_have_count(300)
        expect(page.locator("#copies tbody tr")).to_have_count(7)
        expect(page.locator("#servers tr", has_text="down")).to_be_in_viewport()
        expect(page.locator("#problems .bad")).to_be_in_viewport()
        for section in ["problems", "copies", "events", "managers", "servers"]:
            expect(page.locator(f"#{section}")).to_contain_text(MARKUP)
        title = f"Partition 299: not serving, primary {MARKUP}"
        expect(page.locator("#partitions .grid .bad")).to_have_attribute("title", title)
        expect(page.locator("img, script, form")).to_have_count(0)
        self.assertEqual(requested_urls, {url})
        expect(page.locator("#servers td.load").first).to_be_in_viewport(ratio=1)
        page.evaluate("scrollTo(0, 3000)")
        page.wait_for_event("load")
        self.assertEqual(page.evaluate("scrollY"), 3000, "the reload lost the scroll position")
        for width in [1440, 400]:
            page.set_viewport_size({"width": width, "height": 900})
            self.assertLessEqual(page.evaluate("document.documentElement.scrollWidth"), width)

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
        address = self.start_mock()
        authority = self.start_page(address).split("/")[2]
        for method, path, headers, expected in [
            ("GET", "/", {"Host": "localhost:80"}, 200),
            ("GET", "/", {"Host": "other.example.com"}, 403),
            ("POST", "/", {}, 405),
            ("GET", "/other", {}, 404),
            ("GET", "/", {f"Header-{index}": "" for index in range(100)}, 400),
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
