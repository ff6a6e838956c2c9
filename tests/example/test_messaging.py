"""Runs examples/messaging.py against a cluster."""

import subprocess
import sys
import unittest
from concurrent.futures import ThreadPoolExecutor
from typing import Any
from unittest import mock

import messaging
from dev_cluster import DevCluster, wait_until
from redis.cluster import ClusterPipeline


class MessagingTest(unittest.TestCase):
    def setUp(self) -> None:
        self.address = self.enterContext(DevCluster()).servers[0].address

    def test_demonstration_output(self) -> None:
        output = subprocess.check_output([sys.executable, messaging.__file__, self.address], text=True)
        pages = ["page: note 5, note 4", "page: note 3, note 2", "page: note 1"]
        self.assertEqual(output.splitlines(), ["Ada has 5 unread messages", *pages, "0 unread messages"])

    def test_concurrent_and_repeated_deliveries_count_once(self) -> None:
        messages = [messaging.Message(message_id, "Grace", "hello") for message_id in range(50)]

        def deliver_all(_: int) -> None:
            messenger = messaging.connect_messenger(self.address)
            for message in messages:
                messenger.deliver_message("7", message)

        with ThreadPoolExecutor(4) as executor:
            list(executor.map(deliver_all, range(4)))
        messenger = messaging.connect_messenger(self.address)
        self.assertEqual(messenger.get_unread_count("7"), len(messages))
        self.assertEqual(messenger.get_inbox_page("7", 100), messages[::-1])

    def test_session_expires(self) -> None:
        messenger = messaging.connect_messenger(self.address)
        long_token, short_token = messenger.create_session("7"), messenger.create_session("7", 1)
        wait_until(lambda: messenger.find_session_user(short_token) is None, "the expiry of the session")
        self.assertEqual(messenger.find_session_user(long_token), "7")


class PrimaryChangeTest(unittest.TestCase):
    def test_delivery_counts_once_if_the_primary_changes_after_watch(self) -> None:
        cluster = self.enterContext(DevCluster(server_count=4))
        messenger = messaging.connect_messenger(cluster.servers[0].address)
        message = messaging.Message(1, "Grace", "hello")

        def drain_primary_and_get_score(transaction: Any, *arguments: str) -> Any:
            patch.stop()
            cluster.run_admin("drain", cluster.fetch_primary("user:7").address)
            return transaction.zscore(*arguments)

        patch = mock.patch.object(ClusterPipeline, "zscore", drain_primary_and_get_score)
        patch.start()
        self.addCleanup(patch.stop)
        messenger.deliver_message("7", message)
        self.assertEqual(messenger.get_unread_count("7"), 1)
        self.assertEqual(messenger.get_inbox_page("7", 100), [message])


if __name__ == "__main__":
    unittest.main()
