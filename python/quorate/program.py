"""A validated program."""

import json
import os
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any, Self, TypeAlias, cast

import numpy as np

from quorate import _native
from quorate._fixed_point import Numbers, scale_values, unscale_values
from quorate._tables import (
    ArrayTable,
    Counterparties,
    DataFrame,
    File,
    convert_arrays,
    convert_counterparties,
    convert_id_frame,
    convert_other_columns,
    list_series_names,
    split_ids,
)
from quorate.errors import InvalidInputError
from quorate.records import Outputs

BankArrays: TypeAlias = Mapping[str, Numbers | Sequence[str]] | DataFrame


class Program:
    """A program that cannot overflow and is within all limits."""

    def __init__(self, program: _native.Program) -> None:
        self._program = program

    def __repr__(self) -> str:
        return f"Program(digest={self.digest!r})"

    @classmethod
    def load_file(cls, path: str | os.PathLike[str]) -> Self:
        """Reads and validates a program file."""
        return cls(_native.Program.read_file(path))

    def save_file(self, path: str | os.PathLike[str]) -> None:
        """Writes the file that `quorate job create --program` and `quorate program` read."""
        Path(path).write_text(self._program.encode_file(), "utf-8")

    @property
    def digest(self) -> str:
        """The digest by which a bank approves the program, in hexadecimal."""
        return self._program.compute_digest()

    def inspect_program(self) -> dict[str, Any]:
        """Returns the inputs, outputs and costs, as `quorate program inspect --json` does."""
        return cast("dict[str, Any]", json.loads(self._program.inspect_program()))

    def evaluate_outputs(
        self,
        inputs: Mapping[str, BankArrays | File],
        counterparties: Counterparties | None = None,
    ) -> Outputs:
        """Computes all outputs in cleartext, from the arrays of each bank that is not absent.

        A program with inputs by ID needs its list as `counterparties`.
        """
        tables = {bank: self._convert_input(bank, arrays) for bank, arrays in inputs.items()}
        table = None if counterparties is None else convert_counterparties(counterparties)
        return decode_outputs(self._program.evaluate_outputs(tables, table))

    def _convert_input(self, bank: str, arrays: BankArrays | File) -> ArrayTable:
        if isinstance(arrays, str | os.PathLike | bytes):
            return arrays
        inputs = self._program.list_inputs(bank)
        names = [name for name, *_ in inputs]
        if not any(is_by_id for *_, is_by_id in inputs):
            values = arrays if isinstance(arrays, Mapping) else convert_arrays(arrays, names)
            columns = convert_other_columns(arrays, names)
            return self._encode_arrays(bank, values), columns, list_series_names(arrays)
        if not isinstance(arrays, Mapping):
            return convert_id_frame(arrays)
        ids, id_count, values = split_ids(arrays)
        return ids, self._encode_arrays(bank, values, id_count), list_series_names(arrays)

    def _encode_arrays(
        self, bank: str, arrays: Mapping[str, Any], id_count: int = 0
    ) -> dict[str, bytes]:
        """Checks names and shapes. The native module checks the ranges."""
        inputs = self._program.list_inputs(bank)
        names = [name for name, *_ in inputs]
        if arrays.keys() != set(names):
            raise InvalidInputError(f"{bank} has the inputs {list(arrays)}, expected {names}")
        encoded = {}
        for name, shape, decimal_places, is_by_id in inputs:
            expected_shape = (id_count, *shape[1:]) if is_by_id else tuple(shape)
            values = scale_values(name, arrays[name], decimal_places)
            if values.shape != expected_shape:
                raise InvalidInputError(
                    f"{name} has the shape {values.shape}, expected {expected_shape}"
                )
            encoded[name] = values.tobytes()
        return encoded


def decode_outputs(outputs: list[tuple[str, list[int], int, bytes]]) -> Outputs:
    """Converts the name, the shape, the decimal places and the integers of each output."""
    return {
        name: unscale_values(np.frombuffer(values, np.int64).reshape(shape).copy(), decimal_places)
        for name, shape, decimal_places, values in outputs
    }
