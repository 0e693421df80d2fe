"""Build programs for a Quorate cluster, submit inputs and fetch results."""

from quorate import _native, _shutdown
from quorate.array import Array
from quorate.audit import AuditVerdict, ExportSummary, verify_documents
from quorate.builder import ProgramBuilder
from quorate.client import Client
from quorate.errors import (
    ClusterTimeoutError,
    InvalidInputError,
    JobFailedError,
    ProgramError,
    QuorateError,
    RefusedError,
    SkippedIdsWarning,
    UnfinishedError,
)
from quorate.functions import (
    broadcast_to,
    concatenate,
    divide,
    maximum,
    minimum,
    sqrt,
    stack,
    where,
)
from quorate.manifest import InputOutcome, ManifestError
from quorate.program import Program
from quorate.records import (
    AmendmentCheck,
    ClusterStatus,
    Counterparty,
    FailedJob,
    FollowUpBudget,
    JobStatus,
    ProgramResult,
    Report,
    ReportChanges,
    ReportRow,
    RosterChange,
    RosterStatus,
    RowChange,
)
from quorate.selection import (
    argsort,
    compute_quantile,
    find_top_k,
    mark_top_k,
    sort,
    take_along_axis,
)
from quorate.tokens import TokenSummary, create_token, list_tokens, revoke_token

_shutdown.register_shutdown()

__version__ = _native.VERSION

__all__ = [
    "AmendmentCheck",
    "Array",
    "AuditVerdict",
    "Client",
    "ClusterStatus",
    "ClusterTimeoutError",
    "Counterparty",
    "ExportSummary",
    "FailedJob",
    "FollowUpBudget",
    "InputOutcome",
    "InvalidInputError",
    "JobFailedError",
    "JobStatus",
    "ManifestError",
    "Program",
    "ProgramBuilder",
    "ProgramError",
    "ProgramResult",
    "QuorateError",
    "RefusedError",
    "Report",
    "ReportChanges",
    "ReportRow",
    "RosterChange",
    "RosterStatus",
    "RowChange",
    "SkippedIdsWarning",
    "TokenSummary",
    "UnfinishedError",
    "argsort",
    "broadcast_to",
    "compute_quantile",
    "concatenate",
    "create_token",
    "divide",
    "find_top_k",
    "list_tokens",
    "mark_top_k",
    "maximum",
    "minimum",
    "revoke_token",
    "sort",
    "sqrt",
    "stack",
    "take_along_axis",
    "verify_documents",
    "where",
]
