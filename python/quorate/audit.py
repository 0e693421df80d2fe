"""The offline verification of receipts, certificates and exports."""

import json
import os
from collections.abc import Iterable, Mapping
from typing import TypeAlias, TypedDict, cast

from quorate import _native
from quorate.errors import InvalidInputError
from quorate.records import AuditDocument

_Path: TypeAlias = str | os.PathLike[str]


class AuditVerdict(TypedDict):
    """What one document proves, as in `quorate audit verify --json`."""

    is_valid: bool
    error: str | None
    proves_roster: bool
    limitation: str | None
    is_included: bool | None
    contradiction: str | None
    matches_input: bool | None
    description: str | None


class ExportSummary(TypedDict):
    """How many signed results an export has, and how many jobs and reports without one."""

    result_count: int
    no_result_count: int


def verify_documents(
    documents: Iterable[AuditDocument | bytes | _Path],
    roster_path: _Path,
    *,
    input_file: bytes | _Path | None = None,
) -> list[AuditVerdict]:
    """Return one verdict per document, file content or path in `documents`.

    An invalid document raises no error, so check `is_valid` and `contradiction`.
    `matches_input` says whether `input_file`, a content or a path, is the input of a proof.
    """
    if isinstance(documents, str | bytes | os.PathLike | Mapping):
        raise InvalidInputError("documents must be a list, also for one document")
    sources = [json.dumps(item).encode() if isinstance(item, dict) else item for item in documents]
    return cast(
        "list[AuditVerdict]", json.loads(_native.verify_documents(sources, roster_path, input_file))
    )
