"""Division, quantiles and top-k along an axis on real clusters, through every interface."""

import json
import urllib.request

import numpy as np
import pytest
from local_cluster import RISK_DESK, TIMEOUT_SECONDS, start_cluster

import quorate

AMOUNTS = np.random.default_rng(1).integers(-3, 4, (4, 5, 8)) * (10**14 + 7)


def build_program(banks):
    builder = quorate.ProgramBuilder(banks)
    amounts = builder.declare_input("amount", (5, 8), minimum=-(10**15), maximum=10**15)
    totals = amounts.sum(axis=0)
    outputs = {
        "ratio": quorate.divide(totals, amounts[0], 4, limit=3),
        "remainder": totals % np.arange(-4, 4),
        "largest": quorate.stack(quorate.find_top_k(totals, 3, axis=1, payload=amounts[1])),
        "medians": quorate.compute_quantile(totals, 0.5, axis=0),
        "quartile": quorate.compute_quantile(totals, 0.75),
    }
    for name, array in outputs.items():
        builder.declare_output(name, array, RISK_DESK)
    return builder.build_program()


def compute_expected_outputs():
    totals = AMOUNTS.sum(axis=0)
    indices = np.argsort(-totals, axis=1, kind="stable")[:, :3]
    values, payload = (np.take_along_axis(array, indices, 1) for array in (totals, AMOUNTS[1]))
    with np.errstate(divide="ignore"):
        return {
            "ratio": (totals // (10**14 + 7) * 10**4 // (AMOUNTS[0] // (10**14 + 7))).clip(
                -30_000, 30_000
            ),
            "remainder": totals % np.arange(-4, 4),
            "largest": np.stack([values, indices, payload]),
            "medians": np.median(totals, axis=0),
            "quartile": np.quantile(totals, 0.75),
        }


@pytest.mark.parametrize("options", [[], ["--dealt"]])
def test_the_outputs_equal_those_of_numpy(executable, tmp_path, options):
    with start_cluster(executable, tmp_path, 4, *options) as cluster:
        program = build_program(cluster.banks)
        program.save_file(tmp_path / "program.json")
        cluster.run_as(RISK_DESK, "job", "create", "ratios", "--program", tmp_path / "program.json")
        for path in map(cluster.get_config_path, cluster.banks):
            policy = f'programs = ["{program.digest}"]'
            path.write_text(path.read_text().replace("programs = []", policy))
        files = ["input,value\n" + "".join(f"amount,{x}\n" for x in row.flat) for row in AMOUNTS]
        (tmp_path / "amounts.csv").write_text(files[0])
        cluster.run_as("bank-01", "input", "submit", "ratios", tmp_path / "amounts.csv")
        with cluster.start_server("bank-02") as server:
            request = urllib.request.Request(
                server.url.split("#")[0].rstrip("/") + "/v1/jobs/ratios/arrays",
                files[1].encode(),
                {"Authorization": f"Bearer {server.token}", "Content-Type": "text/csv"},
                method="PUT",
            )
            with urllib.request.urlopen(request) as response:
                assert json.load(response)
        for bank, amounts in zip(cluster.banks[2:], AMOUNTS[2:], strict=True):
            with quorate.Client(cluster.get_config_path(bank), timeout=TIMEOUT_SECONDS) as client:
                client.submit_arrays("ratios", {"amount": amounts})
        with quorate.Client(cluster.get_config_path(RISK_DESK), timeout=TIMEOUT_SECONDS) as desk:
            outputs = desk.get_outputs("ratios").outputs
    outputs["ratio"] *= 10**4
    for name, expected in compute_expected_outputs().items():
        np.testing.assert_array_equal(outputs[name], expected, name)
