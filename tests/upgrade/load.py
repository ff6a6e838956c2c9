"""The validated load of the upgrade test."""

import json
import subprocess
import threading
import time
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from typing import Any, Self

from dev_cluster import TIMEOUT_SECONDS, wait_until
from redis import Redis
from redis.backoff import NoBackoff
from redis.retry import Retry

WORKLOAD_PATH = Path(__file__).parents[2] / "workloads/peak.json"
COUNTER_COUNT = 64
KEY_COUNT_DIVISOR = 200


def connect_proxy(address: str) -> Any:
    """Returns a client that never repeats a request."""
    host, port = address.split(":")
    return Redis(host, int(port), protocol=2, socket_timeout=TIMEOUT_SECONDS, retry=Retry(NoBackoff(), 0))


class Load:
    """Calls `run_step` on a thread from `__enter__` to `__exit__`, which raises the first failure."""

    def __init__(self) -> None:
        self.step_count = 0
        self.is_stopping = threading.Event()
        self.future: Future[None] = Future()
        self.longest_request_ms = 0.0

    def run_step(self) -> None:
        raise NotImplementedError

    def run_steps(self) -> None:
        while not self.is_stopping.is_set():
            self.run_step()
            self.step_count += 1

    def wait_for_steps(self, count: int) -> None:
        """Waits for `count` further steps, and raises a failure."""
        end_count = self.step_count + count
        wait_until(lambda: self.step_count >= end_count or self.future.done(), "progress of the load")
        if self.future.done():
            self.future.result()

    def __enter__(self) -> Self:
        executor = ThreadPoolExecutor(1)
        self.future = executor.submit(self.run_steps)
        executor.shutdown(wait=False)
        return self

    def __exit__(self, *_: object) -> None:
        self.is_stopping.set()
        self.future.result()


class ProxyLoad(Load):
    """Writes through a proxy, and thus its native client. A lost or repeated write changes a later reply."""

    def __init__(self, name: str, address: str) -> None:
        super().__init__()
        self.name, self.client = name, connect_proxy(address)

    def execute_command(self, *arguments: object) -> Any:
        start_time = time.monotonic()
        reply = self.client.execute_command(*arguments)
        self.longest_request_ms = max(self.longest_request_ms, (time.monotonic() - start_time) * 1000)
        return reply

    def run_step(self) -> None:
        round_index, counter_index = divmod(self.step_count, COUNTER_COUNT)
        counter = f"{self.name}:counter:{counter_index}"
        assert self.execute_command("INCR", counter) == round_index + 1, counter
        assert self.execute_command("GET", counter) == str(round_index + 1).encode(), counter
        assert self.execute_command("SET", f"{self.name}:key:{self.step_count}", self.step_count, "EX", 3600)
        assert self.execute_command("RPUSH", f"{self.name}:list", self.step_count) == self.step_count + 1
        time.sleep(0.002)

    def check_writes(self, client: Any, step_count: int) -> None:
        """Asserts that `client` reads the writes of the first `step_count` steps."""
        expected_values = [str(index).encode() for index in range(step_count)]
        pipeline = client.pipeline(transaction=False)
        for index in range(step_count):
            pipeline.get(f"{self.name}:key:{index}")
        assert pipeline.execute() == expected_values, f"{self.name} has lost a key"
        assert client.lrange(f"{self.name}:list", 0, step_count - 1) == expected_values, self.name


class BenchLoad(Load):
    """Runs `rushkv bench` of each executable in turn. It validates every reply, and checks a history for linearizability."""

    def __init__(self, executables: list[str], address: str, directory: Path) -> None:
        super().__init__()
        workload = json.loads(WORKLOAD_PATH.read_text())
        for service in workload["services"]:
            service["key_count"] //= KEY_COUNT_DIVISOR
        workload_path = directory / "workload.json"
        workload_path.write_text(json.dumps(workload))
        self.executables, self.options = executables, [f"--address={address}", f"--workload={workload_path}"]
        self.run_bench("--preload", "--duration=0")

    def run_bench(self, *options: str) -> str:
        command = [
            self.executables[self.step_count % len(self.executables)],
            "bench",
            *self.options,
            *options,
        ]
        result = subprocess.run(command, capture_output=True, text=True, check=False)
        assert result.returncode == 0, f"{command} failed: {result.stdout[-2000:]}{result.stderr[-2000:]}"
        return result.stdout

    def run_step(self) -> None:
        output = self.run_bench("--json", "--preloaded", "--duration=2", "--rate=2000", "--history-rate=200")
        result = json.loads(output.splitlines()[-1])
        for summary in (result["reads"], result["writes"]):
            assert summary["count"] > 0 and summary["failed_count"] == 0, result
            self.longest_request_ms = max(self.longest_request_ms, summary["max_ms"])
