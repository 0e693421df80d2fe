"""The builder against NumPy, through the cleartext evaluator."""

import json
from decimal import Decimal

import numpy as np
import pytest

import quorate
from quorate import InvalidInputError, ProgramError

BANKS = ["bank-01", "bank-02", "bank-03"]
VALUES = np.random.default_rng(1).integers(-20, 21, (3, 4, 5))
PUBLIC_MATRIX = np.arange(20).reshape(5, 4) - 7

# Each expression takes the array, and `numpy` or `quorate`.
EXPRESSIONS = [
    lambda x, _: (x + 1) * (2 - x[0]) - 3 * x,
    lambda x, _: -(x**5) + x**2 + abs(x),
    lambda x, _: x // 7 * 100 + x % 4,
    lambda x, _: x // (2 * x[0] + 1) * 100 + x % (2 * x[1] + 1),
    lambda x, _: x // -3 * 100 + x % (2 * PUBLIC_MATRIX.T + 1),
    lambda x, _: 50 // (2 * x + 1) * 100 + 50 % (2 * x + 1),
    lambda x, module: module.take_along_axis(x, x[:, :2] % 4, axis=1),
    lambda x, _: x @ PUBLIC_MATRIX,
    lambda x, _: PUBLIC_MATRIX @ x[1] + np.int64(2) * x[0, 0],
    lambda x, _: x[0, 0] @ x[1].T,
    lambda x, _: ((x < 3) & (x[0] >= -3)) | ~(x != x[2]),
    lambda x, _: np.arange(5) <= x,
    lambda x, module: module.stack([x == 2, x <= 2, x > 2], axis=-1),
    lambda x, module: module.where(x > 0, x, PUBLIC_MATRIX.T),
    lambda x, module: module.minimum(x, 4) + module.maximum(0, x[:, :1]) + x.clip(-2, 9),
    lambda x, module: module.concatenate([x[0], PUBLIC_MATRIX.T], axis=-1),
    lambda x, module: module.broadcast_to(x[0, 0], (2, 5)),
    lambda x, _: x.sum() + x.max(axis=-1, keepdims=True) + x.min(axis=(0, 1)),
    lambda x, _: x.transpose((1, -1, 0)).reshape(-1, 6),
    lambda x, _: x.transpose(1, 0, 2) + x[0].transpose(1, 0).transpose()[:, None],
    lambda x, module: module.sort(x) + module.sort(x, axis=0) + module.sort(x[0, 0]),
    lambda x, module: module.argsort(x * 20 + np.arange(20).reshape(4, 5), axis=1),
    lambda x, module: module.sqrt(x * x + abs(x)),
    lambda x, _: x[-1, 1:100:2, ::-2],
    lambda x, _: x[None, ..., None, -2],
    lambda x, _: x[:, [3, 0, -1]],
    lambda x, _: x[..., np.arange(5) % 2 == 0],
    lambda x, _: x.take([[0, 1], [4, 4]], axis=2),
    lambda x, _: sum(x) * len(x),
]


def evaluate_expression(expression, values, **options):
    """Applies `expression` to an input that has one row of `values` per bank."""
    builder = quorate.ProgramBuilder(BANKS)
    array = builder.declare_input("x", np.shape(values[0]), minimum=-20, maximum=20, **options)
    builder.declare_output("y", expression(array), "risk-desk")
    inputs = {bank: {"x": row} for bank, row in zip(BANKS, values, strict=True)}
    return builder.build_program().evaluate_outputs(inputs)["y"]


@pytest.mark.parametrize("expression", EXPRESSIONS)
def test_an_expression_agrees_with_numpy(expression):
    actual = evaluate_expression(lambda array: expression(array, quorate), VALUES)
    np.testing.assert_array_equal(actual, expression(VALUES, np).astype(np.int64), strict=True)


@pytest.mark.parametrize(
    ("expression", "expected"),
    [
        (lambda x: x + 1, ["1.07", "-0.50", "20.99"]),
        (lambda x: x * 0.125, ["0.00875", "-0.18750", "2.49875"]),
        (lambda x: (x * x).rescale(1), ["0.0", "2.2", "399.6"]),
        (lambda x: x // 2, ["0", "-1", "9"]),
        (lambda x: x % 2, ["0.07", "0.50", "1.99"]),
        (lambda x: x % 0.004, ["0.002", "0.000", "0.002"]),
        (lambda x: x // [2, 0, -3], ["0", "0", "-7"]),
        (lambda x: x / 3, ["0.023333", "-0.500000", "6.663333"]),
        (lambda x: 1 / x, ["14.285714", "-0.666667", "0.050025"]),
        (lambda x: quorate.divide(x, x + 1.5, 3, limit=0.9), ["0.044", "0.000", "0.900"]),
        (lambda x: quorate.compute_quantile(x, [0.25, 1]), ["-0.7150", "19.9900"]),
        (lambda x: quorate.find_top_k(x, 2, payload=[0.1, 0.2, 0.3])[2], ["0.3", "0.1"]),
        (lambda x: quorate.sqrt(abs(x)), ["0.26", "1.22", "4.47"]),
        (lambda x: quorate.sqrt(abs(x), 0), ["0", "1", "4"]),
        (lambda x: x > Decimal("0.069"), ["1", "0", "1"]),
        (lambda x: quorate.where(x < 1, 3, x), ["3.00", "3.00", "19.99"]),
        (lambda x: quorate.find_top_k(x, 2)[0], ["19.99", "0.07"]),
        (lambda x: quorate.find_top_k(x, 2)[1], ["2", "0"]),
        (lambda x: quorate.mark_top_k(x, 2), ["1", "0", "1"]),
    ],
)
def test_fixed_point_arithmetic_is_exact(expression, expected):
    actual = evaluate_expression(expression, [0.07, Decimal("-1.5"), 19.99], decimal_places=2)
    assert [str(value) for value in actual.tolist()] == expected


@pytest.mark.parametrize(
    ("value", "cause"),
    [
        (0.1 + 0.2, "more than 2 decimal places"),
        (Decimal("0.001"), "more than 2 decimal places"),
        (float("nan"), "missing or not finite"),
        (None, "not a finite number"),
        (np.ma.masked, "is masked"),
        ("1", "not a finite number"),
        (1e14, "over 15 digits"),
        (20.01, "outside the range"),
        (np.uint64(2**64 - 1), "out of range"),
        (2**62, "out of range"),
        (2**64, "out of range"),
    ],
)
def test_an_input_is_never_rounded_or_wrapped(value, cause):
    with pytest.raises(InvalidInputError, match=cause):
        evaluate_expression(lambda x: x, [0, value, 0], decimal_places=2)


@pytest.mark.parametrize(
    ("expression", "error", "cause"),
    [
        (lambda x: x**16, ProgramError, "multiply.*could overflow"),
        (lambda x: x + np.zeros(3, int), ProgramError, "do not broadcast"),
        (lambda x: x.reshape(7, -1), ProgramError, "differ in size"),
        (lambda x: x // 0, ProgramError, "divisor"),
        (lambda x: x**12 / x, ProgramError, "give the division a limit"),
        (lambda x: quorate.compute_quantile(x, 1.5), ProgramError, "from 0 to 1"),
        (lambda x: quorate.compute_quantile(x, 1, method="mean"), ProgramError, "method is"),
        (lambda x: quorate.find_top_k(x, 2, payload=np.arange(6)), ProgramError, "expected 5"),
        (lambda x: ~x, ProgramError, "expected a condition"),
        (lambda x: (x > 0) & x, ProgramError, "expected a condition"),
        (lambda x: x + quorate.ProgramBuilder(BANKS).read_presence(), ProgramError, "another"),
        (lambda x: x * (1 / 3), InvalidInputError, "over 15 digits"),
        (lambda x: x if x > 0 else 0, TypeError, "no truth value"),
        (lambda x: x[x > 0], TypeError, "cannot be secret"),
        (lambda x: x[0, :, [1, 2]], IndexError, "cannot be combined"),
        (lambda x: x[np.ones((3, 4), bool)], IndexError, "one axis"),
        (lambda x: x[3], IndexError, "out of bounds"),
        (np.mean, TypeError, "cannot read a secret"),
    ],
)
def test_an_invalid_operation_names_its_cause(expression, error, cause):
    with pytest.raises(error, match=cause):
        evaluate_expression(expression, VALUES)


@pytest.mark.parametrize("method", ["linear", "lower", "higher", "inverted_cdf"])
@pytest.mark.parametrize(("quantile", "axis"), [(0.5, None), ([0, 0.125, 0.75, 1], 1), (0.25, -1)])
def test_a_quantile_agrees_with_numpy(method, quantile, axis):
    actual = evaluate_expression(
        lambda array: quorate.compute_quantile(array, quantile, axis, method=method), VALUES
    )
    expected = np.quantile(VALUES, quantile, axis, method=method)
    np.testing.assert_array_equal(actual.astype(float), expected.astype(float), strict=True)


def test_a_top_k_along_an_axis_carries_a_broadcast_payload():
    indices = np.argsort(-VALUES, axis=1, kind="stable")[:, :2]
    values, payload = (np.take_along_axis(x, indices, 1) for x in (VALUES, PUBLIC_MATRIX.T[None]))
    actual = evaluate_expression(
        lambda x: quorate.stack(quorate.find_top_k(x, 2, axis=1, payload=PUBLIC_MATRIX.T)), VALUES
    )
    np.testing.assert_array_equal(actual, [values, indices, payload])


def test_a_scalar_division_and_the_top_k_of_a_vector_keep_the_operations_of_release_0_3(tmp_path):
    builder = quorate.ProgramBuilder(BANKS)
    array = builder.declare_input("x", minimum=0, maximum=20, decimal_places=1)
    builder.declare_output("y", quorate.find_top_k(array % 7 // 2, 2)[0], "risk-desk")
    builder.build_program().save_file(tmp_path / "program.json")
    assert json.loads((tmp_path / "program.json").read_text())["program"]["operations"][1:] == [
        {"remainder": {"operand": 0, "divisor": 70}},
        {"divide": {"operand": 1, "divisor": 20}},
        {"top_k_values": {"operand": 2, "count": 2}},
        {"top_k_indices": {"operand": 2, "count": 2}},
    ]


def test_inputs_need_the_declared_names_and_shapes():
    builder = quorate.ProgramBuilder(BANKS)
    array = builder.declare_input("x", (2, 3), minimum=0, maximum=9, default=1)
    builder.declare_output("y", array.sum() * 10 + builder.read_presence().sum(), "risk-desk")
    program = builder.build_program()
    assert program.evaluate_outputs({"bank-02": {"x": np.zeros((2, 3))}})["y"] == 121
    for inputs, cause in [
        ({"bank-01": {"x": np.zeros((3, 2))}}, r"shape \(3, 2\), expected \(2, 3\)"),
        ({"bank-01": {"z": 0}}, r"expected \['x'\]"),
        ({"bank-09": {}}, "bank-09"),
    ]:
        with pytest.raises(InvalidInputError, match=cause):
            program.evaluate_outputs(inputs)


def test_a_bristol_circuit_applies_to_a_batch(tmp_path):
    path = tmp_path / "half_adder.txt"
    path.write_text("2 4\n2 1 1\n1 2\n\n2 1 0 1 2 XOR\n2 1 0 1 3 AND\n")
    builder = quorate.ProgramBuilder(BANKS)
    bits = builder.declare_input("bit", (2, 1), minimum=0, maximum=1, default=0)
    (total,) = builder.apply_bristol_circuit(path, bits[0], bits[1])
    builder.declare_output("total", total, "risk-desk")
    inputs = {"bank-01": {"bit": [[1], [1]]}, "bank-02": {"bit": [[0], [1]]}}
    assert builder.build_program().evaluate_outputs(inputs)["total"].tolist() == [[1, 0], [0, 1]]


def test_a_saved_program_stays_vectorized_and_is_the_command_lines(cluster, tmp_path):
    builder = quorate.ProgramBuilder(cluster.banks)
    array = builder.declare_input("x", 1_000_000, minimum=0, maximum=1000).sum(axis=0)
    builder.declare_output("y", (array[1:] * array[:-1] > 500).sum(), "risk-desk")
    program, path = builder.build_program(), tmp_path / "program.json"
    program.save_file(path)
    assert path.stat().st_size < 2000
    assert quorate.Program.load_file(path).digest == program.digest
    summary = json.loads(cluster.run_command("program", "inspect", path, "--json"))
    assert summary == program.inspect_program()
    assert summary["digest"] == program.digest
    path.write_text("{}")
    with pytest.raises(ProgramError, match="format"):
        quorate.Program.load_file(path)


def test_a_remainder_has_the_bounds_of_its_divisor():
    values = quorate.ProgramBuilder(["a"]).declare_input("x", minimum=-1000, maximum=1000)
    assert (values % 2).bounds == (0, 1)
    assert quorate.where(values % 2, 5, 7).bounds == (5, 7)
