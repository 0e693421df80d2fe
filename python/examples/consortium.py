"""Runs a program on a cluster from `quorate cluster up DIR`, acting as every member in turn.

In a real consortium each organization runs only its own step, with its own `client.toml`.
"""

import argparse
import uuid
from collections.abc import Mapping
from pathlib import Path

import quorate
from quorate.program import BankArrays
from quorate.records import Outputs

RISK_DESK = "risk-desk"


class Consortium:
    """The members of the local cluster whose directory is the command's argument."""

    def __init__(self, description: str | None) -> None:
        parser = argparse.ArgumentParser(description=description)
        parser.add_argument("directory", type=Path, help="the directory of `quorate cluster up`")
        self._directory: Path = parser.parse_args().directory
        with self._connect_as(RISK_DESK) as client:
            self.banks = client.banks

    def run_program(self, program: quorate.Program, inputs: Mapping[str, BankArrays]) -> Outputs:
        """Creates a job, submits each bank's arrays, and returns the risk desk's outputs."""
        job_id = f"example-{uuid.uuid4()}"
        with self._connect_as(RISK_DESK) as risk_desk:
            risk_desk.create_program_job(job_id, program)
            for bank, arrays in inputs.items():
                with self._connect_as(bank) as client:
                    client.submit_arrays(job_id, arrays, approved_program=program)
            return risk_desk.get_outputs(job_id).outputs

    def _connect_as(self, member: str) -> quorate.Client:
        return quorate.Client(self._directory / member / "client.toml", timeout="5m")
