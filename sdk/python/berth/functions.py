"""Typed names for a kind's methods, tasks and events, which callers and handlers share."""

import collections.abc
import dataclasses
import functools
import inspect
import re
import typing
from collections.abc import Callable
from typing import Any, Generic, Literal, ParamSpec, TypeVar

from . import _json
from ._codec import Members, codec_for, explained, pack, pack_message, unpack
from .errors import EncodingError

P = ParamSpec("P")
T = TypeVar("T")
R_co = TypeVar("R_co", covariant=True)

_NAME = re.compile(r"[A-Za-z0-9_.-]{1,64}")
_STREAMS = (
    collections.abc.Iterable,
    collections.abc.Iterator,
    collections.abc.Generator,
    collections.abc.AsyncIterable,
    collections.abc.AsyncIterator,
    collections.abc.AsyncGenerator,
)


def check_name(name: str) -> str:
    if not _NAME.fullmatch(name) or name in (".", ".."):
        raise ValueError(f"the name {name!r} is not 1 to 64 letters, digits, '-', '_' and '.'")
    return name


class Signature:
    """How a function's arguments and result travel. Its first parameter is its context.

    One further parameter is the whole input. Several, or one that is keyword-only, are an object with their names.
    """

    def __init__(self, function: Callable[..., Any], *, constructs: bool) -> None:
        parameters = list(inspect.signature(function).parameters.values())
        if not parameters or any(p.kind in (p.VAR_POSITIONAL, p.VAR_KEYWORD) for p in parameters):
            raise TypeError(f"{function.__qualname__} must take its context first, and no *args or **kwargs")
        hints = typing.get_type_hints(function)
        self._signature = inspect.Signature(parameters[1:])
        self._parameters = parameters[1:]
        self._types = {p.name: hints.get(p.name, Any) for p in self._parameters}
        self._members = Members()
        self._members.codecs = {name: codec_for(of, constructs=constructs) for name, of in self._types.items()}
        self._members.required = {p.name for p in self._parameters if p.default is p.empty}
        self._whole = (
            parameters[1] if len(parameters) == 2 and parameters[1].kind != inspect.Parameter.KEYWORD_ONLY else None
        )
        self.takes_bytes = self._whole is not None and self._types[self._whole.name] is bytes

        self.result = hints.get("return", Any)
        self.part: Any = Any
        if inspect.isgeneratorfunction(function) or inspect.isasyncgenfunction(function):
            if typing.get_origin(self.result) in _STREAMS and typing.get_args(self.result):
                self.part = typing.get_args(self.result)[0]
            self.result = None
        codec_for(self.result), codec_for(self.part)

    def pack(self, args: tuple[Any, ...], kwargs: dict[str, Any]) -> bytes:
        given = self._signature.bind(*args, **kwargs).arguments
        if not given:
            return b""
        if self._whole:
            [(name, value)] = given.items()
            return (
                pack(value, bytes, name)
                if self.takes_bytes
                else _json.to_utf8(self._members.codecs[name].dumps(value, name))
            )
        return _json.to_utf8(self._members.dumps(dict(given), "the input"))

    def unpack(self, body: bytes) -> tuple[tuple[Any, ...], dict[str, Any]]:
        if self.takes_bytes:
            return (body,), {}
        if not self._parameters or not (body or self._members.required):
            return (), {}
        tree = _json.loads(_json.from_utf8(body) or ("null" if self._whole else "{}"))
        if self._whole:
            return (explained(self._members.codecs[self._whole.name].decode, tree, "the input"),), {}
        return (), explained(self._members.decode, tree, "the input")


class _Declared(Generic[P, R_co]):
    _constructs = False

    def __init__(self, kind: str, name: str, function: Callable[..., Any]) -> None:
        self.kind, self.name = kind, check_name(name)
        self.function = function
        """The function as it was written."""
        self.__doc__ = function.__doc__

    @functools.cached_property
    def _signature(self) -> Signature:
        # Not at once, since its hints may name a class that is further down in its file.
        return Signature(self.function, constructs=self._constructs)

    def __repr__(self) -> str:
        return f"<{type(self).__name__} {self.kind}.{self.name}>"


class Method(_Declared[P, R_co]):
    """What `Kind.method` makes of a function. Give it to a handle's `call`, which then knows its types."""

    _constructs = True


class TaskDefinition(_Declared[P, R_co]):
    """What `Kind.task` makes of a function. Give it to `ctx.tasks.start`."""


class Event(Generic[T]):
    """The name and the type of an event that handlers send to tasks: `approval = berth.Event("approval", bool)`."""

    def __init__(self, name: str, of: type[T]) -> None:
        self.name, self.of = name, of
        codec_for(of)


@dataclasses.dataclass(frozen=True)
class TaskRef:
    """Names a task of some actor. Whoever has it, and may call that actor, can read the task's output."""

    actor: str
    key: str
    id: str


@dataclasses.dataclass(frozen=True)
class TaskInfo:
    """Describes a task. It is running until it has ended, also while it waits.

    `code` and `error` say why it has failed. While it is running, they are those of its last error, if any.
    """

    id: str
    name: str
    status: Literal["running", "completed", "failed", "cancelled"]
    code: str = ""
    error: str = ""
    _result: bytes = dataclasses.field(default=b"", repr=False)

    def result(self, of: type[T] | Any = Any) -> T:
        """Returns what it has returned, if it has completed."""
        return typing.cast(T, codec_for(of).loads(_json.from_utf8(self._result) or "null", "the result"))


def task_id(task: TaskRef | str) -> str:
    return task if isinstance(task, str) else task.id


class Invocation:
    """One call of a method, which is given either as its declaration or by its name."""

    def __init__(self, method: Method[..., Any] | str, args: tuple[Any, ...], kwargs: dict[str, Any]) -> None:
        self._result: Any = Any
        self._part: Any = Any
        if isinstance(method, Method):
            signature = method._signature
            self.name, self.body, self.is_bytes = method.name, signature.pack(args, kwargs), signature.takes_bytes
            self._result, self._part = signature.result, signature.part
            return
        if len(args) + bool(kwargs) > 1:
            raise TypeError(f"{method} is called by its name, so give it one value, or only keywords")
        self.name, self.is_bytes = check_name(method), bool(args) and type(args[0]) is bytes
        self.body = pack_message(args[0] if args else kwargs, Any, "the input") if args or kwargs else b""

    def result(self, body: bytes) -> Any:
        try:
            return unpack(body, self._result, "the result")
        except EncodingError as error:
            raise EncodingError(f"the call of {self.name} has succeeded, but its reply does not fit: {error}") from None

    def part(self, body: bytes) -> Any:
        return unpack(body, self._part, "the part")
