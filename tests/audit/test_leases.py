"""Reads from a former primary whose clocks are faulty. Each assumption of the optional lease has a failing control."""

import unittest
from collections.abc import Callable

from checker import check_history
from cluster import Cluster
from faults import FaultInjector
from lease_faults import drift_clocks, stop_clocks
from recorder import Recorder

# The longest lease, so that it is still valid when the fault starts, also on a busy machine.
LONG_LEASE_OPTION = "--server-option=lease-period=600"
MAX_CONTROL_TRIAL_COUNT = 10
BOTH_CLOCKS = ("monotonic", "wall")

Episode = Callable[[FaultInjector], None]


class LeaseTest(unittest.TestCase):
    def start_cluster(self, *options: str) -> None:
        self.cluster = self.enterContext(Cluster(3, 4, list(options)))
        self.recorder = Recorder(4, 0)
        self.injector = FaultInjector(self.cluster, self.recorder, 0)

    def list_violated_promises(self, episode: Episode) -> set[str]:
        episode(self.injector)
        self.recorder.read_final_logs(self.cluster.proxy)
        return {each.split(":")[0] for each in check_history(self.recorder.history)}

    def assert_stale_read(self, episode: Episode) -> None:
        """A trial misses if the primary changes, or its lease lapses, before the fault starts."""
        trials = (self.list_violated_promises(episode) for _ in range(MAX_CONTROL_TRIAL_COUNT))
        self.assertEqual(next(filter(None, trials), None), {"linearizability"})

    def test_lease_survives_a_stop_of_one_clock_but_not_of_both(self) -> None:
        self.start_cluster(LONG_LEASE_OPTION)
        self.assertEqual(self.list_violated_promises(lambda each: stop_clocks(each, ("monotonic",))), set())
        self.assert_stale_read(lambda each: stop_clocks(each, BOTH_CLOCKS))

    def test_fence_covers_a_drift_of_10_percent_but_not_of_50(self) -> None:
        self.start_cluster(LONG_LEASE_OPTION)
        self.assertEqual(
            self.list_violated_promises(lambda each: drift_clocks(each, BOTH_CLOCKS, -10)), set()
        )
        self.assert_stale_read(lambda each: drift_clocks(each, BOTH_CLOCKS, -50))

    def test_default_settings_survive_a_stop_and_a_drift_of_both_clocks(self) -> None:
        self.start_cluster()
        self.assertEqual(self.list_violated_promises(lambda each: stop_clocks(each, BOTH_CLOCKS)), set())
        self.assertEqual(
            self.list_violated_promises(lambda each: drift_clocks(each, BOTH_CLOCKS, -50)), set()
        )
