"""Runs what `berth host` asks for: an `async def` on the event loop, and a plain `def` on a thread."""

import asyncio
import contextvars
import functools
import inspect
import socket
import time
from collections.abc import Awaitable, Callable, Coroutine, Sequence
from typing import Any

from . import _json
from ._link import PROTOCOL, Frame, Link, Scope, current, encode, log
from ._runs import HandlerRun, MethodRun, NextTimeRun, Run, StepRun, TaskRun, TransactionRun
from ._state import Cache
from ._threads import Threads
from ._version import __version__
from .kind import Kind

# Leases are timed on a clock that goes on while the machine sleeps.
_clock = functools.partial(time.clock_gettime, getattr(time, "CLOCK_BOOTTIME", time.CLOCK_MONOTONIC))
_threads = Threads()


def describe(kinds: Sequence[Kind[Any]]) -> bytes:
    """Raises what is wrong with the kinds."""
    if not kinds or not all(isinstance(kind, Kind) for kind in kinds):
        raise TypeError("give one or more of berth.Kind, each as an argument of its own")
    return _json.to_utf8(_json.dumps([kind._describe() for kind in kinds]))


class Runtime:
    """It must be made on the event loop. `stopped` is done once the host has nothing more to ask."""

    def __init__(
        self, sock: socket.socket, kinds: Sequence[Kind[Any]], lost: Callable[[], None], *, testing: bool = False
    ) -> None:
        described = describe(kinds)
        self.testing = testing
        self.states = Cache()
        self.link = Link(sock, self._take, lost)
        self.stopped: asyncio.Future[Frame] = self.link.loop.create_future()
        self.ready: asyncio.Future[None] = self.link.loop.create_future()
        self._kinds = {f"{kind.namespace}/{kind.name}": kind for kind in kinds}
        self._scopes: dict[int, Scope] = {}
        self._kept: dict[int, dict[Any, Any]] = {}
        self._tasks: set[asyncio.Task[None]] = set()  # the loop holds them only weakly
        self._unturned_since: float | None = None  # the last ping, if the loop has not turned since
        hello = {"op": "hello", "number": PROTOCOL, "name": __version__, "seconds": _clock()}
        self.link.send(encode(hello, [described]))

    def close(self) -> None:
        self.link.close()
        for scope in list(self._scopes.values()):
            scope.cancel()
        for number in list(self._kept):
            self._drop(number)

    def kept(self, number: int) -> dict[Any, Any]:
        """Returns an actor's locals or its instance, by the host's number for them."""
        if (kept := self._kept.get(number)) is None:
            raise asyncio.CancelledError  # the actor has left this host
        return kept

    def keep(self, number: int, key: Any, value: Any) -> None:
        kept = self._kept.get(number)
        if kept is None or kept.setdefault(key, value) is not value:  # another of the handler's threads was quicker
            self.link.loop.call_soon_threadsafe(self._close, value)
        self.kept(number)

    def _pong(self) -> None:
        """Answers a ping, which shows that the event loop is turning, or that a handler on it is reading.

        The host must not pause for such a handler, whose reads it has to answer. So it is told who holds up the others.
        """
        released = [self.link.released.popleft() for _ in range(len(self.link.released))]
        pong: dict[str, Any] = {"op": "pong", "released": released}
        if self._unturned_since is None:
            self.link.loop.call_soon(setattr, self, "_unturned_since", None)
        elif holder := current.get():
            holder.holds_loop = True
            pong |= {"of": holder.number, "seconds": _clock() - self._unturned_since}
        self._unturned_since = _clock()
        self.link.send(encode(pong))

    def _take(self, frame: Frame) -> None:
        match frame.header["op"]:
            case "run":
                self._start(Scope(self.link, frame.header["scope"], frame.value), frame.parts)
            case "ping":
                self._pong()
            case "cancel":
                if scope := self._scopes.get(frame.header["scope"]):
                    scope.cancel()
                    if "error" in frame.header:  # the host will not serve it any more
                        scope.finish(b"")
            case "ready":
                self.ready.set_result(None)
            case "keep":
                self._kept[frame.value] = {}
            case "drop":
                self._drop(frame.value)
            case "stop":
                self.stopped.set_result(frame)
                self.link.close()

    def _start(self, scope: Scope, parts: list[bytes]) -> None:
        if (run := self._plan(scope, parts)) is None:  # its task's run has ended
            scope.finish(encode({"op": "done", "scope": scope.number, "error": {"code": "unavailable"}}))
            return
        self._scopes[scope.number] = scope
        variables = run.work.variables.copy() if run.work else contextvars.copy_context()
        variables.run(current.set, scope)
        if inspect.iscoroutinefunction(run.function) or inspect.isasyncgenfunction(run.function):
            self._spawn(self._run_on_loop(run), variables)
        else:
            _threads.submit(functools.partial(variables.run, self._run_on_thread, run))

    def _plan(self, scope: Scope, parts: list[bytes]) -> Run | None:
        role, work = scope.job["role"], self.link.work.get(scope.job.get("ask", 0))
        if role == "step":
            return work and StepRun(scope, work)
        kind = self._kinds[scope.job["kind"]]
        if role == "task":
            return TaskRun(scope, kind, parts[0])
        if role == "next":
            return NextTimeRun(scope, kind._schedules[scope.job["name"]][1])
        scope.kept, scope.bound = kind._takes_sockets, kind._options["boundSockets"]
        if role == "method":
            return MethodRun(scope, self, kind, parts)
        if role == "transaction":
            return work and TransactionRun(scope, self, kind, parts, work)
        function = kind._schedules[scope.job["name"]][0] if role == "schedule" else kind._hooks[role]
        return HandlerRun(scope, self, kind, parts, function)

    def _spawn(self, coroutine: Coroutine[Any, Any, None], variables: contextvars.Context | None = None) -> None:
        # The loop's own factory might start it at once, in the middle of reading the link.
        task = asyncio.Task(coroutine, loop=self.link.loop, context=variables)
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)

    async def _run_on_loop(self, run: Run, begun: Awaitable[Any] | None = None) -> None:
        scope = run.scope
        scope.task = asyncio.current_task()
        try:
            if begun is None:
                run.prepare()
                if _needs_lease(scope):
                    await scope.aask("lease")
                begun = run.call()
            elif scope.cancelled and scope.task:
                scope.task.cancel()
            run.succeed(await begun)
        except BaseException as error:  # even SystemExit, which would end every actor of the host
            run.fail(error)
        finally:
            del self._scopes[scope.number]

    def _run_on_thread(self, run: Run) -> None:
        try:
            run.prepare()
            if _needs_lease(run.scope):
                run.scope.ask("lease")
            if inspect.isawaitable(result := run.call()):  # as from a lambda that calls an `async def`
                self.link.loop.call_soon_threadsafe(self._spawn, self._run_on_loop(run, result))
                return
            run.succeed(result)
        except BaseException as error:
            run.fail(error)
        del self._scopes[run.scope.number]

    def _drop(self, number: int) -> None:
        for value in list(self._kept.pop(number, {}).values()):
            self._close(value)

    def _close(self, value: Any) -> None:
        async def close() -> None:
            try:
                if aclose := getattr(value, "aclose", None):
                    await aclose()
                elif inspect.isawaitable(closing := await asyncio.to_thread(value.close)):
                    await closing
            except Exception:
                log.exception("closing a local has failed")

        if hasattr(type(value), "close") or hasattr(type(value), "aclose"):
            self._spawn(close())


def _needs_lease(scope: Scope) -> bool:
    """A handler that has waited here, as behind one that blocked, must not start if its actor may be elsewhere."""
    if scope.cancelled:
        raise asyncio.CancelledError
    return "start_by" in scope.job and _clock() >= scope.job["start_by"]
