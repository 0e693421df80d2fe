"""The time that users wait for each command and API call."""

import itertools
import resource
import time
from collections import defaultdict
from collections.abc import Callable
from functools import partial
from statistics import median

from .cluster import RISK_DESK, Cluster, start_cluster
from .interfaces import (
    BANK,
    Job,
    Operations,
    build_cli_operations,
    open_http_operations,
    open_python_operations,
)
from .runner import Options, run_process
from .tables import format_spread, format_table

ROW_COUNTS = [10, 70_000, 1_000_000]
RESULT_OPERATION = "job result"


def read_child_cpu_seconds() -> float:
    """Returns the user and system time of all child processes that have ended."""
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime


def time_call(
    call: Callable[[], object], read_clock: Callable[[], float] = time.monotonic
) -> float:
    """Returns the seconds by which `read_clock` advances during `call`."""
    started_at = read_clock()
    call()
    return read_clock() - started_at


def time_operations(
    cluster: Cluster, interfaces: list[Operations], row_count: int, seeds: range
) -> dict[str, str]:
    """Returns the median time of each operation through each of `interfaces`, as a table cell."""
    samples: dict[tuple[str, int], list[float]] = defaultdict(list)
    input_path = cluster.write_exposures(row_count)
    runs = list(itertools.product(seeds, enumerate(interfaces)))
    for run_index, (_, (index, operations)) in enumerate(runs):
        list_path = cluster.write_counterparties(row_count, run_index)
        job = Job(f"cancelled-{row_count}-{run_index}", list_path, input_path)
        for name, operation in operations.items():
            if name != RESULT_OPERATION:
                samples[name, index].append(time_call(partial(operation, job)))
    job = Job(f"finished-{row_count}", cluster.write_counterparties(row_count, -1), input_path)
    interfaces[0]["job create"](job)
    cluster.finish_job(job.id, input_path)
    for _, (index, operations) in runs:
        operation = operations[RESULT_OPERATION]
        samples[RESULT_OPERATION, index].append(time_call(partial(operation, job)))
    return {
        name: " / ".join(
            f"{median(samples[name, index]):.2f}" if name in operations else "-"
            for index, operations in enumerate(interfaces)
        )
        for name in interfaces[0]
    }


def measure_commands(options: Options) -> list[str]:
    """Times every operation on a report through the command line, HTTP and Python."""
    with (
        start_cluster(options) as cluster,
        open_http_operations(cluster) as http_operations,
        open_python_operations(cluster) as python_operations,
    ):
        interfaces = [build_cli_operations(cluster), http_operations, python_operations]
        columns = {
            f"{row_count:,} rows": time_operations(
                cluster, interfaces, row_count, options.get_seeds(3)
            )
            for row_count in ROW_COUNTS[: 1 if options.is_reduced else None]
        }
    rows = ([f"`{name}`", *(cells[name] for cells in columns.values())] for name in interfaces[0])
    return [format_table(["command line / HTTP / Python, s", *columns], rows)]


def measure_limits(options: Options) -> list[str]:
    """Measures the CPU time of `input submit`, and the duration of the demo on two cores."""
    row_count = 1000 if options.is_reduced else 40_000
    cpu_seconds = []
    with start_cluster(options) as cluster:
        list_path = cluster.write_counterparties(row_count, 0)
        input_path = cluster.write_exposures(row_count)
        for seed in options.get_seeds(5):
            job_id = f"job-{seed}"
            cluster.run_command(RISK_DESK, "job", "create", job_id, "--counterparties", list_path)
            submit = partial(cluster.run_command, BANK, "input", "submit", job_id, input_path)
            cpu_seconds.append(time_call(submit, read_child_cpu_seconds))
    demo = ["taskset", "-c", "0,1", cluster.executable, "demo", f"--counterparties={row_count}"]
    demo_seconds = [time_call(partial(run_process, *demo)) for _ in options.get_seeds(3)]
    rows = [
        [f"`input submit` of {row_count:,} rows, CPU time", format_spread(cpu_seconds), 0.2],
        ["`quorate demo` on 2 cores", format_spread(demo_seconds), 60],
    ]
    return [format_table(["", "seconds", "target"], rows)]
