"""The labels of pandas are used or refused, and never ignored."""

import numpy as np
import pandas as pd
import pytest
from local_cluster import RISK_DESK

import quorate
from quorate import InvalidInputError

BOOK = pd.DataFrame({"counterparty_id": ["B", "A"], "name": ["Bolt", "Acme"], "exposure": [1, 2]})
GROUPS = BOOK.groupby("counterparty_id")[["exposure"]].sum()


def start_program(banks, shape):
    builder = quorate.ProgramBuilder(banks)
    exposures = builder.declare_input("exposure", shape, minimum=0, maximum=9, bank=banks[0])
    builder.declare_output("copy", exposures, RISK_DESK)
    return builder, exposures


@pytest.mark.parametrize(
    ("arrays", "shape"),
    [
        (GROUPS, 2),
        (GROUPS.reset_index(), 2),
        (pd.DataFrame({"Obligor": ["B", "A"], "exposure": [1, 2]}), 2),
        (pd.DataFrame({"cpty": [1002, 1001], "exposure": [1, 2]}), 2),
        ({"exposure": GROUPS["exposure"]}, 2),
        ({"exposure": BOOK.sort_values("name")["exposure"]}, 2),
        (pd.DataFrame({"index": [1, 0], "exposure": [1, 2]}), 2),
        ({"exposure": [GROUPS["exposure"]]}, (1, 2)),
        ({"exposure": pd.DataFrame([[1, 2]], columns=["B", "A"])}, (1, 2)),
    ],
)
def test_a_labelled_input_of_a_program_is_refused(clients, arrays, shape):
    program = start_program(clients[0].banks, shape)[0].build_program()
    job_id = f"labels-{program.digest[:8]}"
    clients[0].create_program_job(job_id, program)
    with pytest.raises(InvalidInputError, match="has labels"):
        clients[1].submit_arrays(job_id, arrays, approved_program=program)
    with pytest.raises(InvalidInputError, match="has labels"):
        program.evaluate_outputs({"bank-01": arrays})


def test_labelled_constants_and_indices_are_refused():
    builder, exposures = start_program(["a"], 2)
    labelled = GROUPS["exposure"]
    for use_labelled in (
        lambda: exposures > labelled,
        lambda: labelled * exposures,
        lambda: exposures[labelled > 1],
        lambda: exposures.take(labelled - 1, axis=0),
        lambda: quorate.stack([exposures, labelled]),
    ):
        with pytest.raises(InvalidInputError, match="has labels"):
            use_labelled()
    builder.declare_output("product", BOOK["exposure"] * exposures, RISK_DESK)
    outputs = builder.build_program().evaluate_outputs({"a": BOOK[["exposure"]]})
    assert outputs["product"].tolist() == [1, 4]


def test_a_series_of_scalar_inputs_is_aligned_by_name():
    program = start_program(["a"], ())[0].build_program()
    assert program.evaluate_outputs({"a": GROUPS.sum()})["copy"] == 3


def test_every_form_of_a_list_creates_the_same_job(clients):
    indexed = BOOK.set_index("counterparty_id")
    for table in (["B", "A"], BOOK["counterparty_id"], pd.Series(["B", "A"]), indexed.index):
        clients[0].create_report("labels-ids", table)
    names = {"B": "Bolt", "A": "Acme"}
    for table in (names, pd.Series(names), BOOK, indexed, indexed["name"]):
        clients[0].create_report("labels-names", table)
    for table in (BOOK["name"], pd.Series({7: "Bolt"}), indexed["exposure"], {"A", "B"}):
        with pytest.raises(InvalidInputError, match=r"ambiguous|no order"):
            clients[0].create_report("labels-refused", table)


def test_exposures_are_aligned_by_their_labels(clients):
    desk, *banks = clients
    desk.create_report("labels-exposures", [1, 0], currency="EUR")
    book = pd.DataFrame({"counterparty_id": [0, 1], "ccy": "EUR", "exposure": [0.1 + 0.2, 5]})
    for table, cause in [
        (book["exposure"], "ambiguous"),
        (book.assign(ccy="USD"), "expected EUR"),
        (book.assign(as_of=pd.to_datetime(["2027-01-05", "2027-01-06"])), "differs from"),
    ]:
        with pytest.raises(InvalidInputError, match=cause):
            banks[0].submit_exposures("labels-exposures", table)
    tables = [
        book.groupby("counterparty_id")["exposure"].sum(),
        book.groupby(["ccy", "counterparty_id"])["exposure"].sum(),
        book.set_index("counterparty_id"),
        np.array([5, 0.3]),
    ]
    for bank, table in zip(banks, tables, strict=True):
        bank.submit_exposures("labels-exposures", table)
    rows = desk.get_report("labels-exposures").rows
    assert [(row[1], str(row[3])) for row in rows] == [("1", "20.00"), ("0", "1.20")]


FAMILY = pd.DataFrame({"counterparty_id": ["P", "S"], "group_id": "P", "name": ["Parent", "Sub"]})


@pytest.mark.parametrize(
    ("levels", "column"),
    [
        (["group_id"], "counterparty_id"),
        (["name"], "counterparty_id"),
        (["group_id", "name"], "counterparty_id"),
        (["counterparty_id"], "group_id"),
        (["counterparty_id", "name"], "group_id"),
    ],
)
def test_a_list_series_keeps_its_named_index(clients, levels, column):
    desk, job_id = clients[0], "-".join(["labels", *levels, column])
    desk.create_report(job_id, FAMILY.set_index(levels)[column])
    desk.create_report(f"{job_id}-frame", FAMILY[[*levels, column]])
    assert desk.get_counterparties(job_id) == desk.get_counterparties(f"{job_id}-frame")


@pytest.mark.parametrize(
    ("table", "cause"),
    [
        (pd.Series(["A", "B"], index=pd.Index(["G", "H"], name="group_id")), "ambiguous"),
        (pd.Series(["A", "B"], index=pd.Index(["Acme", "Bolt"], name="name")), "ambiguous"),
        (FAMILY.groupby("counterparty_id").agg({"group_id": ["first"]}), "levels of headings"),
        (FAMILY.set_index("group_id").assign(group_id="Q"), "group_id"),
    ],
)
def test_a_list_whose_labels_would_be_misread_is_refused(clients, table, cause):
    with pytest.raises(InvalidInputError, match=cause):
        clients[0].create_report("labels-misread", table)


def test_an_index_of_exposures_is_not_shadowed(clients):
    desk, *banks = clients
    desk.create_report("labels-shadowed", [1, 2])
    book = pd.DataFrame({"counterparty_id": [1, 2, 1], "exposure": [2, 1, 2], "limit": 9})
    for table in (
        book.groupby("counterparty_id").agg({"counterparty_id": "count", "exposure": "sum"}),
        book.set_index(["counterparty_id", "exposure"])["limit"],
    ):
        with pytest.raises(InvalidInputError, match=r"counterparty_id twice|exposure, found 2"):
            banks[0].submit_exposures("labels-shadowed", table)
    tables = [
        book.set_index("exposure")["counterparty_id"],
        book.set_index(["exposure", "limit"])["counterparty_id"],
        book.set_index("counterparty_id", drop=False),
        book.set_index("counterparty_id", drop=False).astype({"counterparty_id": str}),
    ]
    for bank, table in zip(banks, tables, strict=True):
        bank.submit_exposures("labels-shadowed", table)
    rows = desk.get_report("labels-shadowed").rows
    assert [(row[1], str(row[3])) for row in rows] == [("1", "16.00"), ("2", "4.00")]


class LazyTable:
    """Names its columns but has no subscript, like a LazyFrame of Polars."""

    columns = ("counterparty_id", "exposure")


class Relation(LazyTable):
    """Each column is another relation, as in DuckDB."""

    def __getitem__(self, name):
        return self


@pytest.mark.parametrize("table", [LazyTable(), Relation()])
def test_a_table_without_column_values_is_refused_with_its_conversion(clients, table):
    program = start_program(["a"], 2)[0].build_program()
    for use_table in (
        lambda: clients[0].create_report("labels-lazy", table),
        lambda: clients[1].submit_exposures("labels-lazy", table),
        lambda: program.evaluate_outputs({"a": table}),
        lambda: program.evaluate_outputs({"a": {"exposure": table}}),
    ):
        with pytest.raises(InvalidInputError, match="to_pandas"):
            use_table()


def test_the_arrays_of_a_program_must_be_a_mapping_or_a_data_frame():
    with pytest.raises(InvalidInputError, match="expected a mapping"):
        start_program(["a"], 2)[0].build_program().evaluate_outputs({"a": [1, 2]})


def test_an_index_of_groups_does_not_stand_for_the_ids(clients):
    desk, bank, *_ = clients
    desk.create_report("labels-group-index", ["P", "S"])
    by_group = FAMILY.assign(exposure=1).groupby("group_id")
    with pytest.raises(InvalidInputError, match="is named 'group_id'"):
        desk.create_report("labels-group-names", by_group["name"].first())
    totals = by_group["exposure"].sum()
    with pytest.raises(InvalidInputError, match="is named 'group_id'"):
        bank.submit_exposures("labels-group-index", totals)
    bank.submit_exposures("labels-group-index", totals.rename_axis("counterparty_id"))
