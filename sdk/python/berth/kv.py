"""An actor's keys and values."""

from collections.abc import AsyncIterator, Iterator, MutableMapping
from typing import Any, TypeVar, cast, overload

from . import _json
from ._codec import pack, unpack
from ._link import Frame, Scope

T = TypeVar("T")
V = TypeVar("V")

_FIRST_PAGE, _LARGEST_PAGE = 32, 1024


class KV(MutableMapping[str, V]):
    """An ordered mapping, of which only the changed keys are saved. Keep large state here.

    A value that is read is a copy, so assign it again after a change. Values are plain JSON, unless this is a view that
    `of` has made. If the kind is lazy, a read may wait for a node, and an `async def` must use `aget` and `ascan`.
    """

    def __init__(self, scope: Scope, lazy: bool, of: Any = Any, prefix: str = "") -> None:
        self._scope, self._lazy, self._of, self._prefix = scope, lazy, of, prefix

    @overload
    def of(self, of: type[T], prefix: str = "") -> "KV[T]": ...
    @overload
    def of(self, of: Any, prefix: str = "") -> "KV[Any]": ...
    def of(self, of: Any, prefix: str = "") -> "KV[Any]":
        """Returns a view of the keys under a prefix, whose values have a type. `bytes` are stored as they are."""
        return KV(self._scope, self._lazy, of, self._prefix + prefix)

    def __getitem__(self, key: str) -> V:
        return self._found(key, self._read("get", "kv.aget", self._stored(key)))

    async def aget(self, key: str, default: V | None = None) -> V | None:
        answer = await self._scope.aask("get", self._stored(key))
        return self._found(key, answer) if answer.parts else default

    def __contains__(self, key: object) -> bool:
        return isinstance(key, str) and bool(self._read("get", "kv.aget", self._stored(key)).parts)

    def __setitem__(self, key: str, value: V) -> None:
        if not (stored := _json.to_utf8(self._prefix + key)):
            raise ValueError("a key must not be empty")
        self._scope.write("put", stored, pack(value, self._of, "the value"))
        self._scope.kv_writes += 1

    def __delitem__(self, key: str) -> None:
        """Does nothing if there is no such key. To find that out would cost a read."""
        self._scope.write("delete", self._stored(key))
        self._scope.kv_writes += 1

    def __iter__(self) -> Iterator[str]:
        return (key for key, _ in KV[bytes](self._scope, self._lazy, bytes, self._prefix).scan())

    def __len__(self) -> int:
        """Reads every key."""
        return sum(1 for _ in self)

    def __bool__(self) -> bool:
        return next(iter(self), None) is not None

    def scan(
        self, prefix: str = "", *, start: str | None = None, reverse: bool = False, limit: int | None = None
    ) -> Iterator[tuple[str, V]]:
        """Yields the keys under a prefix with their values, in the order of their UTF-8, and from `start` on.

        The loop may write, and sees its writes to keys that it has yet to reach.
        """
        cursor = _Cursor(self, prefix, start, reverse, limit)
        while cursor.more:
            yield from cursor.take(self._read("scan", "kv.ascan", *cursor.bounds(), **cursor.fields()))

    async def ascan(
        self, prefix: str = "", *, start: str | None = None, reverse: bool = False, limit: int | None = None
    ) -> AsyncIterator[tuple[str, V]]:
        cursor = _Cursor(self, prefix, start, reverse, limit)
        while cursor.more:
            for entry in cursor.take(await self._scope.aask("scan", *cursor.bounds(), **cursor.fields())):
                yield entry

    def _read(self, op: str, instead: str, *parts: bytes, **fields: Any) -> Frame:
        if self._lazy:
            self._scope.must_not_block(instead)
        return self._scope.ask(op, *parts, **fields)

    def _stored(self, key: str) -> bytes:
        # A Go host may have written a key that is not UTF-8. A scan must yield it, and then be able to delete it.
        return (self._prefix + key).encode(errors="surrogateescape")

    def _found(self, key: str, answer: Frame) -> V:
        if not answer.parts:
            raise KeyError(key)
        return cast(V, unpack(answer.parts[0], self._of, "the value"))


class _Cursor:
    """A scan's place. Each page starts past the last key that was yielded. A write drops the rest of one."""

    def __init__(self, kv: KV[Any], prefix: str, start: str | None, reverse: bool, limit: int | None) -> None:
        self._kv, self._prefix, self._left = kv, kv._stored(prefix), limit
        self._start = b"" if start is None else kv._stored(start)
        self._yielded, self._page = False, _FIRST_PAGE
        self.more = (limit is None or limit > 0) and not (reverse and start is not None and not self._start)
        self._reverse = reverse

    def bounds(self) -> tuple[bytes, bytes]:
        return self._prefix, self._start

    def fields(self) -> dict[str, Any]:
        return {"number": min(self._page, self._left or self._page), "reverse": self._reverse, "past": self._yielded}

    def take(self, page: Frame) -> Iterator[tuple[str, Any]]:
        kv, writes = self._kv, self._kv._scope.kv_writes
        self.more, self._page = bool(page.value), min(2 * self._page, _LARGEST_PAGE)
        for key, value in zip(page.parts[::2], page.parts[1::2], strict=True):
            self._start, self._yielded = key, True
            yield key.decode(errors="surrogateescape").removeprefix(kv._prefix), unpack(value, kv._of, "the value")
            if self._left is not None:
                self._left -= 1
            if self._left == 0 or kv._scope.kv_writes != writes:
                self.more, self._page = self._left != 0, 1
                return
