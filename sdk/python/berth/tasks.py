"""Work that runs outside its actor's turn, for as long as it needs. See docs/tasks.md."""

import contextvars
import dataclasses
import functools
import inspect
import typing
from collections.abc import Awaitable, Callable
from datetime import timedelta
from typing import TYPE_CHECKING, Any, Concatenate, Generic, ParamSpec, TypeVar, overload

from . import _json
from ._codec import codec_for, pack_message
from ._link import Scope, current
from ._time import Duration, seconds
from .calls import Named, Peer
from .errors import BerthError, EncodingError, StepError, TerminalError, WaitTimeout
from .functions import Event, TaskDefinition, TaskInfo, TaskRef, task_id

if TYPE_CHECKING:
    from .context import Context
    from .kind import Kind

P = ParamSpec("P")
S = TypeVar("S")
T = TypeVar("T")


class Work:
    """A function that the host will ask to have run, as a step or a transaction, perhaps more than once."""

    def __init__(self, function: Callable[..., Any], args: tuple[Any, ...], kwargs: dict[str, Any]) -> None:
        self.function, self.args, self.kwargs = function, args, kwargs
        self.variables = contextvars.copy_context()
        self.result = _result_type(function)
        self.error: BaseException | None = None


def _result_type(function: Callable[..., Any]) -> Any:
    while isinstance(function, functools.partial):
        function = function.func
    function = inspect.unwrap(function)
    if "return" not in getattr(function, "__annotations__", {}):
        return Any
    # Only this hint is resolved. The others need not name anything that exists at run time.
    holder = type("Result", (), {"__annotations__": {"result": function.__annotations__["return"]}})
    of = typing.get_type_hints(holder, getattr(function, "__globals__", {}), {})["result"]
    codec_for(of)
    return of


class Step:
    """What one try of a step can use.

    Attributes:
        key: Is the same in every try of this step, on any host. Give it to outside systems as an idempotency key.
        failures: Counts its earlier tries that raised an exception.
    """

    def __init__(self, scope: Scope) -> None:
        self._scope = scope
        self.key: str = scope.job["details"]["key"]
        self.failures: int = scope.job["details"]["failures"]

    def emit(self, value: Any) -> None:
        """Adds an event to the task's output. If the step runs again, readers are told to discard this try's."""
        self._scope.must_not_block("step.aemit")
        self._scope.ask("emit", pack_message(value, Any, "the event"))

    async def aemit(self, value: Any) -> None:
        await self._scope.aask("emit", pack_message(value, Any, "the event"))

    def actor(self, kind: Named | str, key: str) -> Peer:
        """Returns an actor to call, which may be the task's own. A call in another try does not take effect twice."""
        return Peer(self._scope, kind, key)

    def wait_cancelled(self, timeout: float | None = None) -> bool:
        """Is `time.sleep` for a plain `def`, which cannot be cancelled. It returns True once the run has ended."""
        return self._scope.wait_cancelled(timeout)


class Task(Generic[S]):
    """One run of a task.

    After a crash, a deploy, a move or a long wait, the task runs again from its first line, and each step that had
    finished returns its saved result at once. So whatever has an effect, takes time or may differ belongs in a step.
    A step is found by its name, so number those in a loop.

    A run that is to go on elsewhere or later is cancelled, as is one whose task is: it gets `asyncio.CancelledError`.
    """

    def __init__(self, scope: Scope) -> None:
        self._scope = scope
        self.id: str = scope.job["id"]
        self.key: str = scope.job["key"]
        self.generation: int = scope.job["generation"]
        self.host: str = scope.job["host"]

    @overload
    async def step(
        self, name: str, function: Callable[Concatenate[Step, P], Awaitable[T]], /, *args: P.args, **kwargs: P.kwargs
    ) -> T: ...
    @overload
    async def step(
        self, name: str, function: Callable[Concatenate[Step, P], T], /, *args: P.args, **kwargs: P.kwargs
    ) -> T: ...
    async def step(self, name: str, function: Callable[..., Any], /, *args: Any, **kwargs: Any) -> Any:
        """Runs `function(step, *args)` until it succeeds, saves its result, and only then returns that.

        The result has the type that the function declares, or else must be plain JSON. An exception is tried again
        after 1 s, and then twice as long each time. The last, or a TerminalError, is raised here as a StepError.
        """
        work = Work(function, args, kwargs)
        return await self._take("step", name, work.result, work=work)

    @overload
    async def transact(
        self,
        name: str,
        function: "Callable[Concatenate[Context[S], P], Awaitable[T]]",
        /,
        *args: P.args,
        **kwargs: P.kwargs,
    ) -> T: ...
    @overload
    async def transact(
        self, name: str, function: "Callable[Concatenate[Context[S], P], T]", /, *args: P.args, **kwargs: P.kwargs
    ) -> T: ...
    async def transact(self, name: str, function: Callable[..., Any], /, *args: Any, **kwargs: Any) -> Any:
        """Runs `function(ctx, *args)` as a handler, whose writes take effect exactly once.

        It is the only way for a task to read or change its actor.
        """
        work = Work(function, args, kwargs)
        return await self._take("transact", name, work.result, work=work)

    async def sleep(self, name: str, duration: Duration) -> None:
        """Ends once so long has passed since it was first reached. Meanwhile the actor may sleep too."""
        await self._take("sleep", name, Any, seconds=seconds(duration))

    async def wait_for_event(self, name: str, event: Event[T], *, timeout: Duration | None = None) -> T:
        """Takes the oldest such event that a handler has sent to this task, or raises WaitTimeout."""
        taken = await self._take("wait_for_event", name, event.of, event=event.name, seconds=_limit(timeout))
        return typing.cast(T, taken)

    async def wait_for_task(
        self, name: str, task: TaskRef, *, of: type[T] | Any = Any, timeout: Duration | None = None
    ) -> T:
        """Returns the result of any actor's task. Neither a timeout nor this task's end cancels that."""
        fields = {"kind": task.actor, "key": task.key, "id": task.id, "seconds": _limit(timeout)}
        return typing.cast(T, await self._take("wait_for_task", name, of, **fields))

    async def _take(self, op: str, name: str, result_type: Any, **fields: Any) -> Any:
        """Always decodes what was saved, so that the first run gets the same value as any later one."""
        inside = current.get()
        if inside and inside.job["role"] == "transaction":
            raise TerminalError(f"the step {name!r} is inside a transaction, which holds its actor's turn")
        try:
            answer = await self._scope.aask(op, name=name, of=inside.number if inside else 0, **fields)
            return codec_for(result_type).loads(_json.from_utf8(answer.parts[0]) or "null", "its result")
        except BerthError as error:
            raise (WaitTimeout if error.code == "timeout" else StepError)(name, error.code, error.detail) from None
        except EncodingError as error:
            raise TerminalError(f"the step {name!r}: {error}") from None


def _limit(timeout: Duration | None) -> float:
    """To the host, 0 is no limit."""
    return 0 if timeout is None else max(seconds(timeout), timedelta.resolution.total_seconds())


def task_info(described: dict[str, Any], result: bytes = b"") -> TaskInfo:
    return dataclasses.replace(TaskInfo(**described), _result=result)


class Tasks:
    """A handler's view of its actor's tasks. What it does takes effect only if the handler succeeds."""

    def __init__(self, scope: Scope, kind: "Kind[Any]") -> None:
        self._scope, self._kind = scope, kind

    def start(self, task: TaskDefinition[P, Any], /, *args: P.args, **kwargs: P.kwargs) -> TaskRef:
        """Starts one of the kind's tasks, once the handler's writes are saved."""
        if self._kind._tasks.get(task.name) is not task:
            raise ValueError(f"{task!r} is not a task of {self._kind.name}")
        started = self._scope.ask("start_task", task._signature.pack(args, kwargs), name=task.name)
        return TaskRef(self._kind.name, self._scope.job["key"], started.value)

    def cancel(self, task: TaskRef | str) -> bool:
        """Ends a task, and reports whether it was running."""
        return bool(self._scope.ask("cancel_task", id=task_id(task)).value)

    def send(self, task: TaskRef | str, event: Event[T], value: T) -> bool:
        """Keeps an event for a task until that waits for it, and reports whether the task is running."""
        data = _json.to_utf8(codec_for(event.of).dumps(value, "the event"))
        return bool(self._scope.ask("send_event", data, id=task_id(task), event=event.name).value)

    def emit(self, task: TaskRef | str, value: Any) -> bool:
        """Adds an event to a task's output exactly once, and reports whether the task is running."""
        return bool(self._scope.ask("emit_to", pack_message(value, Any, "the event"), id=task_id(task)).value)

    def get(self, task: TaskRef | str) -> TaskInfo | None:
        """Describes a task that is running, or has ended and is still kept."""
        answer = self._scope.ask("task", id=task_id(task))
        return task_info(answer.value, answer.parts[0]) if answer.value else None

    def running(self) -> list[TaskInfo]:
        """Lists them in the order of their starts."""
        return [task_info(described) for described in self._scope.ask("tasks").value or ()]
