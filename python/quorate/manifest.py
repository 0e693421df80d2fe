"""The outcomes of `Client.submit_manifest`."""

from dataclasses import dataclass, field
from pathlib import Path

from quorate.errors import QuorateError
from quorate.records import AuditDocument


@dataclass(frozen=True)
class InputOutcome:
    """One input of a manifest. It has either `receipt` and `job_id`, or `error`.

    `job` is the name in the manifest. `job_id` has the occurrence, which for a late input is the
    first one that uses it.
    """

    job: str
    file: Path
    error: QuorateError | None
    job_id: str | None = None
    is_late: bool = False
    skipped_ids: list[str] = field(default_factory=list)
    receipt: AuditDocument | None = None


class ManifestError(QuorateError):
    """Some inputs of a manifest have failed. `outcomes` has those of all its inputs."""

    def __init__(self, outcomes: list[InputOutcome]) -> None:
        super().__init__(outcomes)
        self.outcomes = outcomes

    def __str__(self) -> str:
        causes = [f"job {item.job}: {item.error}" for item in self.outcomes if item.error]
        return f"{len(causes)} of {len(self.outcomes)} inputs have failed: " + "; ".join(causes)
