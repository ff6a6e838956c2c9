"""Shows that the checker accepts a correct history, and reports each kind of alteration of it."""

import unittest

from checker import ExpiryRead, History, Operation, check_history


class CheckerTest(unittest.TestCase):
    def setUp(self) -> None:
        self.first_write = Operation("k", 0, "proxy", True, 0, 1, "ok", "a", [1, 1], version=10)
        self.unknown_write = Operation("k", 0, "cluster", True, 2, 3, "unknown", "b")
        self.early_read = Operation("k", 0, "fixed", False, 4, 5, "ok", "", [1, 1], ["a", "a"], 10)
        self.late_read = Operation("k", 0, "fixed", False, 6, 7, "ok", "", [2, 2], ["b", "b"], 12)
        self.retry = Operation("k", 0, "cluster", True, 8, 9, "ok", "b", [2])
        self.refused_write = Operation("k", 0, "cluster", True, 8, 9, "refused", "c")
        self.other_write = Operation("other", 0, "proxy", True, 10, 11, "ok", "d", [1], version=13)
        self.log = ["a", "b"]
        self.history = History(
            [
                self.first_write,
                self.unknown_write,
                self.early_read,
                self.late_read,
                self.retry,
                self.refused_write,
                self.other_write,
            ],
            [ExpiryRead("e", 5, 1, 2, True), ExpiryRead("e", 5, 4.9, 5.01, False)],
            {"k": self.log, "other": ["d"]},
        )

    def assert_violations(self, *expected: str) -> None:
        self.assertEqual({each.split(":")[0] for each in check_history(self.history)}, set(expected))

    def test_correct_history(self) -> None:
        self.assert_violations()

    def test_lost_write(self) -> None:
        self.history.final_logs["other"] = []
        self.assert_violations("durability")

    def test_read_older_than_a_write(self) -> None:
        self.early_read.write_counts, self.early_read.latest_tokens, self.early_read.version = [0], [""], 0
        self.assert_violations("linearizability")

    def test_read_older_than_a_read(self) -> None:
        self.early_read.start, self.early_read.end = 7.1, 7.2
        self.assert_violations("linearizability")

    def test_read_of_a_later_write(self) -> None:
        self.unknown_write.start, self.unknown_write.end = 7.1, 7.2
        self.assert_violations("linearizability")

    def test_read_of_a_discarded_write(self) -> None:
        self.late_read.latest_tokens = ["c", "c"]
        self.assert_violations("linearizability")

    def test_partial_transaction(self) -> None:
        self.late_read.write_counts = [2, 1]
        self.assert_violations("atomicity")

    def test_refused_write_is_applied(self) -> None:
        self.log.append("c")
        self.assert_violations("refusal")

    def test_retry_is_applied_again(self) -> None:
        self.log.append("b")
        self.retry.write_counts = [3]
        self.assert_violations("exactly-once")

    def test_retry_has_another_reply(self) -> None:
        self.retry.write_counts = [1]
        self.assert_violations("durability")

    def test_key_version_decreases(self) -> None:
        self.late_read.version = 9
        self.assert_violations("order")

    def test_partition_version_decreases_or_repeats(self) -> None:
        for self.other_write.version in (9, 10):
            self.assert_violations("order")

    def test_pipeline_is_reordered(self) -> None:
        self.early_read.end = self.late_read.end
        self.early_read.pipeline = self.late_read.pipeline = "p"
        self.assert_violations()
        self.history.operations[2:4] = [self.late_read, self.early_read]
        self.assert_violations("order")

    def test_wrong_expiry(self) -> None:
        for read in (
            ExpiryRead("e", 5, 5.02, 5.03, True),
            ExpiryRead("e", None, 5.02, 5.03, True),
            ExpiryRead("early", 5, 3, 4, False),
            ExpiryRead("late", 5, 6, 7, True),
        ):
            self.history.expiry_reads[2:] = [read]
            self.assert_violations("expiry")

    def test_job_list(self) -> None:
        pushes = [Operation("l", 0, "proxy", True, 0, 1, "ok", token) for token in "ab"]
        for tokens, expected in (
            ("ab", []),
            ("a?", []),
            ("a", ["durability"]),
            ("abb", ["exactly-once"]),
            ("ba", ["order"]),
            ("abc", ["refusal"]),
        ):
            self.history.list_operations = pushes + [
                Operation("l", 0, "proxy", False, index, index + 0.5, "unknown")
                if token == "?"
                else Operation("l", 0, "proxy", False, index, index + 0.5, "ok", token)
                for index, token in enumerate(tokens, 2)
            ]
            self.assert_violations(*expected)

    def test_long_outage(self) -> None:
        self.other_write.end = 21
        self.assert_violations("availability")
        self.history.multiple_fault_intervals.append((9, 12))
        self.assert_violations()

    def test_only_long_writes_may_wait_for_the_log_replica_of_their_partition(self) -> None:
        self.other_write.end = 21
        for self.other_write.is_long, partition, expected in (
            (False, 0, ["availability"]),
            (True, 1, ["availability"]),
            (True, 0, []),
        ):
            self.history.log_replica_intervals = {partition: [(9, 12)]}
            self.assert_violations(*expected)

    def test_proxy_error(self) -> None:
        self.other_write.outcome = "unknown"
        self.assert_violations("availability")

    def test_failed_bulk_write(self) -> None:
        self.history.bulk_writes.append(Operation("constant:0", 0, "proxy", True, 0, 1, "refused"))
        self.assert_violations("availability")
