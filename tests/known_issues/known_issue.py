"""Marks the tests of open bugs as expected to fail."""

import functools
import unittest
from collections.abc import Callable
from typing import TypeVar

TestCase = TypeVar("TestCase", bound=unittest.TestCase)


def known_issue(test: Callable[[TestCase], None]) -> Callable[[TestCase], None]:
    """Expects `test`, which asserts the correct behavior, to fail.

    These bugs depend on timing, so a pass is reported as a skip. `unittest.expectedFailure` alone would fail the run.
    """

    @functools.wraps(test)
    def run_test(case: TestCase) -> None:
        test(case)
        case.skipTest("the known issue did not show in this run")

    return unittest.expectedFailure(run_test)
