"""Pairs two clusters."""

import subprocess

from dev_cluster import DevCluster, run_process, wait_until


def build_standby_command(name: str, active: DevCluster, standby: DevCluster) -> list[str]:
    return [active.executable, "standby", name, f"--address={active.address}", f"--standby={standby.address}"]


def attach_standby(active: DevCluster, standby: DevCluster) -> None:
    """Returns once every partition follows. No agent runs afterwards."""

    def run_command(name: str) -> bool:
        command = build_standby_command(name, active, standby)
        return subprocess.run(command, capture_output=True, check=False).returncode == 0

    def enable_feeds() -> bool:
        return all(cluster.try_admin("changes", "enable").returncode == 0 for cluster in (active, standby))

    wait_until(enable_feeds, "a change feed in both clusters")
    wait_until(lambda: run_command("attach"), "an attached standby")
    with run_process(build_standby_command("replicate", active, standby)):
        wait_until(lambda: run_command("status"), "a standby that follows")
