"""An amendment changes only the options that it names, through every interface."""

import json
import zipfile
from datetime import UTC, datetime, timedelta
from urllib.parse import urlencode
from urllib.request import ProxyHandler, Request, build_opener

import pytest
from local_cluster import RISK_DESK

FIXED_OPTIONS = ["--every=1h", "--floor", "--currency=EUR", "--as-of=2027-01-06T17:00:00Z"]
# Each option has two values, neither of which is its default, except where it has only two.
OPTION_VALUES = {
    "deadline": ["5m", "6m"],
    "wait_for_deadline": [True, False],
    "coded_inputs": [True, False],
    "max_input_age": ["2days", "3days"],
    "min_banks": [3, 4],
    "recipients": [["bank-01", RISK_DESK], ["bank-02"]],
    "top": [2, 3],
    "round_to": ["10", "100"],
    "counterparties": ["list-0.xlsx", "list-1.xlsx"],
    "sheet": ["Second", "Third"],
    "column": [{"group_id": "parent"}, {"group_id": "owner"}],
    "reports": ["reports-0.toml", "reports-1.toml"],
}
VARIABLE_FIELDS = ["id", "job_digest", "amendment"]


def write_workbook(path, extra_row_count):
    """Writes three sheets with different lists, each with two columns of groups."""
    names = ["First", "Second", "Third"]
    with zipfile.ZipFile(path, "w") as package:
        sheets = relationships = ""
        for index, name in enumerate(names):
            rows = [["counterparty_id", "parent", "owner"]]
            row_count = 12 + index + extra_row_count
            rows += [[f"C{row}", f"P{row % 5}", f"O{row % 7}"] for row in range(row_count)]
            cells = [
                "".join(f'<c t="inlineStr"><is><t>{cell}</t></is></c>' for cell in row)
                for row in rows
            ]
            data = "".join(f"<row>{row}</row>" for row in cells)
            package.writestr(
                f"xl/{name}.xml", f"<worksheet><sheetData>{data}</sheetData></worksheet>"
            )
            sheets += f'<sheet name="{name}" r:id="{name}"/>'
            relationships += f'<Relationship Id="{name}" Type="r/worksheet" Target="{name}.xml"/>'
        package.writestr(
            "_rels/.rels",
            '<Relationships><Relationship Id="1" Type="r/officeDocument" '
            'Target="xl/workbook.xml"/></Relationships>',
        )
        package.writestr("xl/workbook.xml", f"<workbook><sheets>{sheets}</sheets></workbook>")
        package.writestr(
            "xl/_rels/workbook.xml.rels", f"<Relationships>{relationships}</Relationships>"
        )


@pytest.fixture
def input_directory(tmp_path, monkeypatch):
    for index in range(2):
        write_workbook(tmp_path / f"list-{index}.xlsx", 10 * index)
        (tmp_path / f"reports-{index}.toml").write_text(
            f"[[report]]\nname = 'defaults-{index}'\ngroup_by = 'group_id'\n"
            "[[report]]\nname = 'own'\ntop = 5\nrecipients = ['bank-03']\n"
        )
    monkeypatch.chdir(tmp_path)
    return tmp_path


def format_value(value):
    if isinstance(value, dict):
        return ",".join(f"{name}={heading}" for name, heading in value.items())
    if isinstance(value, bool):
        return json.dumps(value)
    return ",".join(value) if isinstance(value, list) else str(value)


def format_arguments(options):
    names = {name: name.replace("_", "-") for name in options} | {"recipients": "recipient"}
    return [f"--{names[name]}={format_value(value)}" for name, value in options.items()]


@pytest.fixture(params=["command", "http", "python"])
def amend_series(request, cluster, clients, input_directory):
    def run_command(job_id, options):
        cluster.run_as(RISK_DESK, "job", "amend", job_id, *format_arguments(options))

    def send_request(job_id, options):
        query = {name: format_value(value) for name, value in options.items()}
        list_name = query.pop("counterparties", None)
        if "reports" in query:
            query["reports"] = (input_directory / query["reports"]).read_text()
        http_request = Request(
            f"{server.url.rstrip('/')}/v1/jobs/{job_id}/amend?{urlencode(query)}",
            (input_directory / list_name).read_bytes() if list_name else b"",
            {"Authorization": f"Bearer {server.token}", "Content-Type": "application/octet-stream"},
        )
        build_opener(ProxyHandler({})).open(http_request).close()

    if request.param == "http":
        with cluster.start_server(RISK_DESK) as server:
            yield send_request
    elif request.param == "python":
        yield lambda job_id, options: clients[0].amend_series(job_id, **options)
    else:
        yield run_command


@pytest.mark.parametrize("is_set", [False, True])
@pytest.mark.parametrize("order", [1, -1])
def test_an_amended_series_equals_one_created_with_its_options(
    request, cluster, amend_series, start_at, is_set, order
):
    def create_series(job_id, options):
        options = dict(options)
        flags = ["--wait-for-deadline"] * options.pop("wait_for_deadline")
        arguments = [*FIXED_OPTIONS, f"--start-at={start_at}", *flags, *format_arguments(options)]
        cluster.run_as(RISK_DESK, "job", "create", job_id, *arguments)

    def describe_series(job_id):
        fields = json.loads(cluster.run_as(RISK_DESK, "job", "show", job_id, "--json"))
        return {name: value for name, value in fields.items() if name not in VARIABLE_FIELDS}

    series = f"options-{request.node.callspec.id}"
    options = {name: values[0] for name, values in OPTION_VALUES.items()}
    if not is_set:
        del options["reports"]
    create_series(series, options)
    # The two orders put each option before and after every other one.
    for name in list(OPTION_VALUES)[::order]:
        options[name] = OPTION_VALUES[name][1]
        names = {name}
        if "reports" in options and name in ("top", "recipients"):
            names.add("reports")
        if names & {"sheet", "column", "reports"} or ("reports" in options and name == "round_to"):
            names.add("counterparties")
        amend_series(series, {name: options[name] for name in names})
        create_series(f"{series}-{name}", options)
        assert describe_series(series) == describe_series(f"{series}-{name}"), name
        cluster.run_as(RISK_DESK, "job", "cancel", f"{series}-{name}")
    cluster.run_as(RISK_DESK, "job", "cancel", series)


@pytest.fixture(scope="module")
def start_at():
    return f"{datetime.now(UTC) + timedelta(days=1):%Y-%m-%dT%H:%M:%SZ}"
