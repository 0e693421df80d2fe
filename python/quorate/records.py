"""What the client takes and returns. Dictionaries match the JSON of the command line."""

import os
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from datetime import datetime, timedelta
from decimal import Decimal
from typing import Any, Literal, NamedTuple, NotRequired, TypeAlias, TypedDict

import numpy.typing as npt

# A number of seconds, a `timedelta`, or text such as "1h30m".
Duration: TypeAlias = float | timedelta | str
# A signed receipt or certificate. Saved as JSON, it is the input of `quorate audit verify`.
AuditDocument: TypeAlias = dict[str, Any]
# Arrays by name: of `numpy.int64`, or of `Decimal` objects for an output with decimal places.
Outputs: TypeAlias = dict[str, npt.NDArray[Any]]


class JobOptions(TypedDict, total=False):
    """The options of `quorate job create` that apply to every program."""

    deadline: Duration
    wait_for_deadline: bool
    every: Duration
    start_at: datetime | str
    max_input_age: Duration
    min_banks: int
    recipients: list[str]
    currency: str
    as_of: datetime | str


class TableOptions(TypedDict, total=False):
    """Where a file has its table. `column` maps names to headings, as in `{"exposure": "EAD"}`."""

    sheet: str
    column: Mapping[str, str] | str


class FileOptions(TableOptions, total=False):
    """How a bank's file is read."""

    round: bool


class ExposureOptions(FileOptions, total=False):
    """How exposures are read and checked, as by `quorate input submit`."""

    scale: float | Decimal | str
    negative: int | str
    copies: int
    expect_rows: int
    # For a program with several columns, a mapping from their names to totals.
    expect_total: float | Decimal | str | Mapping[str, float | Decimal | str]
    allow_empty: bool
    skip_unknown: bool


class ProgramOptions(JobOptions, TableOptions, total=False):
    """The options of a program, and of the file of its list."""


class ReportOptions(JobOptions, TableOptions, total=False):
    """The options of a concentration report."""

    top: int
    all_totals: bool
    round_to: int | Decimal | str
    floor: bool
    min_holders: int
    coded_inputs: bool
    # The path of a report set's TOML file, or one mapping per `[[report]]` table.
    reports: str | os.PathLike[str] | Sequence[Mapping[str, Any]]


class AmendmentOptions(TableOptions, total=False):
    """The options of `quorate job amend`."""

    deadline: Duration
    wait_for_deadline: bool
    max_input_age: Duration
    min_banks: int
    recipients: list[str]
    top: int
    round_to: int | Decimal | str
    min_holders: int
    coded_inputs: bool
    reports: str | os.PathLike[str] | Sequence[Mapping[str, Any]]


class FollowUpOptions(TypedDict, total=False):
    """The options of `quorate job create --inputs-from` for reports."""

    reports: str | os.PathLike[str] | Sequence[Mapping[str, Any]]
    top: int
    recipients: list[str]


class FollowUpBudget(TypedDict):
    """What the inputs of `source` allow together. The strictest bank decides each field."""

    source: str
    remaining_count: int
    max_count: int
    closes_at: str | None
    # Why this member can create no follow-up now.
    refusal: str | None
    max_top_count: int
    allows_subsets: bool
    allows_groups: bool
    allows_limits: bool
    programs: list[str]


# The fields of `quorate job show`, with `inputs_from`, `state` and `included_banks`.
FollowUp: TypeAlias = dict[str, Any]


class PolicyRefusal(TypedDict):
    """The first rule of a bank's policy that an amendment breaks."""

    bank: str
    # If false, an occurrence fails only if it carries the bank's input.
    refuses_new_inputs: bool
    cause: str


class AmendmentCheck(TypedDict):
    """What the banks' policies, as of their newest inputs, say to an amendment."""

    job_id: str
    refusals: list[PolicyRefusal]
    unchecked_banks: list[str]


class ExpiringInput(TypedDict):
    """An input that a series carries, and when the first occurrence opens that cannot use it."""

    bank: str
    saved_at: str
    expires_at: str


class StaleInput(TypedDict):
    """An input that was carried forward, with its age when the job became due."""

    bank: str
    saved_at: str
    age_seconds: int
    missing_row_count: NotRequired[int]


class JobStatus(TypedDict):
    """The state of a job. Times are in RFC 3339."""

    id: str
    state: Literal["collecting", "running", "paused", "finished", "failed"]
    failure: str | None
    has_opened: bool
    has_result: bool
    is_cancelled: bool
    is_end_of_series: bool
    restated_job: str | None
    inputs_from: NotRequired[str]
    layer: int
    committed_layer: int
    committee: list[str]
    handoff_count: int
    submitted_banks: list[str]
    stale_banks: list[str]
    stale_inputs: list[StaleInput]
    expiring_inputs: list[ExpiringInput]
    absent_banks: list[str]
    lost_banks: list[str]
    unavailable_banks: list[str]
    refused_banks: list[str]
    plan_digest: str | None
    opened_at: str
    deadline_at: str
    due_at: str | None
    finished_at: str | None
    has_quorum: bool


class ProposalOptions(TypedDict, total=False):
    """The options of `quorate roster propose`. `add` and `rekey` are paths of member files."""

    add: Sequence[str | os.PathLike[str]]
    rekey: Sequence[str | os.PathLike[str]]
    remove: list[str]
    remove_party: list[str]
    threshold: int
    drop_unapproved_inputs: bool


class RosterChange(TypedDict):
    """What one version of the roster changes, and what that lets others learn."""

    version: int
    fingerprint: str
    changes: list[str]
    disclosures: list[str]


class PendingChange(RosterChange):
    """A proposal. `missing_approval_count` of the members in `waiting_for` have yet to approve."""

    proposed_by: list[str]
    approved_by: list[str]
    missing_approval_count: int
    waiting_for: list[str]
    progress: str


class RosterStatus(TypedDict):
    """The current members, and the changes that are pending or lack this member's approval."""

    version: int
    fingerprint: str
    threshold: int
    members: list[dict[str, Any]]
    pending_changes: list[PendingChange]
    unapproved_changes: list[RosterChange]
    has_quorum: bool


class ClusterStatus(TypedDict):
    """The health of the cluster, with one entry of `parties` per bank."""

    quorum_size: int
    ready_count: int
    slack: int
    missing_old_party_count: int
    parties: list[dict[str, Any]]
    roster: RosterStatus


class Counterparty(NamedTuple):
    """One row of a counterparty list."""

    counterparty_id: str
    name: str
    group_id: str | None


class ReportRow(NamedTuple):
    """One counterparty or group. A recipient that is a bank gets no total."""

    rank: int
    counterparty_id: str
    name: str
    total_exposure: Decimal | None


@dataclass(frozen=True)
class Result:
    """The job and the inputs that a result was computed from."""

    job_id: str
    currency: str | None
    as_of: str | None
    included_banks: list[str]
    absent_banks: list[str]
    stale_banks: list[str]
    stale_inputs: list[StaleInput]
    certificate: AuditDocument = field(repr=False)


@dataclass(frozen=True)
class Report(Result):
    """The result of a concentration report. `pandas.DataFrame(report.rows)` makes a table."""

    rows: list[ReportRow] = field(repr=False)
    # The limit of each row by its ID, in a report of the totals above their limits.
    limits: dict[str, Decimal] = field(default_factory=dict, repr=False)
    # The name that selected the report in its set.
    report: str | None = None
    # By the ID of a row, the stale banks whose inputs lack it.
    missing_banks: dict[str, list[str]] = field(default_factory=dict, repr=False)
    # The banks whose inputs an earlier release floored per group, unlike those of the others.
    group_floor_banks: list[str] = field(default_factory=list, repr=False)
    # The banks that skipped IDs which the list lacks. Their exposures to those are in no row.
    skipping_banks: list[str] = field(default_factory=list)
    # The banks whose inputs, of release 0.3.0 or earlier, do not record whether they did.
    possibly_skipping_banks: list[str] = field(default_factory=list)
    # The fewest banks with a nonzero amount in a row, if the job omits the rows with fewer.
    min_holders: int | None = None


@dataclass(frozen=True)
class ProgramResult(Result):
    """The result of a program: the outputs that this recipient gets, by name."""

    outputs: Outputs = field(repr=False)
    # By output, the IDs along its axis over the list or its groups, or the ID of each index.
    ids: dict[str, list[str]] = field(default_factory=dict, repr=False)
    # By bank, the listed IDs that its carried input lacks. They count as zero.
    missing_ids: dict[str, list[str]] = field(default_factory=dict, repr=False)
    # The banks that skipped IDs which the list lacks.
    skipping_banks: list[str] = field(default_factory=list)


class RowChange(NamedTuple):
    """A row that differs from the previous report. A value that a report lacks is `None`."""

    rank: int | None
    counterparty_id: str
    name: str
    total_exposure: Decimal | None
    change: Literal["entry", "exit", "move", "added", "removed"]
    previous_rank: int | None
    previous_total_exposure: Decimal | None
    difference: Decimal | None
    missing_banks: list[str]
    # The part of an amendment that affects the row, such as "amended_list".
    cause: str | None = None


@dataclass(frozen=True)
class ReportChanges:
    """The changes since the report of `previous_job_id`. Without one, every row is an entry."""

    job_id: str
    report: str | None
    currency: str | None
    as_of: str | None
    absent_banks: list[str]
    stale_banks: list[str]
    previous_job_id: str | None
    previous_absent_banks: list[str]
    previous_stale_banks: list[str]
    rows: list[RowChange] = field(repr=False)
    group_floor_banks: list[str] = field(default_factory=list, repr=False)
    previous_group_floor_banks: list[str] = field(default_factory=list, repr=False)
    skipping_banks: list[str] = field(default_factory=list)
    possibly_skipping_banks: list[str] = field(default_factory=list)
    previous_skipping_banks: list[str] = field(default_factory=list)
    previous_possibly_skipping_banks: list[str] = field(default_factory=list)


@dataclass(frozen=True)
class FailedJob:
    """A job without a result, or one `report` of a set without one."""

    job_id: str
    report: str | None
    failure: str
