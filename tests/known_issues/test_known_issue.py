"""Tests the `known_issue` decorator."""

import unittest

from known_issue import known_issue


def run_example(*errors: Exception | None, depends_on_race: bool = False) -> unittest.TestResult:
    """Runs a test whose attempts raise `errors` in order. `None` is a pass."""
    remaining_errors = list(errors)

    class Example(unittest.TestCase):
        is_set_up = False

        def setUp(self) -> None:
            self.assertFalse(self.is_set_up, "the cleanups of the previous attempt have not run")
            self.is_set_up = True
            self.addCleanup(setattr, self, "is_set_up", False)

        @known_issue("the value is stale", depends_on_race=depends_on_race)
        def test_example(self) -> None:
            self.assertTrue(self.is_set_up)
            if error := remaining_errors.pop(0):
                raise error

    result = unittest.TestResult()
    Example("test_example").run(result)
    return result


class DecoratorTest(unittest.TestCase):
    def test_matching_assertion_is_an_expected_failure(self) -> None:
        for pass_count in range(3):
            result = run_example(*[None] * pass_count, AssertionError("1 != 2 : the value is stale"))
            self.assertEqual((result.wasSuccessful(), len(result.expectedFailures)), (True, 1))

    def test_repeated_pass_fails_the_run(self) -> None:
        result = run_example(None, None, None)
        self.assertEqual((result.wasSuccessful(), len(result.unexpectedSuccesses)), (False, 1))

    def test_pass_of_a_race_is_skipped(self) -> None:
        result = run_example(None, depends_on_race=True)
        self.assertEqual((result.wasSuccessful(), len(result.skipped)), (True, 1))

    def test_any_other_exception_fails_the_run(self) -> None:
        for error in (AssertionError("server-0 exited by itself"), KeyError("the value is stale")):
            for result in (run_example(error), run_example(None, error)):
                self.assertEqual((result.wasSuccessful(), result.expectedFailures), (False, []), repr(error))
