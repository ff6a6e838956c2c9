"""Subscriptions at a proxy whose cluster has become the standby."""

import contextlib
import subprocess
import time
import unittest
from collections.abc import Callable
from typing import Any

from connection import Connection
from dev_cluster import DevCluster, run_process, wait_until
from known_issue import known_issue
from standby_pair import attach_standby, build_standby_command
from test_requests import SERVER_OPTIONS
from test_unreserved_memory import execute_until_success


class SwitchoverTest(unittest.TestCase):
    def open_connection(self, address: str) -> Connection:
        return self.enterContext(contextlib.closing(Connection(address)))

    def test_first_subscription_gets_messages_although_the_former_cluster_is_slow(self) -> None:
        self.check_first_subscription(lambda cluster: cluster.servers, 0.8)

    @known_issue("the subscriber has missed the message", depends_on_race=True)
    def test_first_subscription_gets_messages_although_the_former_primary_is_frozen(self) -> None:
        self.check_first_subscription(lambda cluster: [cluster.fetch_primary("news")], 2.5)

    def check_first_subscription(self, list_servers: Callable[[DevCluster], list[Any]], delay: float) -> None:
        """Subscribes while the result of `list_servers` for the former cluster is frozen for `delay` seconds."""
        former, active = (self.enterContext(DevCluster(3, 1, SERVER_OPTIONS)) for _ in range(2))
        for cluster in (former, active):
            cluster.wait_until_healthy()
        attach_standby(former, active)
        subscriber = self.open_connection(self.enterContext(former.run_proxy()).address)
        publisher = self.open_connection(self.enterContext(active.run_proxy()).address)

        def try_switchover() -> bool:
            command = build_standby_command("switch", former, active)
            subprocess.run(command, capture_output=True, check=False)
            return bool(publisher.execute_command("SET", "key", 1) == b"OK")

        with run_process(build_standby_command("replicate", former, active)):
            wait_until(try_switchover, "a switchover")
        execute_until_success(publisher, "PUBLISH", "news", "first")
        with contextlib.ExitStack() as stack:
            for server in list_servers(former):
                stack.enter_context(server.keep_frozen())
            time.sleep(0.1)
            subscriber.send_commands([("SUBSCRIBE", "news")])
            time.sleep(delay)
        is_confirmed, message = False, None
        subscriber.socket.settimeout(5)
        with contextlib.suppress(OSError):
            is_confirmed = subscriber.read_reply() == [b"subscribe", b"news", 1]
            execute_until_success(publisher, "PUBLISH", "news", "second")
            message = subscriber.read_reply()
        self.assertFalse(is_confirmed and message is None, "the subscriber has missed the message")
