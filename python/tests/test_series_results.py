"""Changes, CSV columns, following and pages against real parties."""

import time
from datetime import datetime

import pytest

from quorate import FailedJob, InvalidInputError, Report, RowChange


def test_changes_have_entries_exits_and_moves(clients, ended_series):
    first_id, job_id = ended_series
    changes = clients[0].get_changes(job_id)
    assert (changes.previous_job_id, changes.stale_banks) == (first_id, ["bank-04"])
    assert changes.rows == [
        RowChange(1, "B", "Beta", 17, "move", 2, 8, 9, []),
        RowChange(2, "C", "Gamma", 7, "entry", None, None, None, []),
        RowChange(None, "A", "Alpha", None, "exit", 1, 12, None, []),
    ]
    assert clients[0].get_changes(first_id).previous_job_id is None


def test_csv_has_the_selected_columns(clients, ended_series):
    desk, job_id = clients[0], ended_series[1]
    text = desk.export_csv(job_id, columns=["name", "job_id", "stale_banks"])
    assert text.splitlines()[1] == f"1,B,17.00,Beta,{job_id},bank-04"
    assert desk.export_csv(job_id, changes=True).splitlines()[-1] == ",A,,exit,1,12.00,"
    with pytest.raises(InvalidInputError, match="unknown column"):
        desk.export_csv(job_id, columns=["sector"])


def test_following_ends_with_the_series(clients, ended_series):
    outcomes = list(clients[0].follow_reports(ended_series[0]))
    assert [item.job_id for item in outcomes if isinstance(item, Report)] == ended_series
    assert outcomes[-1] == FailedJob(outcomes[-1].job_id, None, "the job was cancelled")


def test_jobs_are_listed_by_series_and_time(clients, ended_series):
    desk, (first_id, job_id) = clients[0], ended_series
    series = job_id.partition("@")[0]
    since = datetime.fromisoformat(desk.get_status(first_id)["opened_at"])
    ids = [job["id"] for job in desk.list_jobs(series, since=since, after=job_id)]
    assert ids[-1] == first_id
    assert job_id not in ids
    until = desk.get_status(job_id)["opened_at"]
    assert [job["id"] for job in desk.list_jobs(series, until=until, limit=1)] == ids[:1]


def test_following_starts_at_the_occurrence_of_the_call(clients):
    desk = clients[0]
    desk.create_report("late-iteration", ["A"], every="1s")
    outcomes = desk.follow_reports("late-iteration")
    number = get_open_occurrence(desk, "late-iteration")
    while get_open_occurrence(desk, "late-iteration") < number + 2:
        time.sleep(0.1)
    desk.cancel_job("late-iteration")
    # A call just before a boundary selects the next occurrence.
    assert int(next(outcomes).job_id.partition("@")[2]) <= number + 1


def get_open_occurrence(client, series):
    return int(client.get_status(series)["id"].partition("@")[2])
