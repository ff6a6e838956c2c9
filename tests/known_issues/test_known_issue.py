"""Tests the `known_issue` decorator."""

import unittest

from known_issue import known_issue


def run_example(error: Exception | None) -> unittest.TestResult:
    class Example(unittest.TestCase):
        @known_issue("the value is stale")
        def test_example(self) -> None:
            if error:
                raise error

    result = unittest.TestResult()
    Example("test_example").run(result)
    return result


class DecoratorTest(unittest.TestCase):
    def test_matching_assertion_is_an_expected_failure(self) -> None:
        result = run_example(AssertionError("1 != 2 : the value is stale"))
        self.assertEqual((result.wasSuccessful(), len(result.expectedFailures)), (True, 1))

    def test_pass_is_skipped(self) -> None:
        result = run_example(None)
        self.assertEqual((result.wasSuccessful(), len(result.skipped)), (True, 1))

    def test_any_other_exception_fails_the_run(self) -> None:
        for error in (AssertionError("server-0 exited by itself"), KeyError("the value is stale")):
            result = run_example(error)
            self.assertEqual((result.wasSuccessful(), result.expectedFailures), (False, []), repr(error))
