"""The throughput of the arithmetic kernels, from their Criterion benchmark."""

import json
import os
import tempfile
from pathlib import Path

from .runner import REPOSITORY_DIRECTORY, Options, run_process
from .tables import format_number, format_table

REQUIRED_CPU_FLAGS = {
    "avx512": {"avx512bw", "gfni", "vaes"},
    "avx2-vaes": {"avx2", "vaes"},
    "avx2": {"avx2", "aes"},
    "portable": set(),
}
KERNELS = {
    "prss/elements/Binary": "PRSS, GF(2^8)",
    "prss/elements/Prime": "PRSS, prime field",
    "multiply/Binary": "multiply-add, GF(2^8)",
    "multiply/Prime": "multiply-add, prime field",
    "matrix/9x200x200": "matrix product, GF(2^8)",
    "hash/Binary": "linear hash, GF(2^8)",
    "hash/Prime": "linear hash, prime field",
    "encode/Binary": "Reed-Solomon encoding, GF(2^8)",
    "decode/Binary": "decoding with 4 stripes missing",
}


def measure_throughput(level: str, kernel_names: list[str]) -> dict[str, float]:
    """Returns the GB/s of each kernel with `QUORATE_SIMD` set to `level`."""
    throughputs = {}
    with tempfile.TemporaryDirectory() as output_directory:
        run_process(
            *["cargo", "bench", "--locked", "--package=quorate-math", "--bench=kernels", "--"],
            f"^{level}/({'|'.join(kernel_names)})$",
            cwd=REPOSITORY_DIRECTORY,
            env=os.environ | {"QUORATE_SIMD": level, "CRITERION_HOME": output_directory},
        )
        for path in Path(output_directory).glob("**/new/benchmark.json"):
            benchmark = json.loads(path.read_text())
            estimates = json.loads(path.with_name("estimates.json").read_text())
            size_bytes = benchmark["throughput"]["BytesDecimal"]
            nanoseconds = estimates["median"]["point_estimate"]
            throughputs[benchmark["function_id"]] = size_bytes / nanoseconds
    return throughputs


def measure_kernels(options: Options) -> list[str]:
    """Measures the kernels at each SIMD level that the processor supports."""
    cpu_flags = set(Path("/proc/cpuinfo").read_text().split())
    kernel_names = list(KERNELS)[: 1 if options.is_reduced else None]
    columns = {
        f"`{level}`": measure_throughput(level, kernel_names)
        for level, required_flags in REQUIRED_CPU_FLAGS.items()
        if required_flags <= cpu_flags
    }
    rows = (
        [KERNELS[name], *(format_number(column[name]) for column in columns.values())]
        for name in kernel_names
    )
    return [format_table(["GB/s", *columns], rows)]
