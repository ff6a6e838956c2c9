"""The largest permitted requests and replies, which can hold an event loop until its server loses its roles."""

import unittest

import test_limits
from known_issue import known_issue
from test_saturation import count_changes


class ShortTimeoutTest(unittest.TestCase):
    @known_issue("lost a role|MOVED|TRYAGAIN|TIMEDOUT", depends_on_race=True)
    def test_requests_at_the_limits_move_no_primary(self) -> None:
        change_counts: list[int] = []

        class LimitTest(test_limits.LimitTest):
            timeout_options = ("min-eviction-timeout=120",)

            def tearDown(self) -> None:
                # With one partition, the balancer swaps no roles, so each swap is a handover by an unfit primary.
                handover_count = self.cluster.fetch_status()["counters"]["role_swaps"]
                change_counts.append(count_changes(self.cluster) + handover_count)

        cases = map(LimitTest, ("test_name_and_value_limits", "test_request_and_reply_limits"))
        result = unittest.TestSuite(cases).run(unittest.TestResult())
        self.assertFalse(any(change_counts), "a server lost a role")
        self.assertEqual(result.failures + result.errors, [])
