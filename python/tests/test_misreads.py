"""Every reader of amounts refuses each kind of misread, through every interface that has it."""

import csv
import io
import itertools
import json
import os
import re
import subprocess
import tomllib
import urllib.error
import urllib.parse
import urllib.request
import zipfile
from dataclasses import dataclass, field
from datetime import UTC, datetime
from enum import Enum

import pandas as pd
import pytest
from local_cluster import RISK_DESK, TIMEOUT_SECONDS, start_cluster

import quorate

BANK = "bank-01"
IDS = ["A", "B", "C"]
JOB_TERMS = {"currency": "EUR", "as_of": "2027-01-06T17:00:00Z"}
JOB_NUMBERS = itertools.count()
Side = Enum("Side", "LONG SHORT")


@dataclass(frozen=True)
class Table:
    """A column of amounts with its surroundings, and the refusal that it must get."""

    cause: str | None
    amounts: tuple = (100, 40, 70)
    ids: str = "ABC"
    heading: str = "amount"
    title: str = ""
    columns: dict = field(default_factory=dict)
    encoding: str = "utf-8"
    options: dict = field(default_factory=dict)
    # The values of an index without a name.
    index: tuple = ()
    # If present, the file is a workbook whose amounts refer to these cells of another sheet.
    operands: tuple = ()


SIGN, UNIT, CURRENCY = "states a sign", "states (a|the) unit", "expected EUR"
COPIES, SUBTOTAL, DAY = "occurs 2 times", "subtotal", "as_of .* does not match"
TABLES = {
    "clean": Table(None),
    "business units": Table(None, columns={"unit": ["1000", "MM", "FX"]}),
    "lower-case currency": Table(None, columns={"currency": ["eur", "EUR", ""]}),
    "trailing minus": Table(None, amounts=("100,25-", "40", "70")),
    "dash for cents": Table("zero cents", amounts=("4'800.-", "40", "70")),
    "unit in the heading": Table(UNIT, heading="Amount (EUR m)"),
    "unit in the title": Table(UNIT, title="All amounts in EUR millions"),
    "unit in a column": Table(UNIT, columns={"unit": ["thousands"] * 3}),
    "unit beside a closed position": Table(
        UNIT, amounts=(100, 40, 0), columns={"multiplier": ["1000", "1000", "NULL"]}
    ),
    "decimal multiplier": Table(UNIT, columns={"multiplier": [1000.0] * 3}),
    "unit in Windows-1252": Table(UNIT, columns={"Einheit": ["T€"] * 3}, encoding="cp1252"),
    "other scale": Table("unit 1000000", heading="Amount (EUR m)", options={"scale": "1000"}),
    "minor unit": Table("differs from", columns={"currency": ["EUR", "EUr", "EUR"]}),
    "currency in the heading": Table(CURRENCY, heading="Amount (JPY)"),
    "currency in the title": Table(CURRENCY, title="All amounts in JPY"),
    "currency in a column": Table(CURRENCY, columns={"currency": ["JPY"] * 3}),
    "rare currency in the heading": Table(CURRENCY, heading="Amount (KZT)"),
    "currency in a longer title": Table(CURRENCY, title="Exposure by counterparty in USD"),
    "own currency column": Table(CURRENCY, columns={"amount_currency": ["JPY"] * 3}),
    "currency in the index": Table(CURRENCY, index=("JPY",) * 3),
    "sign in the index": Table(SIGN, index=("long", "short", "short")),
    "desks in the index": Table(None, index=("FX", "USD", "Retail")),
    "multiple of a unit": Table(UNIT, title="Amounts in 100 millions"),
    "precision in the title": Table(None, title="Amounts rounded to cents"),
    "other day in the title": Table(DAY, title="As of: 5 January 2027"),
    "same day in the title": Table(None, title="Exposures as of 6 January 2027"),
    "calculated formulas": Table(None, amounts=(100,) * 3, operands=(100,) * 3),
    "outdated formulas": Table("not the result of its formula", operands=(100, 45, 70)),
    "sign beside a closed position": Table(
        SIGN, amounts=(100, 40, 0), columns={"side": ["long", "short", "flat"]}
    ),
    "sign flag": Table(SIGN, columns={"is_negative": ["Y", "", ""]}),
    "sign as an Enum": Table(SIGN, columns={"side": [Side.LONG, Side.SHORT, Side.SHORT]}),
    "sign as bytes": Table(SIGN, columns={"D/C": [b"D", b"C", b"C"]}),
    "copies": Table(COPIES, amounts=(5, 7) * 2, ids="ABAB"),
    "renumbered copies": Table(
        COPIES, amounts=(5, 7) * 2, ids="ABAB", columns={"row": [1, 2, 3, 4]}
    ),
    "copies under the keys of an index": Table(
        COPIES, amounts=(5, 7) * 2, ids="ABAB", index=("first", "first", "second", "second")
    ),
    "copies with the total 0": Table(
        COPIES, amounts=(5, -5) * 2, ids="ABAB", options={"expect_total": "0"}
    ),
    "subtotals": Table(SUBTOTAL, amounts=(1, 2, 3, 5, 7, 12, 4, 9, 13), ids="AAABBBCCC"),
}


def sums_rows(table):
    return len(table.ids) > len(IDS) or bool(table.options)


def is_file(table):
    return not any(isinstance(cells[0], Enum | bytes) for cells in table.columns.values())


def is_frame(table):
    return not table.title and not table.operands and table.encoding == "utf-8"


def has_numbers(table):
    return all(isinstance(amount, int) for amount in table.amounts)


def is_series(table):
    return is_frame(table) and not table.columns and not table.index


def is_pairs(table):
    return is_series(table) and table.heading == "amount"


# By form, whether it can express a table.
FORMS = {
    "command line": is_file,
    "HTTP file": is_file,
    "HTTP JSON": is_pairs,
    "Python file": is_file,
    "Python frame": is_frame,
    "Python Series": is_frame,
    "Python pairs": is_pairs,
    "Python mapping": lambda table: (
        is_series(table) and has_numbers(table) and "scale" not in table.options
    ),
}
TABLE_FORMS = ["command line", "HTTP file", "Python file", "Python frame"]
# By reader, its forms and whether a table applies to it. No column of signs describes a scalar.
READERS = {
    "report": ([*TABLE_FORMS, "HTTP JSON", "Python Series", "Python pairs"], lambda table: True),
    "column": ([*TABLE_FORMS, "Python mapping"], lambda table: True),
    "scalar": (TABLE_FORMS, lambda table: not sums_rows(table) and table.cause != SIGN),
    "positional": ([*TABLE_FORMS[:3], "Python mapping"], lambda table: not sums_rows(table)),
    "limit": (TABLE_FORMS, lambda table: not sums_rows(table)),
    "list column": (TABLE_FORMS, lambda table: not sums_rows(table) and table.heading == "amount"),
}
CASES = [
    pytest.param(reader, form, table, id=f"{reader}, {form}, {name}")
    for reader, (forms, can_read) in READERS.items()
    for form in forms
    for name, table in TABLES.items()
    if can_read(table) and FORMS[form](table)
    # A list outlasts the day of a job.
    if not (table.cause == DAY and reader in ("limit", "list column"))
    # A program's request has its list as text.
    if not (table.operands and (reader, form) == ("list column", "HTTP file"))
]


def build_program(reader, banks):
    builder, bounds = quorate.ProgramBuilder(banks), {"minimum": -(10**6), "maximum": 10**6}
    if reader == "positional":
        total = builder.declare_input("amount", 3, decimal_places=2, **bounds).sum()
    else:
        builder.declare_list(10)
        name = "amount" if reader == "column" else "loan"
        total = builder.declare_input(name, decimal_places=2, by_id=True, **bounds).sum()
    if reader == "scalar":
        total += builder.declare_input("amount", decimal_places=2, **bounds).sum()
    if reader == "list column":
        total += builder.read_list_column("amount", decimal_places=2, **bounds).sum()
    builder.declare_output("total", total, RISK_DESK)
    return builder.build_program()


def build_frame(reader, table):
    amounts = table.amounts[:1] * 3 if reader == "scalar" else table.amounts
    keys = {"input": "amount"} if reader == "positional" else {"counterparty_id": list(table.ids)}
    loans = {"loan": 1} if reader == "scalar" else {}
    columns = {**keys, table.heading: amounts, **loans, **table.columns}
    return pd.DataFrame(columns, index=list(table.index) or None)


def encode_workbook(frame, table):
    def format_cell(heading, value, line):
        if isinstance(value, str):
            return f'<c t="inlineStr"><is><t>{value}</t></is></c>'
        formula = f"<f>operands!A{line}</f>" if heading == table.heading else ""
        return f"<c>{formula}<v>{value}</v></c>"

    def format_relationships(*targets):
        items = (
            f'<Relationship Id="{name}" Type="{kind}" Target="{name}"/>' for kind, name in targets
        )
        return f"<Relationships>{''.join(items)}</Relationships>"

    lines = enumerate([frame.columns, *frame.itertuples(index=False)])
    sheets = {
        "table": [map(format_cell, frame.columns, row, itertools.repeat(i)) for i, row in lines],
        "operands": [format_cell(None, operand, 0) for operand in table.operands],
    }
    content = io.BytesIO()
    with zipfile.ZipFile(content, "w") as archive:
        archive.writestr("_rels/.rels", format_relationships(("officeDocument", "book")))
        targets = (("worksheet", name) for name in sheets)
        archive.writestr("_rels/book.rels", format_relationships(*targets))
        entries = "".join(f'<sheet name="{name}" id="{name}"/>' for name in sheets)
        archive.writestr("book", f"<workbook><sheets>{entries}</sheets></workbook>")
        for name, rows in sheets.items():
            text = "".join(f"<row>{''.join(cells)}</row>" for cells in rows)
            archive.writestr(name, f"<worksheet><sheetData>{text}</sheetData></worksheet>")
    return content.getvalue()


def encode_file(frame, table):
    if table.operands:
        return encode_workbook(frame, table)
    if table.index:
        frame = frame.reset_index(names=[""])
    text = io.StringIO()
    rows = [[table.title], frame.columns, *frame.itertuples(index=False)]
    csv.writer(text, delimiter=";").writerows(rows)
    return text.getvalue().encode(table.encoding)


class RefusalError(Exception):
    """An interface has refused a table as invalid."""


@dataclass(frozen=True)
class Interfaces:
    """The three interfaces of the risk desk and of one bank."""

    cluster: object
    clients: dict
    servers: dict

    def write_file(self, name, content):
        path = self.cluster.directory / name
        path.write_bytes(content)
        return path

    def run_command(self, member, arguments, options):
        arguments += [f"--{name.replace('_', '-')}={value}" for name, value in options.items()]
        arguments += ["--config", self.cluster.get_config_path(member)]
        command = [self.cluster.executable, *arguments, f"--timeout={TIMEOUT_SECONDS}s"]
        process = subprocess.run(command, capture_output=True, text=True, check=False)
        if process.returncode == 2:
            raise RefusalError(process.stderr)
        assert process.returncode == 0, process.stderr

    def send_body(self, member, path, body, options, media_type="text/csv", method="PUT"):
        server = self.servers[member]
        query = urllib.parse.urlencode(options | {"timeout": f"{TIMEOUT_SECONDS}s"})
        headers = {"Authorization": f"Bearer {server.token}", "Content-Type": media_type}
        url = urllib.parse.urljoin(server.url, f"/v1/jobs/{path}?{query}")
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        try:
            with opener.open(urllib.request.Request(url, body, headers, method=method)) as response:
                return json.load(response)
        except urllib.error.HTTPError as error:
            with error:
                if error.code not in (400, 422):
                    raise
                raise RefusalError(error.read().decode()) from None

    def create_job(self, reader, form, table):
        job_id, frame = f"job-{next(JOB_NUMBERS)}", build_frame(reader, table)
        content = frame if form == "Python frame" else encode_file(frame, table)
        desk, options = self.clients[RISK_DESK], dict(JOB_TERMS)
        reports = f'[[report]]\nname = "breaches"\nabove = "{table.heading}"\n'
        program = build_program("list column", self.cluster.banks)
        if form == "command line":
            options["counterparties"] = self.write_file("list.csv", content)
            if reader == "limit":
                options["reports"] = self.write_file("reports.toml", reports.encode())
            else:
                options["program"] = self.cluster.directory / "program.json"
                program.save_file(options["program"])
            self.run_command(RISK_DESK, ["job", "create", job_id], options)
        elif form == "HTTP file" and reader == "limit":
            self.send_body(RISK_DESK, job_id, content, options | {"reports": reports})
        elif form == "HTTP file":
            program.save_file(path := self.cluster.directory / "program.json")
            body = json.loads(path.read_text()) | {"counterparties": content.decode(table.encoding)}
            self.send_body(RISK_DESK, f"{job_id}/program", json.dumps(body).encode(), options)
        elif reader == "limit":
            desk.create_report(job_id, content, reports=tomllib.loads(reports)["report"], **options)
        else:
            desk.create_program_job(job_id, program, content, **options)

    def submit_input(self, reader, form, table):
        job_id, frame = reader, build_frame(reader, table)
        if table.cause is None:
            job_id = self.create_target(reader, f"job-{next(JOB_NUMBERS)}")
        name = {"report": "exposure", "positional": "value"}.get(reader, "amount")
        bank, options = self.clients[BANK], dict(table.options)
        submit = bank.submit_exposures if reader == "report" else bank.submit_arrays
        if form in TABLE_FORMS:
            options["column"] = f"{name}={table.heading}"
        pairs = list(zip(table.ids, table.amounts, strict=True))
        if form == "command line":
            path = self.write_file("input.csv", encode_file(frame, table))
            self.run_command(BANK, ["input", "submit", job_id, path], options)
        elif form == "HTTP file":
            path = f"{job_id}/{'input' if reader == 'report' else 'arrays'}"
            self.send_body(BANK, path, encode_file(frame, table), options)
        elif form == "HTTP JSON":
            rows = [{"counterparty_id": id_, "exposure": amount} for id_, amount in pairs]
            body = json.dumps(rows).encode()
            self.send_body(BANK, f"{job_id}/input", body, options, "application/json")
        elif form == "Python file":
            submit(job_id, encode_file(frame, table), **options)
        elif form == "Python frame":
            submit(job_id, frame, **options)
        elif form == "Python Series":
            levels = ["counterparty_id", *table.columns]
            series = frame.set_index(levels, append=bool(table.index))[table.heading]
            submit(job_id, series, **options)
        elif form == "Python pairs":
            submit(job_id, pairs, **options)
        else:
            ids = {"counterparty_id": list(table.ids)} if reader == "column" else {}
            submit(job_id, ids | {"amount": frame[table.heading]}, **options)

    def create_target(self, reader, job_id):
        desk, options = self.clients[RISK_DESK], JOB_TERMS | {"deadline": "1h"}
        if reader == "report":
            desk.create_report(job_id, IDS, **options)
        else:
            program = build_program(reader, self.cluster.banks)
            ids = None if reader == "positional" else IDS
            desk.create_program_job(job_id, program, ids, **options)
        return job_id


@pytest.fixture(scope="module")
def interfaces(executable, tmp_path_factory):
    readers = ["column", "scalar", "positional"]
    with start_cluster(executable, tmp_path_factory.mktemp("misreads"), 3) as cluster:
        digests = [build_program(reader, cluster.banks).digest for reader in readers]
        path = cluster.get_config_path(BANK)
        text = re.sub(r"(?m)^(programs|max_skipped_percent) = .*$", "", path.read_text())
        policy = f"[policy]\nprograms = {json.dumps(digests)}\nmax_skipped_percent = 50"
        path.write_text(text.replace("[policy]", policy))
        with (
            quorate.Client(cluster.get_config_path(RISK_DESK), timeout=TIMEOUT_SECONDS) as desk,
            quorate.Client(path, timeout=TIMEOUT_SECONDS) as bank,
            cluster.start_server(RISK_DESK) as desk_server,
            cluster.start_server(BANK) as bank_server,
        ):
            servers = {RISK_DESK: desk_server, BANK: bank_server}
            interfaces = Interfaces(cluster, {RISK_DESK: desk, BANK: bank}, servers)
            for reader in ["report", *readers]:
                interfaces.create_target(reader, reader)
            yield interfaces


@pytest.mark.parametrize(("reader", "form", "table"), CASES)
def test_a_misread_is_refused_and_an_ordinary_table_is_not(interfaces, reader, form, table):
    is_list = reader in ("limit", "list column")
    read_table = interfaces.create_job if is_list else interfaces.submit_input
    if table.cause is None:
        read_table(reader, form, table)
        return
    with pytest.raises((RefusalError, quorate.InvalidInputError), match=table.cause):
        read_table(reader, form, table)


def test_a_flag_of_floats_or_enum_members_negates_its_rows(interfaces):
    desk, frame = interfaces.clients[RISK_DESK], build_frame("report", TABLES["clean"])
    desk.create_report("flags", IDS)
    cases = [([None, 1.0, 1.0], 1), ([Side.LONG, Side.SHORT, Side.SHORT], "short"), ("DCC", "c")]
    for name, (flags, negative) in zip(interfaces.cluster.banks, cases, strict=True):
        with quorate.Client(interfaces.cluster.get_config_path(name)) as bank:
            column = {"exposure": "amount", "sign": "flag"}
            table = frame.assign(flag=list(flags))
            bank.submit_exposures("flags", table, column=column, negative=negative)
    totals = {row.counterparty_id: row.total_exposure for row in desk.get_report("flags").rows}
    assert totals == {"A": 300, "B": -120, "C": -210}


def test_a_mapping_takes_the_options_that_answer_its_refusal(interfaces):
    bank, job_id = interfaces.clients[BANK], interfaces.create_target("column", "answered")
    bank.submit_arrays(job_id, {"counterparty_id": ["A", "B"], "amount": [5, 7]})
    doubled = {"counterparty_id": list("ABAB"), "amount": [5, 7] * 2}
    # Only equal amounts are accepted without `replace`.
    bank.submit_arrays(job_id, doubled, copies=2, expect_total=12, expect_rows=2)
    with pytest.raises(quorate.RefusedError):
        bank.submit_arrays(job_id, doubled, expect_total=24)
    with pytest.raises(quorate.InvalidInputError, match="only to a file"):
        bank.submit_arrays(job_id, doubled, round=True)


def test_late_arrays_name_the_ids_that_the_later_list_lacks(interfaces):
    desk, program = interfaces.clients[RISK_DESK], build_program("column", interfaces.cluster.banks)
    schedule = {"every": "1h", "deadline": "1s", "start_at": datetime.now(UTC)}
    desk.create_program_job("late", program, IDS, **schedule)
    with pytest.raises(quorate.JobFailedError):
        desk.get_outputs("late@1")
    desk.amend_series("late", IDS[1:])
    content = b"counterparty_id,amount\nA,1\nB,2\nC,4\n"
    options = {"carry_if_late": "true", "skip_unknown": "true"}
    answer = interfaces.send_body(BANK, "late@1/arrays", content, options)
    assert (answer["job_id"], answer.get("skipped_ids")) == ("late@2", ["A"])


def test_the_ids_of_a_mapping_are_exact_unless_only_their_unescaped_form_is_listed():
    builder = quorate.ProgramBuilder([BANK])
    builder.declare_list(10)
    amounts = builder.declare_input("amount", minimum=0, maximum=99, by_id=True)
    builder.declare_output("total", amounts.sum(axis=0), RISK_DESK)
    arrays = {"counterparty_id": ["'-7", "-2", "'-2"], "amount": [1, 2, 4]}
    outputs = builder.build_program().evaluate_outputs({BANK: arrays}, ["'-2", "-2", "-7"])
    assert outputs["total"].tolist() == [4, 2, 1]


def test_a_positional_frame_has_the_checks_of_its_other_columns():
    program = build_program("positional", [BANK])
    frame = pd.DataFrame({"amount": [1, 2, 4], "weight": 1000.0})
    assert program.evaluate_outputs({BANK: frame})["total"] == 7
    with pytest.raises(quorate.InvalidInputError, match="states a unit"):
        program.evaluate_outputs({BANK: frame.rename(columns={"weight": "multiplier"})})


def test_a_late_input_has_the_content_that_its_file_had_at_the_call(interfaces):
    desk, program = interfaces.clients[RISK_DESK], build_program("column", interfaces.cluster.banks)
    schedule = {"every": "1h", "deadline": "1s", "start_at": datetime.now(UTC)}
    desk.create_program_job("replaced", program, IDS, **schedule)
    with pytest.raises(quorate.JobFailedError):
        desk.get_outputs("replaced@1")
    # A pipe has its content once, so a second reading would find no header.
    read_end, write_end = os.pipe()
    with os.fdopen(write_end, "wb") as pipe:
        pipe.write(b"counterparty_id,amount\nA,1\n")
    with os.fdopen(read_end, "rb"):
        path = f"/dev/fd/{read_end}"
        interfaces.clients[BANK].submit_arrays("replaced@1", path, carry_if_late=True)


def test_a_json_list_is_read_with_the_columns_that_its_series_keeps(interfaces):
    desk = interfaces.clients[RISK_DESK]
    content, rows = b"counterparty_id,Parent\nA,\nB,A\n", [{"counterparty_id": "A"}]

    def amend_series(series, options):
        body = json.dumps([*rows, {"counterparty_id": "B", "group_id": options.pop("group", None)}])
        path = f"{series}/amend"
        interfaces.send_body(RISK_DESK, path, body.encode(), options, "application/json", "POST")
        return [row.group_id for row in desk.get_counterparties(f"{series}@2")]

    schedule = {"every": "1h", "start_at": datetime.now(UTC)}
    desk.create_report("grouped", content, column={"group_id": "Parent"}, **schedule)
    with pytest.raises(RefusalError, match="the series keeps"):
        amend_series("grouped", {})
    assert amend_series("grouped", {"column": "group_id="}) == [None, None]
    desk.create_report("ungrouped", content, column={"group_id": ""}, **schedule)
    assert amend_series("ungrouped", {"group": "A"}) == [None, None]
