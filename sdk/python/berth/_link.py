"""The socket to `berth host`. The package comment of internal/ops/sidecar describes the protocol."""

import asyncio
import collections
import contextlib
import contextvars
import itertools
import json
import logging
import socket
import struct
import threading
from collections.abc import Callable, Sequence
from typing import Any

from . import _json
from .errors import BadRequest, SQLConstraintError, SQLError, from_host

PROTOCOL = 1
DESCRIPTOR_VARIABLE = "BERTH_SIDECAR_FD"

_MAX_FRAME = 96 << 20
_MAX_HELD = 1 << 20
_LENGTH = struct.Struct(">I")
_FIELD_TYPES = {
    **dict.fromkeys(("kind", "key", "name", "id", "event"), str),
    **dict.fromkeys(("text", "ephemeral", "reverse"), bool),
    "number": int,
}
_decode_header = json.JSONDecoder().raw_decode

log = logging.getLogger("berth")


class Frame:
    __slots__ = ("header", "parts")

    def __init__(self, header: dict[str, Any], parts: list[bytes]) -> None:
        self.header, self.parts = header, parts

    @property
    def value(self) -> Any:
        return self.header.get("value")

    def checked(self) -> "Frame":
        """Raises the error that an answer has."""
        if (problem := self.header.get("error")) is None:
            return self
        match problem["code"]:
            case "over":
                raise asyncio.CancelledError
            case "sql":
                raise SQLError(problem["detail"])
            case "sql_constraint":
                raise SQLConstraintError(problem["detail"])
            case "misuse":
                raise RuntimeError(problem["detail"])
        raise from_host(problem)


OVER = Frame({"error": {"code": "over"}}, [])


def encode(header: dict[str, Any], parts: Sequence[bytes] = ()) -> bytes:
    text = _json.to_utf8(_json.dumps(header))
    pieces = [b"", _LENGTH.pack(len(text)), text]
    size = _LENGTH.size + len(text)
    for part in parts:
        if (size := size + _LENGTH.size + len(part)) > _MAX_FRAME:
            raise BadRequest(f"it has over {_MAX_FRAME >> 20} MiB, which is past every limit", code="too_large")
        pieces += _LENGTH.pack(len(part)), part
    pieces[0] = _LENGTH.pack(size)
    return b"".join(pieces)


def checked(fields: dict[str, Any]) -> dict[str, Any]:
    """Is for fields that come from the program. The host cannot read a frame with a wrong type, and would end."""
    for name, value in fields.items():
        if value is not None and not isinstance(value, wanted := _FIELD_TYPES.get(name, object)):
            raise TypeError(f"the {name} must be of the type {wanted.__name__}, and not {type(value).__name__}")
    return fields


class Link:
    """Is read by the thread of one event loop, and written by any.

    What that thread does with a frame never runs the program's own code. So it can also read in the middle of a
    handler, which is how an `async def` gets an answer that takes no time without having to await it.
    """

    def __init__(self, sock: socket.socket, take: Callable[[Frame], None], lost: Callable[[], None]) -> None:
        self.loop = asyncio.get_running_loop()
        self.released: collections.deque[int] = collections.deque()
        self.work: dict[int, Any] = {}  # the function that came with an ask, as for a step
        self.closed = False
        self._sock, self._take, self._lost = sock, take, lost
        self._thread = threading.get_ident()
        self._sending = threading.Lock()
        self._unread = bytearray()
        self._buffer = memoryview(bytearray(256 << 10))
        self._numbers = itertools.count(1)
        self._waiting: dict[int, Callable[[Frame], None]] = {}
        self.loop.add_reader(sock, self._read)

    def on_loop(self) -> bool:
        return threading.get_ident() == self._thread

    def send(self, data: bytes) -> None:
        with self._sending, contextlib.suppress(OSError):  # the reader hears of that too
            self._sock.sendall(data)

    def expect(self, answered: Callable[[Frame], None], work: Any = None) -> int:
        number = next(self._numbers)
        self._waiting[number] = answered
        if work is not None:
            self.work[number] = work
        if self.closed:
            self.answer(number, OVER)
        return number

    def answer(self, number: int, frame: Frame) -> None:
        self.work.pop(number, None)
        if answered := self._waiting.pop(number, None):
            answered(frame)

    def wait(self, ask: Callable[[Callable[[Frame], None]], None]) -> Frame:
        """Blocks until the callback that `ask` is given has been called."""
        answers: list[Frame] = []
        if self.on_loop():
            ask(answers.append)
            while not answers:
                self._read(0)
            return answers[0].checked()
        pending = threading.Lock()
        pending.acquire()

        def answered(frame: Frame) -> None:
            answers.append(frame)
            pending.release()

        ask(answered)
        pending.acquire()
        return answers[0].checked()

    def future(self, ask: Callable[[Callable[[Frame], None]], None]) -> "asyncio.Future[Frame]":
        """Is `wait` for a coroutine, which may be on a loop of its own."""
        loop, thread = asyncio.get_running_loop(), threading.get_ident()
        future: asyncio.Future[Frame] = loop.create_future()

        def settle(frame: Frame) -> None:
            if not future.done():
                future.set_result(frame)

        def answered(frame: Frame) -> None:
            if threading.get_ident() == thread:
                settle(frame)
            elif not loop.is_closed():
                loop.call_soon_threadsafe(settle, frame)

        ask(answered)
        return future

    def close(self) -> None:
        if not self.closed:
            self.closed = True
            self.loop.remove_reader(self._sock)
            self._sock.close()
            for number in list(self._waiting):
                self.answer(number, OVER)

    def _read(self, flags: int = socket.MSG_DONTWAIT) -> None:
        try:
            count = self._sock.recv_into(self._buffer, 0, flags)
        except BlockingIOError:
            return
        except OSError:
            count = 0
        if count == 0:
            self._lost()
            self.close()
            return
        self._unread += self._buffer[:count]
        for frame in self._parse():
            if frame.header["op"] == "answer":
                self.answer(frame.header["ask"], frame)
            else:
                self._take(frame)

    def _parse(self) -> list[Frame]:
        frames, at = [], 0
        with memoryview(self._unread) as data:
            while at + 4 <= len(data) and (end := at + 4 + _LENGTH.unpack_from(data, at)[0]) <= len(data):
                parts, at = [], at + 4
                while at < end:
                    start = at + 4
                    at = start + _LENGTH.unpack_from(data, at)[0]
                    parts.append(data[start:at].tobytes())
                frames.append(Frame(_decode_header(parts.pop(0).decode())[0], parts))
        del self._unread[:at]
        return frames


class Scope:
    """One run of one of the program's functions. It holds back its writes until it has something to wait for."""

    def __init__(self, link: Link, number: int, job: dict[str, Any]) -> None:
        self.link, self.number, self.job = link, number, job
        self.cancelled = False
        self.holds_loop = False  # it has kept the event loop from one ping to the next
        self.over = False
        self.kept = False  # the host keeps its context for as long as this lives
        self.bound = False  # it is a handler of a kind with bound sockets
        self.kv_writes = 0
        self.task: asyncio.Task[Any] | None = None
        self._lock = threading.Lock()
        self._held: list[bytes] = []
        self._held_bytes = 0
        self._asks: set[int] = set()
        self._lost_writes = 0
        self._woken: threading.Event | None = None

    def __del__(self) -> None:
        if self.kept:
            self.link.released.append(self.number)

    def write(self, op: str, *parts: bytes, **fields: Any) -> None:
        if not self._hold(encode({"op": op, "scope": self.number, **checked(fields)}, parts)):
            self._log_lost(op)

    def post(self, op: str, data: bytes, **fields: Any) -> None:
        """Is `write` for what a socket's client would see. The host must hear of one that is late."""
        if not self._hold(encode({"op": op, "scope": self.number, **checked(fields)}, [data])) and self.kept:
            join_handler(self.job["id"])
            self.link.send(encode({"op": "late", "scope": self.number, "name": op, **fields}, [data]))

    def ask(self, op: str, *parts: bytes, **fields: Any) -> Frame:
        if self.cancelled and self.holds_loop:  # one that never awaits would keep the loop for as long as it read
            raise asyncio.CancelledError
        return self.link.wait(lambda answered: self._ask(answered, None, op, parts, fields))

    async def aask(self, op: str, *parts: bytes, work: Any = None, **fields: Any) -> Frame:
        return (await self.link.future(lambda answered: self._ask(answered, work, op, parts, fields))).checked()

    def must_be_running(self) -> None:
        if self.over and not self.cancelled:
            raise RuntimeError("the context was used after its handler had returned: set an alarm, or start a task")

    def must_not_block(self, instead: str) -> None:
        """Refuses a wait that may be long, in an `async def`. Every other actor of the host would wait too."""
        if self.link.on_loop():
            raise RuntimeError(f"this would block the event loop: use `await {instead}(…)`")

    def wait_cancelled(self, timeout: float | None) -> bool:
        with self._lock:
            woken = self._woken = self._woken or threading.Event()
        return self.cancelled or woken.wait(timeout)

    def cancel(self) -> None:
        with self._lock:
            self.cancelled, woken = True, self._woken
        if woken:
            woken.set()
        if task := self.task:
            task.cancel()

    def finish(self, last: bytes) -> None:
        """Ends the scope with one more frame. Whatever still waits in it is cancelled."""
        with self._lock:
            if not self.over:
                self.over = True
                self.link.send(b"".join([*self._held, last]))
            self._held, self.task, asks = [], None, list(self._asks)
        for number in asks:
            self.link.answer(number, OVER)

    def _hold(self, frame: bytes) -> bool:
        with self._lock:
            if self.over:
                return False
            self._held.append(frame)
            self._held_bytes += len(frame)
        if self._held_bytes > _MAX_HELD:
            self.ask("flush")
        return True

    def _ask(
        self, answered: Callable[[Frame], None], work: Any, op: str, parts: Sequence[bytes], fields: dict[str, Any]
    ) -> None:
        def forget(frame: Frame) -> None:
            self._asks.discard(number)
            answered(frame)

        if self.job["role"] not in ("task", "step"):
            self.must_be_running()
        number = 0
        number = self.link.expect(forget, work)
        try:
            frame = encode({"op": op, "scope": self.number, "ask": number, **checked(fields)}, parts)
        except Exception:
            self.link.answer(number, OVER)
            raise
        with self._lock:
            if not self.over:
                self._asks.add(number)
                held, self._held, self._held_bytes = self._held, [], 0
                self.link.send(b"".join([*held, frame]))
                return
        self.link.answer(number, OVER)

    def _log_lost(self, op: str) -> None:
        self._lost_writes += 1
        if self._lost_writes.bit_count() == 1:  # the 1st, 2nd, 4th and so on, so that a loop cannot flood the log
            message = "%s/%s: a write (%s) was lost, because its handler had returned"
            log.error(message, self.job.get("kind"), self.job.get("key"), op, stack_info=True)


current: contextvars.ContextVar[Scope | None] = contextvars.ContextVar("berth.scope", default=None)
"""The scope that the running code comes of, even if that has ended."""


def join_handler(actor_id: str) -> None:
    """Precedes a use of an actor's instance. What its own handler queues must not outlive that one's failure."""
    scope = current.get()
    if scope and scope.bound and not scope.over and scope.job["id"] == actor_id:
        if scope.cancelled:
            raise asyncio.CancelledError
        scope.ask("instance")
