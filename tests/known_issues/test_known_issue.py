"""Tests the `known_issue` decorator."""

import unittest

from known_issue import known_issue


class DecoratorTest(unittest.TestCase):
    def test_failure_is_expected_and_pass_is_skipped(self) -> None:
        class Example(unittest.TestCase):
            @known_issue
            def test_failure(self) -> None:
                self.fail("the bug shows")

            @known_issue
            def test_pass(self) -> None:
                pass

        result = unittest.TestResult()
        unittest.defaultTestLoader.loadTestsFromTestCase(Example).run(result)
        self.assertTrue(result.wasSuccessful())
        self.assertEqual((len(result.expectedFailures), len(result.skipped)), (1, 1))
