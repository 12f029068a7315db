"""Turns values into JSON and back, by their type hints. A value comes back as it was, or is refused.

JSON has no tuples, dates or bytes, so only a declared type can bring those back. Where the type is `Any`, only plain
JSON is taken. This is not left to pydantic, which a host need not have, and which turns NaN into null and a date in
an `Any` into a string with no error. A pydantic model is encoded by pydantic, and then read back and compared.
"""

import base64
import dataclasses
import enum
import functools
import inspect
import math
import types
import typing
from collections import abc
from collections.abc import Callable, Iterable
from datetime import date, datetime, time, timedelta
from decimal import Decimal
from typing import Any, Literal
from uuid import UUID

from . import _json
from .errors import EncodingError

DEFERRED = "__berth_deferred__"
"""The attribute in which a typed state keeps the fields that have yet to be decoded."""

_ABSENT = object()


class Unfit(Exception):
    """Gathers the path to a value that does not fit, on its way out."""

    def __init__(self, why: str) -> None:
        self.why, self.path = why, ""

    def inside(self, step: str) -> "Unfit":
        self.path = step + self.path
        return self


class Codec:
    """One type's way to a tree of plain JSON values, and back. Both raise Unfit."""

    as_is: frozenset[type] = frozenset()
    """Values of these classes are their own JSON. To check that costs a third of a call of `encode` or `decode`."""

    def encode(self, value: Any) -> Any:
        raise NotImplementedError

    def decode(self, tree: Any) -> Any:
        raise NotImplementedError

    def dumps(self, value: Any, name: str) -> str:
        return _json.dumps(explained(self.encode, value, name))

    def loads(self, text: str, name: str) -> Any:
        return explained(self.decode, _json.loads(text), name)


def explained(convert: Callable[[Any], Any], value: Any, name: str) -> Any:
    try:
        return convert(value)
    except Unfit as unfit:
        raise EncodingError(f"{name}{unfit.path} {unfit.why}") from None
    except RecursionError:
        raise EncodingError(f"{name} holds itself, or is nested too deeply") from None


def pack(value: Any, of: Any, name: str) -> bytes:
    """Encodes a whole body or stored value. If its type is `bytes`, it is those bytes, and not JSON."""
    if of is not bytes:
        return _json.to_utf8(codec_for(of).dumps(value, name))
    if type(value) is not bytes:
        raise EncodingError(f"{name} {_wrong(value, 'bytes').why}")
    return value


def unpack(data: bytes, of: Any, name: str) -> Any:
    """The reverse of `pack`. No bytes at all are None."""
    return data if of is bytes else codec_for(of).loads(_json.from_utf8(data) or "null", name)


def pack_message(value: Any, of: Any, name: str) -> bytes:
    """Is `pack` for what is sent, and not saved. Its reader chooses a type, so it may take its own from the value."""
    if of is Any and (type(value) is bytes or is_record(type(value))):
        of = type(value)
    return pack(value, of, name)


def is_record(cls: Any) -> bool:
    return isinstance(cls, type) and (dataclasses.is_dataclass(cls) or is_model(cls))


def is_model(cls: Any) -> bool:
    return hasattr(cls, "model_validate_json") and hasattr(cls, "model_fields")


def same(a: Any, b: Any) -> bool:
    """Is `==`, but also tells a subclass from its base, True from 1, and a time zone from its present offset."""
    if type(a) is not type(b):
        return type(a) is int and type(b) is float and a == b  # as type checkers do, a float field takes an int
    if isinstance(a, (list, tuple)):
        return len(a) == len(b) and all(map(same, a, b))
    if isinstance(a, dict):
        return a.keys() == b.keys() and all(same(value, b[key]) for key, value in a.items())
    if isinstance(a, (datetime, time)):
        return bool(a == b and _has_fixed_offset(a) == _has_fixed_offset(b))
    if is_model(type(a)):
        return same(dict(a), dict(b)) and same(a.__pydantic_private__, b.__pydantic_private__)
    if dataclasses.is_dataclass(a):
        return all(same(getattr(a, field.name), getattr(b, field.name)) for field in dataclasses.fields(a))
    return bool(a == b)


def _has_fixed_offset(value: datetime | time) -> bool:
    return value.tzinfo is None or value.tzinfo.utcoffset(None) is not None


def _wrong(value: Any, wanted: str) -> Unfit:
    return Unfit(f"is of the type {type(value).__name__}, where {wanted} is declared")


def _each(convert: Callable[[Any], Any], items: Iterable[Any]) -> list[Any]:
    converted: list[Any] = []
    try:
        for item in items:
            converted.append(convert(item))
    except Unfit as unfit:
        raise unfit.inside(f"[{len(converted)}]") from None
    return converted


class _Plain(Codec):
    as_is = frozenset({str, int, bool, types.NoneType})

    def encode(self, value: Any) -> Any:
        if (cls := type(value)) in self.as_is:
            return value
        if cls is float:
            return _FLOAT.encode(value)
        if cls is list:
            return _each(self.encode, value)
        if cls is dict:
            return _PLAIN_DICT.encode(value)
        raise Unfit(f"is of the type {cls.__name__}, which is not plain JSON: declare its type")

    def decode(self, tree: Any) -> Any:
        return tree


class _Exact(Codec):
    def __init__(self, cls: type) -> None:
        self._cls, self.as_is = cls, frozenset({cls})

    def encode(self, value: Any) -> Any:
        if type(value) is not self._cls:
            raise _wrong(value, self._cls.__name__)
        return value

    def decode(self, tree: Any) -> Any:
        if self._cls is int and type(tree) is float and tree.is_integer() and abs(tree) < 2**53:
            return int(tree)
        return self.encode(tree)


class _Float(Codec):
    def encode(self, value: Any) -> Any:
        if type(value) is float and not math.isfinite(value):
            raise Unfit("is NaN or infinite, which JSON cannot hold")
        if type(value) is int and abs(value) > 2**53:
            raise Unfit("is an integer over 2**53, which a float would round")
        if type(value) not in (float, int):
            raise _wrong(value, "float")
        return value

    def decode(self, tree: Any) -> Any:
        if type(tree) not in (float, int):
            raise _wrong(tree, "float")
        try:
            return float(tree)
        except OverflowError:
            raise Unfit("is too large for a float") from None


class _Spelled(Codec):
    """A type that JSON holds as a string or a number."""

    def __init__(self, cls: type, write: Callable[[Any], Any], read: Callable[[Any], Any], *forms: type) -> None:
        self._cls, self._write, self._read, self._forms = cls, write, read, forms or (str,)

    def encode(self, value: Any) -> Any:
        if type(value) is not self._cls:
            raise _wrong(value, self._cls.__name__)
        if isinstance(value, (datetime, time)) and not _has_fixed_offset(value):
            raise Unfit("would keep its offset, and lose its time zone: convert it to UTC, and keep the zone's name")
        if isinstance(value, timedelta) and self._read(self._write(value)) != value:
            raise Unfit("is too long a time to keep its microseconds")
        return self._write(value)

    def decode(self, tree: Any) -> Any:
        try:
            if type(tree) in self._forms:
                return self._read(tree)
        except (ValueError, ArithmeticError):
            pass
        raise Unfit(f"does not spell a {self._cls.__name__}, as a JSON {self._forms[0].__name__}")


class _Enum(Codec):
    def __init__(self, cls: type[enum.Enum]) -> None:
        self._cls = cls

    def encode(self, value: Any) -> Any:
        if type(value) is not self._cls:
            raise _wrong(value, self._cls.__name__)
        return _PLAIN.encode(value.value)

    def decode(self, tree: Any) -> Any:
        try:
            return self._cls(tree)
        except (ValueError, TypeError):
            raise Unfit(f"is no member of {self._cls.__name__}") from None


class _Literal(Codec):
    def __init__(self, choices: tuple[Any, ...]) -> None:
        self._pairs = [(choice, codec_for(type(choice)).encode(choice)) for choice in choices]

    def encode(self, value: Any) -> Any:
        return self._match(value, 0)[1]

    def decode(self, tree: Any) -> Any:
        return self._match(tree, 1)[0]

    def _match(self, value: Any, side: int) -> tuple[Any, Any]:
        for pair in self._pairs:
            if type(pair[side]) is type(value) and pair[side] == value:
                return pair
        raise Unfit(f"is none of {[choice for choice, _ in self._pairs]}")


class _Collection(Codec):
    def __init__(self, cls: type, item: Codec) -> None:
        self._cls, self._item = cls, item

    def encode(self, value: Any) -> Any:
        if type(value) is not self._cls:
            raise _wrong(value, self._cls.__name__)
        items = _each(self._item.encode, typing.cast(Iterable[Any], value))
        if self._cls in (set, frozenset):
            items.sort(key=_json.dumps)  # or a call that only reads might write
        return items

    def decode(self, tree: Any) -> Any:
        if type(tree) is not list and tree is not None:  # which is how Go writes an empty one
            raise _wrong(tree, self._cls.__name__)
        return self._cls(_each(self._item.decode, tree or ()))


class _Tuple(Codec):
    def __init__(self, cls: Any, items: list[Codec]) -> None:
        self._cls, self._items = cls, items

    def encode(self, value: Any) -> Any:
        if type(value) is not self._cls or len(value) != len(self._items):
            raise _wrong(value, f"a {self._cls.__name__} of {len(self._items)}")
        return _each(lambda pair: pair[0].encode(pair[1]), zip(self._items, value, strict=True))

    def decode(self, tree: Any) -> Any:
        if type(tree) is not list or len(tree) != len(self._items):
            raise _wrong(tree, f"a list of {len(self._items)}")
        return tuple.__new__(self._cls, _each(lambda p: p[0].decode(p[1]), zip(self._items, tree, strict=True)))


class _Dict(Codec):
    def __init__(self, key: Codec, value: Codec, *, numbered: bool = False) -> None:
        self._key, self._value, self._numbered = key, value, numbered

    def encode(self, value: Any) -> Any:
        if type(value) is not dict:
            raise _wrong(value, "dict")
        encode, as_is, named = self._value.encode, self._value.as_is, str in self._key.as_is
        try:
            return {
                key if named and type(key) is str else self._write_key(key): item
                if type(item) in as_is
                else encode(item)
                for key, item in value.items()
            }
        except Unfit as unfit:
            raise unfit.inside("[…]") from None  # a key may be private

    def decode(self, tree: Any) -> Any:
        if type(tree) is not dict and tree is not None:
            raise _wrong(tree, "dict")
        decode = self._value.decode
        try:
            decoded = {self._read_key(key): decode(item) for key, item in (tree or {}).items()}
        except Unfit as unfit:
            raise unfit.inside("[…]") from None
        if len(decoded) != len(tree or ()):
            raise Unfit("has two keys that spell the same")
        return decoded

    def _write_key(self, key: Any) -> str:
        written = self._key.encode(key)
        if type(written) is not (int if self._numbered else str):
            raise Unfit(f"has a key of the type {type(key).__name__}, which would not come back: declare it")
        return str(written)

    def _read_key(self, text: str) -> Any:
        try:
            return self._key.decode(int(text) if self._numbered else text)
        except ValueError:
            raise Unfit("has a key that is not an integer") from None


class _Optional(Codec):
    def __init__(self, inner: Codec) -> None:
        self._inner, self.as_is = inner, inner.as_is | {types.NoneType}

    def encode(self, value: Any) -> Any:
        return None if value is None else self._inner.encode(value)

    def decode(self, tree: Any) -> Any:
        return None if tree is None else self._inner.decode(tree)


class _Union(Codec):
    def __init__(self, arms: list[Codec]) -> None:
        self._arms = sorted(arms, key=lambda arm: arm is _FLOAT)  # which would take an int

    def encode(self, value: Any) -> Any:
        for arm in self._arms:
            try:
                tree = arm.encode(value)
            except Unfit:
                continue
            if not same(value, self.decode(tree)):
                raise Unfit("would come back as another of its union's types: tell them apart by a Literal field")
            return tree
        raise Unfit(f"is of the type {type(value).__name__}, and fits none of its union's types")

    def decode(self, tree: Any) -> Any:
        """Takes the first type that accounts for all of the JSON, or else the first that takes it at all."""
        loose = []
        for arm in self._arms:
            try:
                value = arm.decode(tree)
                if same(tree, arm.encode(value)):
                    return value
                loose.append(value)
            except Unfit:
                pass
        if not loose:
            raise Unfit("fits none of its union's types")
        return loose[0]


class Members(Codec):
    """A JSON object with named members, as for a TypedDict. One that the type lacks is ignored."""

    def __init__(self) -> None:
        self.codecs: dict[str, Codec] = {}  # filled in afterwards, since a type may hold itself
        self.required: set[str] = set()

    def encode(self, value: Any) -> Any:
        if type(value) is not dict:
            raise _wrong(value, "dict")
        if not value.keys() <= self.codecs.keys():
            raise Unfit("has a key that its type lacks")
        return self._convert(value, encoding=True)

    def decode(self, tree: Any) -> Any:
        if type(tree) is not dict:
            raise _wrong(tree, "an object")
        return self._convert(tree, encoding=False)

    def _convert(self, members: dict[str, Any], *, encoding: bool) -> dict[str, Any]:
        converted = {}
        for name, codec in self.codecs.items():
            try:
                if type(member := members.get(name, _ABSENT)) in codec.as_is:
                    converted[name] = member
                elif member is not _ABSENT:
                    converted[name] = codec.encode(member) if encoding else codec.decode(member)
                elif name in self.required:
                    raise Unfit("is missing")
            except Unfit as unfit:
                raise unfit.inside("." + name) from None
        return converted


class Dataclass(Members):
    """What was saved is restored as pickle does it, since a `__post_init__` that ran again might change it again.

    A call's input is constructed, so that `__post_init__` can check it.
    """

    def __init__(self, cls: type, *, constructs: bool) -> None:
        super().__init__()
        self.cls, self._constructs = cls, constructs
        self.fields = {field.name: field for field in dataclasses.fields(cls)}
        self.in_dict = not any(inspect.isdatadescriptor(getattr(cls, name, None)) for name in self.fields) and (
            not any("__slots__" in vars(base) for base in cls.__mro__ if base is not typing.Generic)
        )
        """All of an instance's fields are in its `__dict__`."""

    def encode(self, value: Any) -> Any:
        tree = self._encode_fields(value)
        if self._constructs and hasattr(value, "__post_init__") and not same(value, self.decode(tree)):
            raise Unfit("would be changed by its __post_init__, which runs again where it arrives")
        return tree

    def _encode_fields(self, value: Any) -> dict[str, Any]:
        if self.in_dict and type(value) is self.cls and value.__dict__.keys() == self.fields.keys():
            return self._convert(value.__dict__, encoding=True)
        self.check(value)
        return self._convert(
            {name: getattr(value, name) for name in self.codecs if hasattr(value, name)}, encoding=True
        )

    def check(self, value: Any) -> None:
        if type(value) is not self.cls:
            raise _wrong(value, self.cls.__name__)
        for name in getattr(value, "__dict__", {}).keys() - self.fields.keys():
            cached = isinstance(getattr(self.cls, name, None), functools.cached_property)
            if not cached and name not in (DEFERRED, "__orig_class__"):
                raise Unfit(f"has the attribute {name}, which is no field of {self.cls.__name__}, and would be lost")

    def decode(self, tree: Any) -> Any:
        values = super().decode(tree)
        if not self._constructs:
            return self.restore(values, self.fields)
        try:
            return self.cls(**{name: value for name, value in values.items() if self.fields[name].init})
        except ValueError as error:
            raise Unfit(f"is refused: {error}") from None

    def restore(self, values: dict[str, Any], names: Iterable[str]) -> Any:
        """Makes an instance that has the named fields, with their defaults for those that have no value."""
        restored: Any = object.__new__(self.cls)
        if self.in_dict and len(values) == len(self.fields):
            restored.__dict__.update(values)
            return restored
        for name in names:
            field = self.fields[name]
            if name in values:
                value = values[name]
            elif field.default_factory is not dataclasses.MISSING:
                value = field.default_factory()
            elif (value := field.default) is dataclasses.MISSING:
                raise Unfit("is missing, and has no default").inside("." + name)
            object.__setattr__(restored, name, value)
        return restored


class _Model(Codec):
    def __init__(self, cls: Any) -> None:
        self._cls = cls

    def encode(self, value: Any) -> Any:
        if type(value) is not self._cls:
            raise _wrong(value, self._cls.__name__)
        try:
            tree = _json.loads(value.model_dump_json(by_alias=True, round_trip=True, warnings=False))
            if same(value, self.decode(tree)):
                return tree
        except (ValueError, Unfit):
            pass
        raise Unfit(
            f"would not come back as it is from {self._cls.__name__}'s JSON, as NaN, a time zone, "
            "bytes that are not UTF-8, a date in an Any, or a value that fails validation would not"
        )

    def decode(self, tree: Any) -> Any:
        try:
            return self._cls.model_validate_json(_json.dumps(tree))
        except ValueError as error:
            first = typing.cast(Any, error).errors()[0]
            field = "".join(f".{name}" for name in first["loc"][:1] if name in self._cls.model_fields)
            raise Unfit(f"is refused: {first['msg']}").inside(field) from None


_PLAIN, _FLOAT = _Plain(), _Float()
_PLAIN_DICT = _Dict(_PLAIN, _PLAIN)
_SIMPLE: dict[Any, Codec] = {
    Any: _PLAIN,
    object: _PLAIN,
    float: _FLOAT,
    None: _Exact(types.NoneType),
    **{cls: _Exact(cls) for cls in (types.NoneType, bool, int, str)},
    **{cls: _Spelled(cls, cls.isoformat, cls.fromisoformat) for cls in (datetime, date, time)},
    bytes: _Spelled(bytes, lambda b: base64.b64encode(b).decode(), lambda s: base64.b64decode(s, validate=True)),
    timedelta: _Spelled(timedelta, timedelta.total_seconds, lambda seconds: timedelta(seconds=seconds), float, int),
    Decimal: _Spelled(Decimal, str, Decimal, str, int),
    UUID: _Spelled(UUID, str, UUID),
}
_CONCRETE: dict[Any, type] = {
    abc.Sequence: list,
    abc.MutableSequence: list,
    abc.Mapping: dict,
    abc.MutableMapping: dict,
}


def codec_for(of: Any, *, constructs: bool = False) -> Codec:
    """Raises TypeError for a type whose values cannot be saved."""
    try:
        # Two unions are equal whatever their order, but may not decode alike.
        return _remembered(of, "" if type(of) is type else repr(of), constructs)
    except TypeError:  # or else it cannot be hashed, as some of Annotated's metadata cannot
        return _Builder(constructs).build(of)


@functools.lru_cache(maxsize=1024)
def _remembered(of: Any, spelling: str, constructs: bool) -> Codec:
    return _Builder(constructs).build(of)


class _Builder:
    def __init__(self, constructs: bool) -> None:
        self._constructs = constructs
        self._begun: dict[type, Codec] = {}

    def build(self, of: Any) -> Codec:
        cls, args = typing.get_origin(of) or of, typing.get_args(of)
        cls = _CONCRETE.get(cls, cls)
        if cls is typing.Annotated:
            return self.build(args[0])
        if cls in _SIMPLE:
            return _SIMPLE[cls]
        if cls in self._begun:
            return self._begun[cls]
        if cls is Literal:
            return _Literal(args)
        if cls in (typing.Union, types.UnionType):
            arms = [self.build(arm) for arm in args if arm is not types.NoneType]
            inner = arms[0] if len(arms) == 1 else _Union(arms)
            return inner if len(arms) == len(args) else _Optional(inner)
        if cls is tuple and args and args[-1] is not ...:
            return _Tuple(tuple, [self.build(arg) for arg in args])
        if cls in (list, tuple, set, frozenset):
            return _Collection(cls, self.build(args[0] if args else Any))
        if cls is dict:
            key, value = args or (Any, Any)
            key = getattr(key, "__supertype__", key)
            return _Dict(self.build(key), self.build(value), numbered=isinstance(key, type) and issubclass(key, int))
        if isinstance(cls, typing.TypeVar):
            return _PLAIN
        for alias in ("__supertype__", "__value__"):  # of a NewType, and of the statement `type`
            if not isinstance(cls, type) and hasattr(cls, alias):
                return self.build(getattr(cls, alias))
        return self._build_class(cls)

    def _build_class(self, cls: Any) -> Codec:
        members: Members
        if not isinstance(cls, type):
            raise TypeError(f"Berth cannot encode the type {cls!r}")
        if is_model(cls):
            return _Model(cls)
        if issubclass(cls, enum.Enum):
            return _Enum(cls)
        if issubclass(cls, tuple) and hasattr(cls, "_fields"):
            hints = typing.get_type_hints(cls)
            return _Tuple(cls, [self.build(hints.get(name, Any)) for name in cls._fields])
        if dataclasses.is_dataclass(cls):
            members = Dataclass(cls, constructs=self._constructs)
            names = list(members.fields)
            members.required = {
                field.name
                for field in members.fields.values()
                if field.default is field.default_factory and (field.init or not self._constructs)  # both are MISSING
            }
        elif issubclass(cls, dict) and hasattr(cls, "__required_keys__"):
            members, names = Members(), list(cls.__annotations__)
            # Under `from __future__ import annotations`, the class itself does not know of these marks.
            marked = typing.get_type_hints(cls, localns={cls.__name__: cls}, include_extras=True)
            marks = {name: typing.get_origin(hint) for name, hint in marked.items()}
            members.required = {
                name
                for name, mark in marks.items()
                if mark is typing.Required or (name in cls.__required_keys__ and mark is not typing.NotRequired)
            }
        else:
            raise TypeError(
                f"Berth cannot encode the type {cls.__qualname__}: use a dataclass, a TypedDict or a pydantic model"
            )
        self._begun[cls] = members
        hints = typing.get_type_hints(cls, localns={cls.__name__: cls})
        members.codecs = {name: self.build(hints[name]) for name in names}
        return members
