"""Each example against a real cluster. An example compares its own result with NumPy's."""

import subprocess
import sys
from pathlib import Path

import pytest

EXAMPLES_DIRECTORY = Path(__file__).parents[1] / "examples"


@pytest.mark.parametrize(
    ("name", "options", "expected_text"),
    [
        ("limit_breaches", [], "Counterparties over their limit: ["),
        ("herfindahl_index", ["--counterparties=60"], "Herfindahl index of sector 0: 0."),
        ("capital_ratios", ["--counterparties=60"], "Largest percentages of capital: "),
        ("worst_scenarios", ["--counterparties=70"], "Most frequent worst scenario: "),
        ("expected_shortfall", ["--counterparties=30"], "Largest expected shortfall: C"),
        ("stress_scenario", [], "Worst scenario: "),
    ],
)
def test_an_example_agrees_with_numpy(cluster, name, options, expected_text):
    command = [sys.executable, EXAMPLES_DIRECTORY / f"{name}.py", cluster.directory, *options]
    process = subprocess.run(command, capture_output=True, text=True, check=False)
    assert process.returncode == 0, process.stderr
    assert process.stdout.startswith(expected_text)
    assert "[]" not in process.stdout
