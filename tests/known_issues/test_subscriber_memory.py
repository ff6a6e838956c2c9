"""The unsent messages of subscribers, which the `--memory` of a proxy omits."""

import contextlib
import time
import unittest

from connection import Connection
from dev_cluster import DevCluster
from test_memory import read_peak_mib
from test_requests import SERVER_OPTIONS

MEMORY_MIB = 192
THREAD_COUNT = 4


class SubscriberMemoryTest(unittest.TestCase):
    def test_subscribers_that_do_not_read_stay_within_the_limit_of_the_proxy(self) -> None:
        cluster = self.enterContext(DevCluster(3, 1, SERVER_OPTIONS))
        cluster.wait_until_healthy()
        proxy = self.enterContext(cluster.run_proxy(f"--threads={THREAD_COUNT}", f"--memory={MEMORY_MIB}MiB"))
        channels = [f"channel:{index}" for index in range(4)]
        for channel in channels:
            for _ in range(THREAD_COUNT):
                subscriber = self.enterContext(contextlib.closing(Connection(proxy.address)))
                with contextlib.suppress(ConnectionError):
                    subscriber.execute_command("SUBSCRIBE", channel)
        publisher = self.enterContext(contextlib.closing(Connection(proxy.address)))
        # Each subscriber stays below its own limit of 32 MiB.
        with contextlib.suppress(ConnectionError):
            for channel in channels * 30:
                publisher.execute_command("PUBLISH", channel, bytes(1 << 20))
                time.sleep(0.02)
        peak_mib = read_peak_mib(proxy)
        print(f"the peak resident size is {peak_mib} MiB")
        # The allocator and the rest of the process get as much as the buffers.
        self.assertLessEqual(peak_mib, 2 * MEMORY_MIB, "the peak resident size exceeds the limit")
