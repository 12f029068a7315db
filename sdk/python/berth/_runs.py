"""One run of each sort of function: what it is given, and what the host is told of its end."""

import asyncio
import contextlib
import inspect
import urllib.parse
from collections.abc import AsyncGenerator, Callable, Generator
from typing import TYPE_CHECKING, Any

from . import _json
from ._codec import codec_for, pack_message
from ._link import Scope, encode, log
from ._state import LARGE_STATE, Loan, Saved
from ._time import from_millis, to_millis
from .alarms import alarm_from
from .context import Context, StateLoss
from .errors import ActorError, BadRequest, BerthError, EncodingError, StepError, TerminalError
from .kind import Kind
from .sockets import Connection, ConnectRequest
from .tasks import Step, Task, Work, task_info

if TYPE_CHECKING:
    from ._runtime import Runtime

_MAX_DETAIL = 4096


class Run:
    """`prepare`, `call`, and then `succeed` or `fail`, all on the thread or in the task that runs the function."""

    function: Callable[..., Any]
    work: Work | None = None

    def __init__(self, scope: Scope) -> None:
        self.scope = scope
        self._args: tuple[Any, ...] = ()
        self._kwargs: dict[str, Any] = {}

    def prepare(self) -> None:
        """Decodes the function's arguments."""

    def call(self) -> Any:
        return self.function(*self._args, **self._kwargs)

    def succeed(self, result: Any) -> None:
        raise NotImplementedError

    def fail(self, error: BaseException) -> None:
        if self.work and isinstance(error, Exception):
            self.work.error = error
        code, detail = self._judge(error)
        detail = detail[:_MAX_DETAIL].encode(errors="replace").decode()
        self._done(error={"code": code, "detail": detail})

    def _judge(self, error: BaseException) -> tuple[str, str]:
        """Returns the code and the detail of a failure in a task, which is tried again unless that is bad_request."""
        if isinstance(error, asyncio.CancelledError):
            return "unavailable", "it was cancelled, or used a step that had ended"
        if not self.scope.cancelled and not isinstance(error, StepError):
            self._log(error)
        if isinstance(error, BerthError) and error._received:
            return error.code if error.retryable else "actor_error", str(error)
        if isinstance(error, BerthError):
            return "bad_request" if isinstance(error, BadRequest) else "actor_error", error.detail
        if isinstance(error, TerminalError):
            return "bad_request", str(error)
        return "actor_error", f"{type(error).__name__}: {error}"

    def _log(self, error: BaseException) -> None:
        job = self.scope.job
        name = getattr(self.function, "__qualname__", job["role"])
        where = f"{job['kind']}/{job['key']}: " if "key" in job else ""
        log.error("%s%s has failed", where, name, exc_info=error)

    def _done(self, *parts: bytes, **fields: Any) -> None:
        self.scope.finish(encode({"op": "done", "scope": self.scope.number, **fields}, parts))


def _saved_result(result: Any, of: Any) -> bytes:
    try:
        return _json.to_utf8(codec_for(of).dumps(result, "the result"))
    except EncodingError as error:
        raise TerminalError(f"the result cannot be saved: {error}") from None


class TaskRun(Run):
    def __init__(self, scope: Scope, kind: Kind[Any], body: bytes) -> None:
        super().__init__(scope)
        self._task, self._body = kind._tasks[scope.job["name"]], body
        self.function = self._task.function

    def prepare(self) -> None:
        try:
            args, self._kwargs = self._task._signature.unpack(self._body)
        except EncodingError as error:
            raise TerminalError(f"the task's input: {error}") from None
        self._args = (Task(self.scope), *args)

    def succeed(self, result: Any) -> None:
        self._done(_saved_result(result, self._task._signature.result))


class StepRun(Run):
    work: Work

    def __init__(self, scope: Scope, work: Work) -> None:
        super().__init__(scope)
        self.work, self.function = work, work.function
        self._args, self._kwargs = (Step(scope), *work.args), work.kwargs

    def succeed(self, result: Any) -> None:
        self._done(_saved_result(result, self.work.result))


class NextTimeRun(Run):
    """Asks a schedule when it is to run."""

    def __init__(self, scope: Scope, function: Any) -> None:
        super().__init__(scope)
        self.function, self._args = function, (from_millis(scope.job["details"]),)

    def succeed(self, result: Any) -> None:
        self._done(number=0 if result is None else to_millis(result))


class HandlerRun(Run):
    """A hook, a schedule's run, or the base of the others that have their actor's turn."""

    def __init__(self, scope: Scope, runtime: "Runtime", kind: Kind[Any], parts: list[bytes], function: Any) -> None:
        super().__init__(scope)
        self._runtime, self._kind, self.function = runtime, kind, function
        self._body, self._state, self._listed = parts

    def prepare(self) -> None:
        try:
            self._loan = Loan(self._kind._layout, self._saved(), self._listed, copies_shared=self._kind._copies_shared)
        except EncodingError as error:
            self._log(error)
            raise ActorError("the actor's state does not fit its type: see the host's log") from None
        self._context = Context(self._runtime, self._kind, self.scope, self._loan.state)
        self._args = (self._context, *self._arguments())

    def _saved(self) -> Saved:
        job = self.scope.job
        if "state_tag" not in job:
            return Saved(self._state)
        if (saved := self._runtime.states.get(job["id"], job["state_tag"])) is None:
            saved = Saved(self.scope.ask("state").parts[0])
            self._runtime.states.put(job["id"], job["state_tag"], saved)
        return saved

    def _arguments(self) -> tuple[Any, ...]:
        details: Any = self.scope.job.get("details")
        match self.scope.job["role"]:
            case "schedule":
                return (from_millis(details),)
            case "on_alarm":
                return (alarm_from(details, self._body),)
            case "on_task_end":
                return (task_info(details, self._body),)
            case "on_state_lost":
                return (StateLoss(from_millis(details["as_of"]) if details["older"] else None, details["from_backup"]),)
            case "on_connect":
                query = dict(urllib.parse.parse_qsl(details["query"], keep_blank_values=True))
                return Connection(self.scope, details["id"]), ConnectRequest(
                    query, details["query"], details["datacenter"]
                )
            case "on_message":
                return Connection(self.scope, details["id"]), self._body.decode() if details["text"] else self._body
            case "on_close":
                return Connection(self.scope, details["id"]), details["code"], details["reason"]
        return ()

    def _reply(self, result: Any) -> bytes:
        return b""

    def succeed(self, result: Any) -> None:
        reply = self._reply(result)  # first, since it may use fields of the state that have yet to be decoded
        try:
            changed, listed = self._loan.settle(self._context._state)
        except EncodingError as error:
            self._log(error)
            raise ActorError(f"the actor's state cannot be saved: {error}") from None
        if changed and len(changed.data) > LARGE_STATE:
            self._runtime.states.put(self.scope.job["id"], 2 * self.scope.number, changed)  # the host's tag for it
        self._done(reply, changed.data if changed else b"", *([] if listed is None else [listed]))

    def _judge(self, error: BaseException) -> tuple[str, str]:
        if isinstance(error, BerthError):
            if error._received:
                return "actor_error", str(error)
            return "bad_request" if isinstance(error, BadRequest) else "actor_error", error.detail
        if isinstance(error, asyncio.CancelledError) and self.scope.cancelled:
            return "actor_error", "the handler was given up on"
        self._log(error)
        return "actor_panic", ""  # nobody chose its text for callers, so that may hold secrets


class MethodRun(HandlerRun):
    def __init__(self, scope: Scope, runtime: "Runtime", kind: Kind[Any], parts: list[bytes]) -> None:
        method = kind._methods[scope.job["name"]]
        super().__init__(scope, runtime, kind, parts, method.function)
        self._signature = method._signature

    def _arguments(self) -> tuple[Any, ...]:
        if self.scope.job.get("bytes_input") and not self._signature.takes_bytes:
            raise BadRequest("the input is bytes, and the method takes JSON")
        try:
            args, self._kwargs = self._signature.unpack(self._body)
        except EncodingError as error:
            raise BadRequest(str(error)) from None
        return args

    def call(self) -> Any:
        result = super().call()
        if inspect.isasyncgen(result):
            return self._emit_async(result)
        return self._emit(result) if inspect.isgenerator(result) else result

    def _emit(self, parts: Generator[Any, Any, Any]) -> None:
        with contextlib.closing(parts):
            for part in parts:
                self.scope.ask("emit", pack_message(part, self._signature.part, "the part"))

    async def _emit_async(self, parts: AsyncGenerator[Any, Any]) -> None:
        async with contextlib.aclosing(parts):
            async for part in parts:
                await self.scope.aask("emit", pack_message(part, self._signature.part, "the part"))

    def _reply(self, result: Any) -> bytes:
        try:
            return pack_message(result, self._signature.result, "the result")
        except EncodingError as error:
            self._log(error)
            raise ActorError(f"the result cannot be sent: {error}") from None


class TransactionRun(HandlerRun):
    work: Work

    def __init__(self, scope: Scope, runtime: "Runtime", kind: Kind[Any], parts: list[bytes], work: Work) -> None:
        super().__init__(scope, runtime, kind, parts, work.function)
        self.work, self._kwargs = work, work.kwargs

    def _arguments(self) -> tuple[Any, ...]:
        return self.work.args

    def _reply(self, result: Any) -> bytes:
        return _saved_result(result, self.work.result)

    def _judge(self, error: BaseException) -> tuple[str, str]:
        return Run._judge(self, error)
