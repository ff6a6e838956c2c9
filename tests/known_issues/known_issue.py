"""Marks the tests of open bugs as expected to fail."""

import functools
import re
import unittest
from collections.abc import Callable
from typing import TypeVar

TestCase = TypeVar("TestCase", bound=unittest.TestCase)
Test = Callable[[TestCase], None]


def raise_error(error: Exception) -> None:
    raise error


def known_issue(expected_pattern: str) -> Callable[[Test[TestCase]], Test[TestCase]]:
    """Expects a test of the correct behavior to fail an assertion whose message matches `expected_pattern`.

    Any other exception fails the run. These bugs depend on timing, so a pass is reported as a skip.
    """
    pattern = re.compile(expected_pattern)

    def mark_test(test: Test[TestCase]) -> Test[TestCase]:
        @functools.wraps(test)
        def run_test(case: TestCase) -> None:
            try:
                test(case)
            except Exception as error:
                if not (isinstance(error, AssertionError) and pattern.search(str(error))):
                    # `unittest.expectedFailure` accepts every exception of the test, but none of a cleanup.
                    case.addCleanup(raise_error, error)
                raise
            case.skipTest("the known issue did not show in this run")

        return unittest.expectedFailure(run_test)

    return mark_test
