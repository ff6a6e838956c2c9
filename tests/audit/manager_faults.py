"""Episodes that follow the procedures for managers in docs/operations/procedures.md."""

import shutil
import time
from concurrent.futures import ThreadPoolExecutor

from cluster import Cluster
from dev_cluster import Node, wait_until
from disk_faults import change_disk, get_old_directory
from faults import TRANSIENT_FAULTS, FaultInjector
from recorder import get_time


def move_manager(cluster: Cluster, manager: Node) -> str:
    """Gives `manager` another address in the command of every node, and returns the old address."""
    old_address, manager.address = manager.address, cluster.spare_manager_address
    cluster.spare_manager_address, manager.peer_address = old_address, manager.address
    # A manager refuses a directory from another address, so no roll-back may restore this one.
    shutil.rmtree(get_old_directory(manager), ignore_errors=True)
    for node in cluster.nodes:
        node.command = [argument.replace(old_address, manager.address) for argument in node.command]
    return old_address


def replace_manager(injector: FaultInjector, manager: Node, has_new_address: bool) -> None:
    cluster = injector.cluster
    with injector.apply_fault(manager, "wipe"):
        old_address = has_new_address and move_manager(cluster, manager)
    if old_address:
        injector.log_fault(manager, "move", 0)

        def is_removed() -> bool:
            cluster.try_admin("remove", old_address)
            status = cluster.try_admin("status")
            return status.returncode == 0 and f"{old_address} " not in status.stdout.partition("Load")[0]

        wait_until(is_removed, f"the removal of the manager at {old_address}")


def replace_managers(injector: FaultInjector) -> None:
    """Replaces three managers in turn, each while a server fails. All of it counts as outage time."""
    cluster, random = injector.cluster, injector.random
    for manager in random.sample(cluster.managers, 3):
        server = random.choice(cluster.servers)
        with ThreadPoolExecutor(1) as executor:
            schedule = [injector.draw_fault(server, TRANSIENT_FAULTS, 0.5)]
            faults = executor.submit(injector.inject_faults, server, schedule)
            replace_manager(injector, manager, random.random() < 0.5)
            faults.result()
        cluster.wait_until_healthy()


def erase_managers(injector: FaultInjector) -> None:
    """Restarts a majority of the managers, or all of them, with empty disks."""
    managers = injector.cluster.managers
    erased_count = injector.random.choice((len(managers) // 2 + 1, len(managers)))
    erased_managers = injector.random.sample(managers, erased_count)
    for manager in erased_managers:
        manager.kill_if_running()
    for manager in erased_managers:
        injector.log_fault(manager, "wipe", 0)
        change_disk(manager, "wipe")
        manager.start_process()
    injector.situation_counts[f"rebuild with {len(managers) - erased_count} surviving managers"] += 1


def recover_managers(cluster: Cluster) -> None:
    def try_rebuild() -> bool:
        result = cluster.try_admin("recover", "--managers")
        print(f"{get_time():.3f} operator: {(result.stdout + result.stderr).strip()}", flush=True)
        return result.returncode == 0

    wait_until(try_rebuild, "a rebuild of the managers")


def rebuild_managers(injector: FaultInjector) -> None:
    """Erases the managers, often during the changes after a server's fault. Otherwise it counts as outage time."""
    start, servers = (
        get_time(),
        injector.random.sample(injector.cluster.servers, injector.random.randint(0, 1)),
    )
    with ThreadPoolExecutor(1) as executor:
        schedules = [[injector.draw_fault(server, TRANSIENT_FAULTS, 0.1)] for server in servers]
        faults = executor.map(injector.inject_faults, servers, schedules)
        time.sleep(0.1)
        erase_managers(injector)
        list(faults)
    recover_managers(injector.cluster)
    if servers:
        injector.history.multiple_fault_intervals.append((start, get_time()))
