"""The client of one organization."""

import json
import operator
import os
import warnings
from collections.abc import Iterable, Iterator, Mapping, Sequence
from datetime import UTC, date, datetime, timedelta
from decimal import Decimal
from pathlib import Path
from time import monotonic
from typing import Any, Self, Unpack, cast

from quorate import _native
from quorate._cells import NUMBER, convert_amount
from quorate._deadline import CallTimer
from quorate._iterators import read_iterator
from quorate._tables import (
    Counterparties,
    Exposures,
    File,
    convert_counterparties,
    convert_exposures,
    get_series_name,
)
from quorate.audit import ExportSummary
from quorate.errors import InvalidInputError, QuorateError, SkippedIdsWarning
from quorate.manifest import InputOutcome, ManifestError
from quorate.program import BankArrays, Program, decode_outputs
from quorate.records import (
    AmendmentCheck,
    AmendmentOptions,
    AuditDocument,
    ClusterStatus,
    Counterparty,
    Duration,
    ExposureOptions,
    FailedJob,
    FollowUp,
    FollowUpBudget,
    FollowUpOptions,
    JobStatus,
    ProgramOptions,
    ProgramResult,
    ProposalOptions,
    Report,
    ReportChanges,
    ReportOptions,
    ReportRow,
    RosterChange,
    RosterStatus,
    RowChange,
)

_DURATION_OPTIONS = ("deadline", "every", "max_input_age")


class Client:
    """Acts for one organization, over one connection per party.

    Calls block without holding the GIL, and several threads can share a client. Every call is
    idempotent. After `ClusterTimeoutError` or Ctrl-C its outcome is unknown, so repeat it.
    """

    def __init__(
        self, config_path: str | os.PathLike[str], *, timeout: Duration | None = None
    ) -> None:
        """Starts to connect as `client.toml` describes. `timeout` is the default of all calls.

        Without it, a call ends after 60 s, and a submission after 60 s without progress.
        """
        self._timeout = timeout
        self._client: _native.Client | None = _native.Client(config_path)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_exception: object) -> None:
        self.close()

    def close(self) -> None:
        """Gives queued uploads a moment to reach the slower parties, and disconnects."""
        client, self._client = self._client, None
        if client is not None:
            client.drain_uploads()

    @property
    def banks(self) -> list[str]:
        """The banks of the last known roster, in its order. `get_roster_status` updates it."""
        return self._get_client().get_banks()

    def create_report(
        self,
        job_id: str,
        counterparties: Counterparties,
        *,
        timeout: Duration | None = None,
        **options: Unpack[ReportOptions],
    ) -> None:
        """Creates a concentration report or a set of `reports`, or a series of them.

        `counterparties` is the path or the content of a file, a data frame with the columns of
        that file, a mapping from IDs to names, or a list of IDs.
        """
        with self._start_timer(timeout) as timer:
            table = convert_counterparties(counterparties)
        encoded = _encode_options(options)
        self._get_client().create_report(job_id, table, encoded, _format_remaining_time(timer))

    def create_program_job(
        self,
        job_id: str,
        program: Program,
        counterparties: Counterparties | None = None,
        *,
        timeout: Duration | None = None,
        **options: Unpack[ProgramOptions],
    ) -> None:
        """Creates a job that runs `program`, or a series of them.

        A program with inputs by ID needs its list as `counterparties`, as in `create_report`.
        """
        with self._start_timer(timeout) as timer:
            table = None if counterparties is None else convert_counterparties(counterparties)
        self._get_client().create_program_job(
            job_id, program._program, table, _encode_options(options), _format_remaining_time(timer)
        )

    def amend_series(
        self,
        job_id: str,
        counterparties: Counterparties | None = None,
        *,
        timeout: Duration | None = None,
        **options: Unpack[AmendmentOptions],
    ) -> str:
        """Changes a series from its next occurrence on, and returns the ID of that occurrence.

        The series keeps what the call omits. `counterparties` is as in `create_report`.
        """
        with self._start_timer(timeout) as timer:
            table = None if counterparties is None else convert_counterparties(counterparties)
        return self._get_client().amend_series(
            job_id, table, _encode_options(options), _format_remaining_time(timer)
        )

    def check_amendment(
        self,
        job_id: str,
        counterparties: Counterparties | None = None,
        *,
        timeout: Duration | None = None,
        **options: Unpack[AmendmentOptions],
    ) -> AmendmentCheck:
        """Names the banks whose policies would refuse `amend_series`, and changes nothing."""
        with self._start_timer(timeout) as timer:
            table = None if counterparties is None else convert_counterparties(counterparties)
        check = self._get_client().check_amendment(
            job_id, table, _encode_options(options), _format_remaining_time(timer)
        )
        return cast("AmendmentCheck", json.loads(check))

    def restate_occurrence(
        self,
        job_id: str,
        new_id: str,
        *,
        bank: str,
        deadline: Duration | None = None,
        timeout: Duration | None = None,
    ) -> None:
        """Repeats a finished occurrence as the job `new_id`, to which only `bank` submits."""
        options = _encode_options({"new_id": new_id, "bank": bank, "deadline": deadline})
        self._get_client().restate_occurrence(job_id, options, self._format_timeout(timeout))

    def create_follow_up(
        self,
        job_id: str,
        inputs_from: str,
        program: Program | None = None,
        *,
        timeout: Duration | None = None,
        **options: Unpack[FollowUpOptions],
    ) -> None:
        """Runs `reports` or `program` on the saved inputs and the list of a finished job."""
        self._get_client().create_follow_up(
            job_id,
            None if program is None else program._program,
            _encode_options({**options, "inputs_from": inputs_from}),
            self._format_timeout(timeout),
        )

    def get_follow_up_budget(
        self, job_id: str, *, timeout: Duration | None = None
    ) -> FollowUpBudget:
        """Returns which follow-ups the inputs of a finished job allow, and how many remain."""
        budget = self._get_client().get_follow_up_budget(job_id, self._format_timeout(timeout))
        return cast("FollowUpBudget", json.loads(budget))

    def list_follow_ups(
        self,
        source: str | None = None,
        *,
        since: datetime | str | None = None,
        until: datetime | str | None = None,
        after: str | None = None,
        limit: int | None = None,
        timeout: Duration | None = None,
    ) -> list[FollowUp]:
        """Like `list_jobs`, for what has been asked of the inputs of `source`, or of any job."""
        options = {"series": source, "since": since, "until": until, "after": after, "limit": limit}
        follow_ups = self._get_client().list_follow_ups(
            _encode_options(options), self._format_timeout(timeout)
        )
        return cast("list[FollowUp]", json.loads(follow_ups))

    def submit_exposures(
        self,
        job_id: str,
        exposures: Exposures,
        *,
        replace: bool = False,
        carry_if_late: bool = False,
        with_proof: bool = False,
        restate: bool = False,
        as_of: datetime | str | None = None,
        timeout: Duration | None = None,
        **options: Unpack[ExposureOptions],
    ) -> AuditDocument:
        """Saves this bank's input to a report, and returns the signed receipt.

        `exposures` is the path or the content of a file, a data frame with the columns of that
        file, a mapping or pairs from IDs to amounts, or a NumPy vector in the order of the job's
        counterparty list. An amount with more than 2 decimal places is refused unless `round`.

        `as_of` is the time that the amounts refer to. It selects the occurrence of a series.
        If that has closed, `carry_if_late` saves the input for the following occurrences.
        `with_proof` makes the receipt of a file a proof, whose reader can test guesses of the file.
        A `SkippedIdsWarning` names the IDs that `skip_unknown` has skipped.
        `restate` consents to a restatement, whose recipients can compute this bank's correction.
        """
        with self._start_timer(timeout, is_submission=True) as timer:
            table = convert_exposures(exposures, "column" in options)
        receipt, skipped_ids = self._get_client().submit_exposures(
            _select_job(job_id, as_of, timer.started_at),
            (table, _encode_options(options), get_series_name(exposures)),
            (replace, carry_if_late, with_proof),
            restate,
            (_format_remaining_time(timer), timer.is_progress_timeout),
        )
        if skipped_ids:
            warnings.warn(SkippedIdsWarning(job_id, skipped_ids), stacklevel=2)
        return cast("AuditDocument", json.loads(receipt))

    def submit_arrays(
        self,
        job_id: str,
        arrays: BankArrays | File,
        *,
        approved_program: Program | None = None,
        replace: bool = False,
        carry_if_late: bool = False,
        with_proof: bool = False,
        as_of: datetime | str | None = None,
        timeout: Duration | None = None,
        **options: Unpack[ExposureOptions],
    ) -> AuditDocument:
        """Saves this bank's input to a program, and returns the signed receipt.

        `arrays` maps the name of each input to its values; in a data frame, each is a column.
        Elements are taken by position, so labelled ones are refused. `arrays` can also be the path
        or the content of a file, to which `options` apply. If the occurrence of a series has
        closed, `carry_if_late` saves the input for the following ones. `with_proof` is as in
        `submit_exposures`.

        With inputs by ID, a data frame has the columns of the file, and a mapping also has
        `counterparty_id`, with the ID of each row of those inputs.

        The job must run `approved_program`, a copy that the bank has built or reviewed. Without
        it, the bank's policy must list the digest of the job's program.
        """
        client, timer = self._get_client(), self._start_timer(timeout, is_submission=True)
        program = approved_program or self.get_program(job_id, timeout=timeout)
        with timer:
            table = program._convert_input(client.get_name(), arrays)
        receipt, skipped_ids = client.submit_arrays(
            _select_job(job_id, as_of, timer.started_at),
            (program._program, approved_program is not None),
            (table, _encode_options(options)),
            (replace, carry_if_late, with_proof),
            (_format_remaining_time(timer), timer.is_progress_timeout),
        )
        if skipped_ids:
            warnings.warn(SkippedIdsWarning(job_id, skipped_ids), stacklevel=2)
        return cast("AuditDocument", json.loads(receipt))

    def submit_manifest(
        self, path: str | os.PathLike[str], *, timeout: Duration | None = None
    ) -> list[InputOutcome]:
        """Saves all inputs that the TOML file at `path` lists, and returns their outcomes in order.

        Each `[[input]]` table has `job`, `file` and any options of `submit_exposures`. An input
        that fails does not stop the others. `ManifestError` then has the outcomes of all.
        """
        timer = self._start_timer(timeout, is_submission=True)
        outcomes = []
        for job, file, saved, error in self._get_client().submit_manifest(
            path, (_format_remaining_time(timer), timer.is_progress_timeout)
        ):
            outcome = InputOutcome(job, file, error, **json.loads(saved or "{}"))
            if outcome.skipped_ids:
                warnings.warn(SkippedIdsWarning(job, outcome.skipped_ids), stacklevel=2)
            outcomes.append(outcome)
        if any(outcome.error for outcome in outcomes):
            raise ManifestError(outcomes)
        return outcomes

    def get_report(
        self,
        job_id: str,
        *,
        report: str | None = None,
        wait: bool = True,
        timeout: Duration | None = None,
    ) -> Report:
        """Returns a report, which `report` names in a set, or raises `UnfinishedError`."""
        rows, fields = self._get_client().get_report(
            job_id, report, wait, self._format_timeout(timeout)
        )
        return _build_report(report, rows, fields)

    def get_changes(
        self,
        job_id: str,
        *,
        report: str | None = None,
        wait: bool = True,
        timeout: Duration | None = None,
    ) -> ReportChanges:
        """Returns the entries, exits and moves since the previous report of a series."""
        text = self._get_client().get_changes(job_id, report, wait, self._format_timeout(timeout))
        fields = json.loads(text)
        rows = fields.pop("rows")
        for row in rows:
            for key in ("total_exposure", "previous_total_exposure", "difference"):
                row[key] = None if row[key] is None else Decimal(row[key])
        return ReportChanges(rows=[RowChange(**row) for row in rows], **fields)

    def export_csv(
        self,
        job_id: str,
        *,
        report: str | None = None,
        columns: Sequence[str] = (),
        changes: bool = False,
        wait: bool = True,
        timeout: Duration | None = None,
    ) -> str:
        """Returns a report or its `changes` as `quorate job result --format csv` prints them."""
        names = columns if isinstance(columns, str) else ",".join(columns)
        return self._get_client().export_csv(
            (job_id, report), names or None, changes, wait, self._format_timeout(timeout)
        )

    def follow_reports(
        self, job_id: str, *, report: str | None = None, timeout: Duration | None = None
    ) -> Iterator[Report | FailedJob]:
        """Yields the reports of `job_id` and of each later occurrence, until the series ends.

        `report` selects one report of a set. `timeout` applies to each request to the parties.
        """
        cursor = _native.Client.create_cursor(job_id, report)
        return self._iter_reports(cursor, monotonic(), self._format_timeout(timeout))

    def _iter_reports(
        self, cursor: str, called_at: float, timeout: str
    ) -> Iterator[Report | FailedJob]:
        while step := self._get_client().wait_for_next_result(
            cursor, timedelta(seconds=monotonic() - called_at), timeout
        ):
            cursor, fields = step[0], json.loads(step[1])
            yield (
                FailedJob(**fields)
                if step[2] is None
                else _build_report(fields["report"], *step[2])
            )

    def get_outputs(
        self, job_id: str, *, wait: bool = True, timeout: Duration | None = None
    ) -> ProgramResult:
        """Returns the outputs that a program gives this member, or raises `UnfinishedError`."""
        (outputs, list_fields), fields = self._get_client().get_outputs(
            job_id, wait, self._format_timeout(timeout)
        )
        return ProgramResult(
            outputs=decode_outputs(outputs), **json.loads(list_fields), **json.loads(fields)
        )

    def get_program(self, job_id: str, *, timeout: Duration | None = None) -> Program:
        """Downloads the program of a job, for review."""
        return Program(self._get_client().get_program(job_id, self._format_timeout(timeout)))

    def get_counterparties(
        self, job_id: str, *, timeout: Duration | None = None
    ) -> list[Counterparty]:
        """Downloads the counterparty list of a job."""
        rows = self._get_client().get_counterparties(job_id, self._format_timeout(timeout))
        return [_native.untrack_row(Counterparty(*row)) for row in rows]

    def get_list_cells(
        self, job_id: str, *, timeout: Duration | None = None
    ) -> dict[str, list[str]]:
        """Downloads the list with every cell that the job uses, such as limits, by heading."""
        return dict(self._get_client().get_list_cells(job_id, self._format_timeout(timeout)))

    def get_status(self, job_id: str, *, timeout: Duration | None = None) -> JobStatus:
        """Returns the state and the progress of a job."""
        status = self._get_client().get_status(job_id, self._format_timeout(timeout))
        return cast("JobStatus", json.loads(status))

    def get_trace(self, *job_ids: str, timeout: Duration | None = None) -> dict[str, Any]:
        """Returns where the time of these jobs has gone, as `quorate job trace --json` does."""
        trace = self._get_client().get_trace(list(job_ids), self._format_timeout(timeout))
        return cast("dict[str, Any]", json.loads(trace))

    def list_jobs(
        self,
        series: str | None = None,
        *,
        since: datetime | str | None = None,
        until: datetime | str | None = None,
        after: str | None = None,
        limit: int | None = None,
        timeout: Duration | None = None,
    ) -> list[JobStatus]:
        """Returns up to `limit` jobs that opened from `since` and before `until`, newest first.

        `after` is the ID of the last job of the previous page.
        """
        options = {"series": series, "since": since, "until": until, "after": after, "limit": limit}
        statuses = self._get_client().list_jobs(
            _encode_options(options), self._format_timeout(timeout)
        )
        return cast("list[JobStatus]", json.loads(statuses))

    def export_audit(
        self,
        path: str | os.PathLike[str],
        *,
        since: datetime | str,
        until: datetime | str | None = None,
        series: str | None = None,
        timeout: Duration | None = None,
    ) -> ExportSummary:
        """Creates the file `path` with this member's signed results of a period.

        It has the jobs that opened from `since` and before `until`. `timeout` bounds each request.
        """
        options = _encode_options({"series": series, "since": since, "until": until})
        summary = self._get_client().export_audit(path, options, self._format_timeout(timeout))
        return cast("ExportSummary", json.loads(summary))

    def cancel_job(self, job_id: str, *, timeout: Duration | None = None) -> None:
        """Cancels a job or an occurrence before it is due, or ends a series."""
        self._get_client().cancel_job(job_id, self._format_timeout(timeout))

    def get_cluster_status(self, *, timeout: Duration | None = None) -> ClusterStatus:
        """Returns who is responsive, the slack, and which parties can stop."""
        status = self._get_client().get_cluster_status(self._format_timeout(timeout))
        return cast("ClusterStatus", json.loads(status))

    def get_roster_status(
        self, *, wait: bool = False, timeout: Duration | None = None
    ) -> RosterStatus:
        """Returns the members and the pending changes; with `wait`, once one is in effect."""
        status = self._get_client().get_roster_status(wait, self._format_timeout(timeout))
        return cast("RosterStatus", json.loads(status))

    def propose_roster_change(
        self, *, timeout: Duration | None = None, **options: Unpack[ProposalOptions]
    ) -> RosterChange:
        """Proposes a change of the members, in place of this organization's pending proposal."""
        files = {"add": options.get("add", []), "rekey": options.get("rekey", [])}
        if any(isinstance(paths, str | os.PathLike) for paths in files.values()):
            raise InvalidInputError("add and rekey must be lists of paths")
        try:
            texts = {name: [Path(path).read_text() for path in files[name]] for name in files}
        except (OSError, UnicodeError) as error:
            raise InvalidInputError(f"cannot read a member file: {error}") from None
        encoded = json.dumps({**options, **texts})
        change = self._get_client().propose_roster_change(encoded, self._format_timeout(timeout))
        return cast("RosterChange", json.loads(change))

    def approve_roster_change(
        self, fingerprint: str, *, timeout: Duration | None = None
    ) -> list[RosterChange]:
        """Approves a roster and updates the policy. Returns the changes not approved before."""
        client = self._get_client()
        changes = client.approve_roster_change(fingerprint, self._format_timeout(timeout))
        return cast("list[RosterChange]", json.loads(changes))

    def withdraw_roster_change(self, *, timeout: Duration | None = None) -> None:
        """Withdraws this organization's pending proposal."""
        self._get_client().withdraw_roster_change(self._format_timeout(timeout))

    def _get_client(self) -> _native.Client:
        if self._client is None:
            raise QuorateError("the client is closed")
        return self._client

    def _format_timeout(self, timeout: Duration | None) -> str:
        timeout = self._timeout if timeout is None else timeout
        return _format_duration(60 if timeout is None else timeout)

    def _start_timer(self, timeout: Duration | None, *, is_submission: bool = False) -> CallTimer:
        seconds = _native.Client.parse_timeout_seconds(self._format_timeout(timeout))
        return CallTimer(seconds, is_submission and timeout is None and self._timeout is None)


def _build_report(report: str | None, rows: Iterable[tuple[Any, ...]], fields: str) -> Report:
    report_rows, limits, missing = [], {}, {}
    for rank, counterparty_id, name, total, limit, missing_banks in rows:
        amount = None if total is None else Decimal(total)
        report_rows.append(_native.untrack_row(ReportRow(rank, counterparty_id, name, amount)))
        if limit is not None:
            limits[counterparty_id] = Decimal(limit)
        if missing_banks:
            missing[counterparty_id] = missing_banks
    return Report(
        rows=report_rows,
        limits=limits,
        report=report,
        missing_banks=missing,
        **json.loads(fields),
    )


def _format_remaining_time(timer: CallTimer) -> str:
    return _format_duration(timer.get_remaining_seconds())


def _select_job(
    job_id: str, as_of: datetime | str | None, started_at: float
) -> tuple[str, str | None, timedelta]:
    """The ID of a series names its occurrence at the monotonic time `started_at`."""
    return job_id, _format_time("as_of", as_of), timedelta(seconds=monotonic() - started_at)


def _format_duration(duration: Duration) -> str:
    if isinstance(duration, str):
        return duration
    seconds = duration.total_seconds() if isinstance(duration, timedelta) else duration
    return f"{seconds * 1e6:.0f}us"


def _format_time(name: str, time: date | str | None) -> str | None:
    if time is None or isinstance(time, str):
        return time
    if not isinstance(time, datetime):
        raise InvalidInputError(f"{name} is a {type(time).__name__}, expected a datetime or a str")
    if time.utcoffset() is None:
        raise InvalidInputError(f"{name} needs a time zone")
    return time.astimezone(UTC).strftime("%Y-%m-%dT%H:%M:%S.%fZ")


def _format_number(text: str) -> str:
    """Omits the exponent and trailing zeros, since an option such as `4.000` is ambiguous."""
    digits = format(Decimal(text), "f")
    return digits.rstrip("0").rstrip(".") if "." in digits else digits


def _format_amount(name: str, value: object) -> str:
    text, kind = convert_amount(value, name)
    return _format_number(text) if kind == NUMBER else text


def _format_reports(reports: Any) -> str:
    """Returns the TOML text of a report set."""
    if not isinstance(reports, str | os.PathLike):
        return "report=" + json.dumps(
            list(reports), ensure_ascii=False, separators=(",", "="), default=operator.index
        )
    try:
        return Path(reports).read_text(encoding="utf-8")
    except (OSError, UnicodeError) as error:
        raise InvalidInputError(f"reports: {error}") from error


def _encode_options(options: Mapping[str, object]) -> str:
    """Spells each option as the command line does."""
    encoded: dict[str, Any] = {
        name: read_iterator(value, value) if isinstance(value, Iterator) else value
        for name, value in options.items()
    }
    for name, value in encoded.items():
        if name == "reports" and value is not None:
            encoded[name] = _format_reports(value)
        if value is None or isinstance(value, str):
            continue
        if name in _DURATION_OPTIONS:
            encoded[name] = _format_duration(value)
        elif name == "recipients":
            encoded[name] = ",".join(value) or None
        elif name == "column":
            encoded[name] = ",".join(f"{key}={heading}" for key, heading in value.items()) or None
        elif name == "expect_total" and isinstance(value, Mapping):
            totals = (f"{key}={_format_amount(name, total)}" for key, total in value.items())
            encoded[name] = ",".join(totals) or None
        elif name in ("round_to", "expect_total", "scale", "negative"):
            encoded[name] = _format_amount(name, value)
        elif isinstance(value, date):
            encoded[name] = _format_time(name, value)
    present = {name: value for name, value in encoded.items() if value is not None}
    return json.dumps(present, default=operator.index)
