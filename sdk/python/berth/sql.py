"""An actor's SQLite database. SQLite itself runs in `berth host`, and its pages are part of the actor's state."""

import dataclasses
import math
import struct
from collections.abc import Sequence
from typing import Any, TypeVar

from . import _json
from ._codec import codec_for, explained
from ._link import Frame, Scope
from .errors import EncodingError

T = TypeVar("T")

Value = int | float | str | bytes | None

_INTEGER, _FLOAT = struct.Struct(">cq"), struct.Struct(">cd")


class Rows(list[tuple[Any, ...]]):
    """The rows of the last statement.

    Attributes:
        columns: Their names.
        changes: How many rows were inserted, updated or deleted, other than by triggers and foreign keys.
        last_row_id: That of the database's latest insert.
    """

    columns: list[str]
    changes: int
    last_row_id: int

    def dicts(self) -> list[dict[str, Any]]:
        if len(set(self.columns)) < len(self.columns):
            raise EncodingError("two columns have one name: give one another with AS")
        return [dict(zip(self.columns, row, strict=True)) for row in self]

    def of(self, cls: type[T]) -> list[T]:
        """Returns each row as a dataclass or a model, whose fields take the columns of their names."""
        if not dataclasses.is_dataclass(cls):
            return [cls(**row) for row in self.dicts()]
        fields = codec_for(cls).codecs  # type: ignore[attr-defined]
        if unknown := set(self.columns) - fields.keys():
            raise EncodingError(f"{cls.__name__} has no field for the column {min(unknown)}")
        return [cls(**{name: _fit(fields[name], value, name) for name, value in row.items()}) for row in self.dicts()]


class SQL:
    """Runs statements as part of the handler: they are saved with its other writes, or not at all. See docs/sql.md."""

    def __init__(self, scope: Scope) -> None:
        self._scope = scope

    def execute(self, statements: str, parameters: Sequence[Value] = ()) -> Rows:
        """Runs one or more statements. If it raises SQLError it has changed nothing, and the handler may go on."""
        self._scope.must_not_block("sql.aexecute")
        return _rows(self._scope.ask("sql", *_parts(statements, parameters)))

    async def aexecute(self, statements: str, parameters: Sequence[Value] = ()) -> Rows:
        return _rows(await self._scope.aask("sql", *_parts(statements, parameters)))

    def export(self) -> bytes:
        """Returns the database as a file that any SQLite opens."""
        self._scope.must_not_block("sql.aexport")
        return self._scope.ask("export").parts[0]

    async def aexport(self) -> bytes:
        return (await self._scope.aask("export")).parts[0]


def _parts(statements: str, parameters: Sequence[Value]) -> list[bytes]:
    if not isinstance(parameters, (list, tuple)):
        raise TypeError("the parameters must be a list or a tuple")
    return [_json.to_utf8(statements), *map(_encode, parameters)]


def _encode(value: Value) -> bytes:
    match value:
        case None:
            return b""
        case int() if -(2**63) <= value < 2**63:
            return _INTEGER.pack(b"i", value)
        case float() if not math.isnan(value):
            return _FLOAT.pack(b"f", value)
        case str():
            return b"t" + _json.to_utf8(value)
        case bytes():
            return b"b" + value
    raise EncodingError(
        f"SQLite cannot keep this {type(value).__name__}: it takes text, bytes, 64-bit integers, and floats but NaN"
    )


def _decode(part: bytes) -> Any:
    match part[:1]:
        case b"i":
            return _INTEGER.unpack(part)[1]
        case b"f":
            return _FLOAT.unpack(part)[1]
        case b"t":
            return _json.from_utf8(part[1:])
    return part[1:] if part else None


def _rows(answer: Frame) -> Rows:
    columns = answer.value["columns"] or []
    rows = Rows(zip(*[map(_decode, answer.parts)] * len(columns), strict=True))
    rows.columns, rows.changes, rows.last_row_id = columns, answer.value["changes"], answer.value["last_row_id"]
    return rows


def _fit(codec: Any, value: Any, column: str) -> Any:
    """Reads a column as its field's JSON would be read, but for what SQLite has and JSON lacks, and the reverse."""
    if type(value) is bytes:
        value = codec_for(bytes).encode(value)
    try:
        return explained(codec.decode, value, f"the column {column}")
    except EncodingError:
        if type(value) is not int or value not in (0, 1):
            raise
    return explained(codec.decode, bool(value), f"the column {column}")
