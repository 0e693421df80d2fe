"""Declares the inputs and the outputs of a program."""

import operator
import os
from collections.abc import Iterable
from pathlib import Path

from quorate import _native
from quorate._fixed_point import MAX_DECIMAL_PLACES, Number, Numbers, scale_values
from quorate.array import Array, Operand, Shape, convert_operand, convert_shape, encode_record
from quorate.errors import ProgramError
from quorate.program import Program


class ProgramBuilder:
    """Records operations on secret arrays. An invalid one raises `ProgramError` at once."""

    def __init__(self, banks: Iterable[str]) -> None:
        """Starts a program for a cluster with these banks, in the order of its roster."""
        self._builder = _native.Builder(list(banks))

    def declare_list(self, max_row_count: int) -> Array:
        """Makes this a program over a counterparty list, and returns the list's public length.

        It must be the first call. The program and its digest hold for any list of up to
        `max_row_count` rows, so a series of it can be amended.
        """
        return self._push_list_operation("declaration", {"max_row_count": max_row_count})

    def read_list_column(
        self, name: str, *, minimum: Number, maximum: Number, decimal_places: int = 0
    ) -> Array:
        """Returns the public numbers in the column `name` of the list."""
        fields = {
            "name": name,
            "minimum": scale_values("minimum", minimum, decimal_places).item(),
            "maximum": scale_values("maximum", maximum, decimal_places).item(),
            "decimal_place_count": decimal_places,
        }
        return self._push_list_operation("column", fields, decimal_places)

    def declare_input(
        self,
        name: str,
        shape: Shape = (),
        *,
        minimum: Number,
        maximum: Number,
        decimal_places: int = 0,
        bank: str | None = None,
        default: Number | None = None,
        by_id: bool = False,
    ) -> Array:
        """Returns a secret input.

        Args:
            name: Lower-case letters, digits and underscores.
            shape: The shape of what one bank supplies.
            minimum: The smallest value that a bank can submit.
            maximum: The largest value that a bank can submit.
            decimal_places: The precision of the values.
            bank: The only supplier. By default every bank supplies the input, and the returned
                array has an additional first axis over the banks.
            default: The value of every element of an absent bank. Without it the job then fails.
            by_id: Whether a bank supplies `shape` for each counterparty of `declare_list`, so that
                an axis over the list precedes it. A counterparty that it omits is zero.
        """
        decimal_places = operator.index(decimal_places)
        if not 0 <= decimal_places <= MAX_DECIMAL_PLACES:
            raise ProgramError(
                f"decimal_places is {decimal_places}, expected 0 to {MAX_DECIMAL_PLACES}"
            )
        fields: dict[str, object] = {
            "name": name,
            "bank": bank,
            "shape": convert_shape(shape),
            "notation": {"decimal": decimal_places},
        }
        for key, value in (("minimum", minimum), ("maximum", maximum), ("default", default)):
            fields[key] = None if value is None else scale_values(key, value, decimal_places).item()
        if by_id:
            return self._push_list_operation("input", fields, decimal_places)
        index = self._builder.push_operation(encode_record({"input": fields}))
        return Array(self._builder, index, decimal_places)

    def declare_output(self, name: str, array: Operand, recipients: str | Iterable[str]) -> None:
        """Discloses `array` to one or several members of the roster."""
        array = convert_operand(self._builder, array)
        output = {
            "name": name,
            "array": array,
            "recipients": [recipients] if isinstance(recipients, str) else list(recipients),
            "notation": {"decimal": array.decimal_places},
        }
        self._builder.push_output(encode_record(output))

    def create_constant(self, values: Numbers) -> Array:
        """Returns a public array. Use it to store a large operand once for several operations."""
        return convert_operand(self._builder, values)

    def read_presence(self) -> Array:
        """Returns one element per bank: 1 if the job includes its input, 0 if it is absent."""
        return Array(self._builder, self._builder.push_operation(encode_record("presence")))

    def apply_bristol_circuit(self, path: str | os.PathLike[str], *operands: Array) -> list[Array]:
        """Applies a Bristol Fashion circuit to a batch, and returns one array per output.

        The last axis of each array holds its bits, and the other axes are the batch.
        """
        indices = [convert_operand(self._builder, operand)._index for operand in operands]
        outputs = self._builder.apply_bristol_circuit(Path(path).read_text("utf-8"), indices)
        return [Array(self._builder, index) for index in outputs]

    def build_program(self) -> Program:
        """Checks the program as a whole against the limits, and compiles it."""
        return Program(self._builder.build_program())

    def _push_list_operation(self, name: str, fields: object, decimal_places: int = 0) -> Array:
        index = self._builder.push_operation(encode_record({"list": {name: fields}}))
        return Array(self._builder, index, decimal_places)
