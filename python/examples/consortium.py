"""Runs a program on a cluster from `quorate cluster up DIR`, acting as every member in turn.

In a real consortium each organization runs only its own step, with its own `client.toml`.
"""

import argparse
import sys
import time
import uuid
from collections.abc import Mapping
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import quorate
from quorate.program import BankArrays
from quorate.records import Outputs

RISK_DESK = "risk-desk"


class Consortium:
    """The members of the local cluster whose directory is the command's argument."""

    def __init__(self, description: str | None, counterparty_count: int | None = None) -> None:
        parser = argparse.ArgumentParser(description=description)
        parser.add_argument("directory", type=Path, help="the directory of `quorate cluster up`")
        if counterparty_count is not None:
            parser.add_argument("--counterparties", type=int, default=counterparty_count)
        arguments = parser.parse_args()
        self._directory: Path = arguments.directory
        self.counterparty_count: int = getattr(arguments, "counterparties", 0)
        self.ids = [f"C{index:06}" for index in range(self.counterparty_count)]
        with self._connect_as(RISK_DESK) as client:
            self.banks = client.banks

    def run_program(self, program: quorate.Program, inputs: Mapping[str, BankArrays]) -> Outputs:
        """Creates a job, submits each bank's arrays, and returns the risk desk's outputs."""
        return self.run_job(program, inputs).outputs

    def run_job(
        self,
        program: quorate.Program,
        inputs: Mapping[str, BankArrays],
        counterparties: list[str] | bytes | None = None,
    ) -> quorate.ProgramResult:
        """Like `run_program`, with the IDs or the file of a list, and the whole result."""
        job_id = f"example-{uuid.uuid4()}"

        def submit_input(bank: str) -> None:
            with self._connect_as(bank) as client:
                client.submit_arrays(job_id, inputs[bank], approved_program=program)

        with self._connect_as(RISK_DESK) as risk_desk, ThreadPoolExecutor(len(inputs)) as executor:
            risk_desk.create_program_job(job_id, program, counterparties)
            start_time = time.monotonic()
            list(executor.map(submit_input, inputs))
            result = risk_desk.get_outputs(job_id)
            print(
                f"Submitted and computed in {time.monotonic() - start_time:.1f} s", file=sys.stderr
            )
            return result

    def _connect_as(self, member: str) -> quorate.Client:
        return quorate.Client(self._directory / member / "client.toml", timeout="30m")
