"""The figures of `quorate-bench` that several tables show."""

from .tables import Figure, format_maximum, format_spread

JOB_TIME = Figure("job time, s", "max_seconds", format_spread)
SLOWEST_JOB = Figure("slowest job, s", "max_seconds", format_spread)
LAYER_COUNT = Figure("layers", "layer_count")
HOP_FLOOR = Figure("floor: hops, s", "floor_hops_seconds")
CPU_FLOOR = Figure("floor: CPU, s", "floor_cpu_seconds")
RECEIVED_BEFORE_DUE = Figure("received before due, MB", "received_before_due_mb")
SENT_AFTER_DUE = Figure("sent after due, MB", "sent_after_due_mb")
CPU_AFTER_DUE = Figure("CPU after due, s", "cpu_after_due_seconds")
PEAK_MEMORY = Figure("peak memory, MB", "peak_memory_mb", format_maximum)

FLOORS = [HOP_FLOOR, Figure("floor: bytes, s", "floor_sent_bytes_seconds"), CPU_FLOOR]
RESOURCES = [
    Figure("from the last upload, s", "mean_from_last_receipt_seconds"),
    Figure("from the first submission, s", "mean_from_first_submission_seconds"),
    *FLOORS,
    RECEIVED_BEFORE_DUE,
    Figure("sent before due, MB", "sent_before_due_mb"),
    SENT_AFTER_DUE,
    Figure("CPU before due, s", "cpu_before_due_seconds"),
    CPU_AFTER_DUE,
    Figure("written to disk, MB", "disk_written_mb"),
    PEAK_MEMORY,
]
SIZE_FIGURES = [
    JOB_TIME,
    LAYER_COUNT,
    RECEIVED_BEFORE_DUE,
    SENT_AFTER_DUE,
    CPU_AFTER_DUE,
    PEAK_MEMORY,
]
