"""Marks the tests of open bugs as expected to fail."""

import functools
import re
import unittest
from collections.abc import Callable
from typing import TypeVar

TestCase = TypeVar("TestCase", bound=unittest.TestCase)
Test = Callable[[TestCase], None]

# A stall of the machine can replace the reply that shows a bug with a timeout, so one pass does not prove a fix.
REQUIRED_PASS_COUNT = 3


def raise_error(error: Exception) -> None:
    raise error


def known_issue(
    expected_pattern: str, *, depends_on_race: bool = False
) -> Callable[[Test[TestCase]], Test[TestCase]]:
    """Expects a test of the correct behavior to fail an assertion whose message matches `expected_pattern`.

    Any other exception fails the run, and so do `REQUIRED_PASS_COUNT` passes in a row, as an unexpected success.
    With `depends_on_race`, the bug shows only at some speeds of the machine, so a pass is reported as a skip.
    """
    pattern = re.compile(expected_pattern)

    def mark_test(test: Test[TestCase]) -> Test[TestCase]:
        @functools.wraps(test)
        def run_test(case: TestCase) -> None:
            try:
                test(case)
                for _ in range(0 if depends_on_race else REQUIRED_PASS_COUNT - 1):
                    case.tearDown()
                    case.doCleanups()
                    case.setUp()
                    test(case)
            except Exception as error:
                if not (isinstance(error, AssertionError) and pattern.search(str(error))):
                    # `unittest.expectedFailure` accepts every exception of the test, but none of a cleanup.
                    case.addCleanup(raise_error, error)
                raise
            if depends_on_race:
                case.skipTest("the race of the known issue did not occur in this run")

        return unittest.expectedFailure(run_test)

    return mark_test
