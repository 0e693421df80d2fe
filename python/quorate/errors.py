"""The exceptions of the package."""


class QuorateError(Exception):
    """The base class of all errors."""


class InvalidInputError(QuorateError, ValueError):
    """A configuration, an option or an input is invalid. Nothing was sent."""


class ProgramError(QuorateError, ValueError):
    """An operation is invalid or could overflow, or a program file is malformed."""


class RefusedError(QuorateError):
    """The parties, or the bank's own policy, refused the request."""


class JobFailedError(QuorateError):
    """The job was cancelled, had too few inputs, or failed its integrity check."""


class UnfinishedError(QuorateError):
    """The job has no result yet."""


class ClusterTimeoutError(QuorateError, TimeoutError):
    """Too few parties answered. The outcome is unknown, so repeat the call."""


class SkippedIdsWarning(UserWarning):
    """A saved input omits the IDs `ids`, which are not in the list of its job."""

    def __init__(self, job_id: str, ids: list[str]) -> None:
        super().__init__(f"skipped the IDs that are not in the list of job {job_id}: {ids}")
        self.ids = ids
