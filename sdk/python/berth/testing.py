"""Runs actors in memory, for unit tests. It needs no cluster, but only the command `berth`.

    with berth.testing.Host(tally) as host:
        assert host.actor(tally, "a").call(add, 2) == 2

The host is the real one, so handlers meet the same limits, hooks and rollbacks. Only their home, their gateway and the
clocks are stand-ins. Handlers run in this process, so a test can patch what they use, and `caplog` has their log.
Each method returns once all that it has set going is saved. Alarms and sleep come only in `Host.advance`.
"""

import asyncio
import concurrent.futures
import os
import shutil
import socket
import subprocess
import threading
import time
import typing
import urllib.parse
from collections.abc import AsyncIterator, Callable, Iterator
from datetime import datetime
from typing import Any, Generic, ParamSpec, Self, TypeVar, overload

from ._codec import unpack
from ._link import DESCRIPTOR_VARIABLE, Frame, Scope
from ._runtime import Runtime, describe
from ._state import Saved
from ._time import Duration, from_millis, seconds
from ._version import __version__
from .alarms import Alarm, alarms_from
from .errors import BerthError, received
from .functions import Invocation, Method, TaskInfo, TaskRef, task_id
from .kind import Kind
from .sockets import to_bytes
from .tasks import task_info

__all__ = ["Actor", "Backup", "Host", "Socket"]

P = ParamSpec("P")
R = TypeVar("R")
S = TypeVar("S")
T = TypeVar("T")

Backup = typing.NewType("Backup", int)
"""What an actor had saved at some time."""


class Host:
    """Runs some kinds of actor, and keeps their state. Its clock starts at midnight UTC on 1 January 2000.

    The command is `$BERTH_COMMAND`, or else the `berth` on the PATH. Use a Host from one thread, and close it.
    """

    def __init__(self, *kinds: Kind[Any]) -> None:
        describe(kinds)
        command = shutil.which(os.environ.get("BERTH_COMMAND", "berth"))
        if command is None:
            raise RuntimeError("berth.testing needs the command `berth`: put it on the PATH, or set BERTH_COMMAND")
        ours, theirs = socket.socketpair()
        ours.setblocking(True)
        with theirs:
            environment = os.environ | {DESCRIPTOR_VARIABLE: str(theirs.fileno())}
            self._process = subprocess.Popen([command, "test-kit"], pass_fds=[theirs.fileno()], env=environment)
        started: concurrent.futures.Future[Runtime] = concurrent.futures.Future()
        self._thread = threading.Thread(target=asyncio.run, args=(self._serve(ours, kinds, started),), daemon=True)
        self._thread.start()
        self._runtime = started.result()
        self._scope = Scope(self._runtime.link, 0, {"role": "test"})
        try:
            self._order("start")
        except RuntimeError as error:
            self._stop()
            if not self._runtime.stopped.result().header:
                raise RuntimeError(f"{command} has no test kit: install it from release {__version__}") from None
            problem = self._runtime.stopped.result().header.get("error")
            raise RuntimeError(problem["detail"] if problem else str(error)) from None

    async def _serve(
        self, sock: socket.socket, kinds: tuple[Kind[Any], ...], started: concurrent.futures.Future[Runtime]
    ) -> None:
        runtime = Runtime(sock, kinds, lambda: self._end({}), testing=True)
        self._runtime = runtime
        started.set_result(runtime)
        await runtime.stopped
        runtime.close()

    def _end(self, header: dict[str, Any]) -> None:
        if not self._runtime.stopped.done():
            self._runtime.stopped.set_result(Frame(header, []))

    def _stop(self) -> None:
        try:
            self._runtime.link.loop.call_soon_threadsafe(self._end, {"op": "stop"})
        except RuntimeError:
            self._thread.join()  # its loop has closed already
        self._process.wait()
        self._thread.join(5)  # a handler may refuse to be cancelled

    def _order(self, op: str, *parts: bytes, **fields: Any) -> Frame:
        try:
            return self._scope.ask(op, *parts, **fields)
        except asyncio.CancelledError:
            raise RuntimeError("the test's host has ended") from None

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Puts every actor to sleep, as a host that shuts down does."""
        try:
            if not self._runtime.link.closed:
                self._order("finish")
        finally:
            self._stop()

    def actor(self, kind: Kind[S], key: str) -> "Actor[S]":
        """Returns the handle of a key. The actor is created by its first call or connection."""
        return Actor(self, kind, key)

    def now(self) -> datetime:
        return from_millis(self._order("now").value)

    def advance(self, duration: Duration = 0) -> None:
        """Moves the clock on. On the way each alarm runs, and each idle actor goes to sleep, at its own time.

        Tasks run until they wait or end. If a step takes over a second of real time, the clock goes on without it.
        """
        self._order("advance", seconds=seconds(duration))

    def run_until(self, condition: Callable[[], object], *, timeout: float = 60) -> None:
        """Lets tasks run, with the clock standing still, until something is true. The timeout is in real seconds."""
        deadline = time.monotonic() + timeout
        while not condition():
            if time.monotonic() > deadline:
                raise TimeoutError("the condition is still false: does a task wait for an event, or for `advance`?")
            self.advance()

    def set_subject(self, subject: str) -> None:
        """Says who makes the calls from now on, as a token's "sub" does."""
        self._order("subject", name=subject)


class Actor(Generic[S]):
    """A key on a Host, and whichever actor has it now. What looks at its saved state wakes nothing."""

    def __init__(self, host: Host, kind: Kind[S], key: str) -> None:
        self._host, self._kind, self._key = host, kind, key

    def _order(self, op: str, *parts: bytes, **fields: Any) -> Frame:
        return self._host._order(op, *parts, kind=f"{self._kind.namespace}/{self._kind.name}", key=self._key, **fields)

    @overload
    def call(self, method: Method[P, R], /, *args: P.args, **kwargs: P.kwargs) -> R: ...
    @overload
    def call(self, method: str, /, *args: Any, **kwargs: Any) -> Any: ...
    def call(self, method: Method[..., Any] | str, /, *args: Any, **kwargs: Any) -> Any:
        """Fails with a BerthError, as a client's call would."""
        call = Invocation(method, args, kwargs)
        return call.result(self._order("call", call.body, name=call.name).parts[0])

    @overload
    def stream(
        self, method: Method[P, Iterator[T] | AsyncIterator[T]], /, *args: P.args, **kwargs: P.kwargs
    ) -> list[T]: ...
    @overload
    def stream(self, method: Method[..., Any] | str, /, *args: Any, **kwargs: Any) -> list[Any]: ...
    def stream(self, method: Method[..., Any] | str, /, *args: Any, **kwargs: Any) -> list[Any]:
        """Returns the parts that a method emits or yields."""
        call = Invocation(method, args, kwargs)
        return [call.part(part) for part in self._order("stream", call.body, name=call.name).parts[:-1]]

    def connect(self, **query: str) -> "Socket":
        """Opens a socket, with the parameters of its URL. It fails if `on_connect` does."""
        return Socket(self._host, *self._order("connect", name=urllib.parse.urlencode(query)).value)

    @property
    def state(self) -> S:
        """A copy of the typed state that is saved."""
        layout = self._kind._layout
        return typing.cast(S, layout.decode(Saved(self._order("state").parts[0]), set()))

    def kv(self, prefix: str = "", of: type[T] | Any = Any) -> dict[str, T]:
        """Returns the saved keys that start with a prefix, in order, and their values."""
        parts = self._order("scan", name=prefix).parts
        return {
            key.decode(): unpack(value, of, "the value") for key, value in zip(parts[::2], parts[1::2], strict=True)
        }

    @property
    def alarms(self) -> list[Alarm]:
        return alarms_from(self._order("alarms"))

    @property
    def id(self) -> str | None:
        return str(self._order("describe").value["id"]) or None

    @property
    def generation(self) -> int:
        return int(self._order("describe").value["generation"])

    @property
    def awake(self) -> bool:
        return bool(self._order("describe").value["awake"])

    def task(self, task: TaskRef | str) -> TaskInfo:
        answer = self._order("task", id=task_id(task))
        if not answer.value:
            raise received("not_found", "the actor has no such task")
        return task_info(answer.value, answer.parts[0])

    def output(self, task: TaskRef | str, of: type[T] | Any = Any) -> list[T]:
        """Returns what a task has emitted so far, less what a reader would have been told to discard."""
        return [unpack(event, of, "the event") for event in self._order("output", id=task_id(task)).parts]

    def result(self, task: TaskRef | str, of: type[T] | Any = Any) -> T:
        """Lets a task run to its end, as `Host.run_until` does, and returns its result or raises its failure."""
        self._host.run_until(lambda: self.task(task).status != "running")
        if (info := self.task(task)).status != "completed":
            raise received(info.code, info.error)
        return typing.cast(T, info.result(of))

    def sleep(self) -> None:
        """Stops the actor in good order, as idleness, a deploy or a move does."""
        self._order("sleep")

    def crash(self) -> None:
        """Drops the actor from memory, as the death of its host does. No hook runs."""
        self._order("crash")

    def fail_over(self) -> None:
        """Has another datacenter take over an actor of a kind with `auto_failover`. Its sockets close with 1012."""
        self._order("fail_over")

    def lose_state(self) -> None:
        """Is a crash that also loses all that the actor has saved. Its next call runs `on_state_lost`."""
        self._order("lose_state")

    def backup(self) -> Backup:
        return Backup(self._order("backup").value or 0)

    def roll_back(self, to: Backup) -> None:
        """Is a crash after which the home's disks have gone back to the moment of a backup."""
        self._order("roll_back", of=to)

    def restore(self, backup: Backup) -> bool:
        """Does as `berth restore` does after `lose_state`, and reports whether that was anything."""
        return bool(self._order("restore", of=backup).value)

    def destroy(self) -> None:
        self._order("destroy")


class Socket:
    """A client's end of a WebSocket."""

    def __init__(self, host: Host, number: int, connection_id: str) -> None:
        self._host, self._number = host, number
        self.id = connection_id

    def send(self, message: str | bytes) -> None:
        """Raises the failure of `on_message`, after which the socket is closed with 1011."""
        if self.closed:
            raise BerthError("the socket is closed", code="closed")
        self._host._order("send", to_bytes(message), of=self._number, text=isinstance(message, str))

    def received(self) -> list[str | bytes]:
        """Returns the messages that have arrived since it was last called."""
        answer = self._host._order("received", of=self._number)
        return [data.decode() if text else data for text, data in zip(answer.value, answer.parts, strict=True)]

    def close(self, code: int = 1000, reason: str = "") -> None:
        self._host._order("close", of=self._number, number=code, name=reason)

    @property
    def closed(self) -> tuple[int, str] | None:
        """The code and the reason, if it has closed from either side."""
        closed = self._host._order("closed", of=self._number).value
        return (closed[0], closed[1]) if closed else None
