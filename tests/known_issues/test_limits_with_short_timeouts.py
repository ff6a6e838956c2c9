"""The largest permitted requests and replies, which can hold an event loop until its server loses its roles."""

import unittest

import test_limits
from known_issue import known_issue


class ShortTimeoutTest(unittest.TestCase):
    @known_issue
    def test_requests_at_the_limits_move_no_primary(self) -> None:
        class LimitTest(test_limits.LimitTest):
            timeout_options = ("min-eviction-timeout=120",)

        cases = map(LimitTest, ("test_name_and_value_limits", "test_request_and_reply_limits"))
        result = unittest.TestSuite(cases).run(unittest.TestResult())
        self.assertEqual(result.failures + result.errors, [])
