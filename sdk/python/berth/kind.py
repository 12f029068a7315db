"""A kind of actor: its name, its state, and its functions."""

import inspect
import types
from collections.abc import Awaitable, Callable, Coroutine, Sequence
from datetime import datetime
from functools import cached_property
from typing import Any, Concatenate, Generic, ParamSpec, TypeVar, overload

from ._state import Layout, layout_for
from ._time import Duration, seconds
from .alarms import Alarm
from .context import Context, StateLoss
from .functions import Method, TaskDefinition, TaskInfo, check_name
from .sockets import Connection, ConnectRequest
from .tasks import Task

P = ParamSpec("P")
R = TypeVar("R")
S = TypeVar("S")

Done = Awaitable[object] | object
Hook = Callable[[Context[S]], Done]
ScheduleHook = Callable[[Context[S], datetime], Done]


class Kind(Generic[S]):
    """Describes the actors of one name. Its decorators add their methods, hooks, tasks and schedules.

    A function may be an `async def`, which runs on the host's event loop, or a plain `def`, which gets a thread.

    Args:
        name: By which callers know the kind.
        state: The type of its typed state, such as a dataclass or a pydantic model. A new actor starts with `state()`.
        migrations: Make the schema of each actor's database. Add to the end, and never change what has been deployed.
        sleep_after: How long an idle actor stays in memory.
        call_timeout: Bounds each run of a handler. It is at most 10 s.
        stream_timeout: Takes its place if the caller asks for a stream.
        stream_idle: Bounds how long such a handler may go without emitting.
        task_tries: How often a step, or a task between two steps, is tried before it has failed.
        keep_tasks: How long a task's result and output are kept after its end.
        lazy: Loads the keys on demand, so that an actor of any size wakes at once. It is off because a read may then
            wait for a node. Set it if actors may grow past about 1 MB, or use SQL (journal/loading-on-demand.md).
        replicated: Lets nothing out before it is in two datacenters. It is off because that adds a round trip to each
            write, and stops the kind in a cut. Set it if state must outlive its home (journal/replicated-calls.md).
        auto_failover: Has a replicated actor go on elsewhere a few seconds after its home is lost. It is off because
            such an actor stops in a cut. Set it if no operator is to be needed (journal/automatic-failover.md).
        follow_callers: Moves an actor to another datacenter once most of its calls have come from there for this long.
            It is off because a move ends streams. Set it if an actor's users move (journal/following-callers.md).
        bound_sockets: Closes each socket when its actor leaves the host. It is off so that sockets outlast a move or a
            deploy. Set it if the program keeps connections in memory (journal/bugs/late-send-leaves-gap.md).
        resume_tasks_after_loss: Has tasks go on from an older state, and not fail. It is off because steps that had
            finished then run again. Set it if every step is safe to repeat (journal/tasks.md).
        copy_shared_values: Gives each place its own copy of an object that the state holds twice, from the next call
            on. It is off because a program that means one object would get a wrong answer. Set it if the state keeps
            earlier versions of itself (journal/bugs/shared-object-is-split.md).
    """

    def __init__(
        self,
        name: str,
        state: type[S] = types.NoneType,  # type: ignore[assignment]
        *,
        namespace: str = "default",
        migrations: Sequence[str] = (),
        sleep_after: Duration = 30,
        call_timeout: Duration = 5,
        stream_timeout: Duration = 300,
        stream_idle: Duration = 60,
        task_tries: int = 5,
        keep_tasks: Duration = 3600,
        lazy: bool = False,
        replicated: bool = False,
        auto_failover: bool = False,
        follow_callers: Duration | None = None,
        bound_sockets: bool = False,
        resume_tasks_after_loss: bool = False,
        copy_shared_values: bool = False,
    ) -> None:
        if isinstance(migrations, str):
            raise TypeError("migrations is a list of strings")
        if auto_failover and not replicated:
            raise ValueError("auto_failover needs replicated=True, or a failover would lose answered writes")
        if seconds(call_timeout) > 10:
            raise ValueError(f"call_timeout is {seconds(call_timeout)} s, and the most is 10: do the work in a task")
        if follow_callers is not None and not 5 <= seconds(follow_callers) <= 24 * 3600:
            raise ValueError(f"follow_callers is {seconds(follow_callers)} s, and must be from 5 s to 24 hours")
        if task_tries < 1:
            raise ValueError("task_tries must be at least 1")
        self.name, self.namespace = check_name(name), check_name(namespace)
        self._state, self._copies_shared = state, copy_shared_values
        self._methods: dict[str, Method[..., Any]] = {}
        self._tasks: dict[str, TaskDefinition[..., Any]] = {}
        self._hooks: dict[str, Callable[..., Any]] = {}
        self._schedules: dict[str, tuple[Callable[..., Any], float | Callable[[datetime], datetime | None]]] = {}
        self._options: dict[str, Any] = {
            "migrations": list(migrations),
            "sleepAfter": _positive("sleep_after", sleep_after),
            "callTimeout": _positive("call_timeout", call_timeout),
            "streamTimeout": _positive("stream_timeout", stream_timeout),
            "streamIdle": _positive("stream_idle", stream_idle),
            "keepTasks": _positive("keep_tasks", keep_tasks),
            "taskTries": task_tries,
            "lazy": lazy,
            "replicated": replicated,
            "autoFailover": auto_failover,
            "followCallers": 0 if follow_callers is None else seconds(follow_callers),
            "boundSockets": bound_sockets,
            "resumeTasksAfterLoss": resume_tasks_after_loss,
        }

    @overload
    def method(
        self, function: Callable[Concatenate[Context[S], P], Coroutine[Any, Any, R]], *, name: str | None = None
    ) -> Method[P, R]: ...
    @overload
    def method(self, function: Callable[Concatenate[Context[S], P], R], *, name: str | None = None) -> Method[P, R]: ...
    def method(self, function: Callable[..., Any], *, name: str | None = None) -> Method[..., Any]:
        """Lets callers call a function. Its input is checked against its type hints, and refused if it does not fit.

        One parameter after the context is the call's whole body, and several are a JSON object with their names.
        A generator streams what it yields. For another name, write `kind.method(function, name="get-all")`.
        """
        method: Method[..., Any] = Method(self.name, name or function.__name__, function)
        self._add(self._methods, method.name, method)
        return method

    def task(
        self, function: Callable[Concatenate[Task[S], P], Coroutine[Any, Any, R]], *, name: str | None = None
    ) -> TaskDefinition[P, R]:
        """Lets handlers start a function as a task. It must be an `async def`, though its steps need not be."""
        if not inspect.iscoroutinefunction(function):
            raise TypeError(f"the task {function.__name__} must be an `async def`, so that a wait holds no thread")
        task: TaskDefinition[P, R] = TaskDefinition(self.name, name or function.__name__, function)
        self._add(self._tasks, task.name, task)
        return task

    def schedule(
        self,
        *,
        every: Duration | None = None,
        after: Callable[[datetime], datetime | None] | None = None,
        name: str | None = None,
    ) -> Callable[[ScheduleHook[S]], ScheduleHook[S]]:
        """Repeats a handler in every actor of the kind, which gets the time for which it was due.

        Give either an interval, or a function that returns the first time to run after a given one, or else None,
        as a cron library's does. A run is never early, its writes take effect once, and missed runs become one.
        """
        if (every is None) == (after is None):
            raise TypeError("give a schedule either `every` or `after`")
        times = after or _positive("every", every or 0)

        def add(function: ScheduleHook[S]) -> ScheduleHook[S]:
            self._add(self._schedules, check_name(name or function.__name__), (function, times))
            return function

        return add

    def on_wake(self, function: Hook[S]) -> Hook[S]:
        """Runs before the first call on each host. If it fails, so does that call, and the next tries again."""
        return self._hook("on_wake", function)

    def on_sleep(self, function: Hook[S]) -> Hook[S]:
        """Runs for at most 1 s when the actor stops in good order. A host that dies does not run it."""
        return self._hook("on_sleep", function)

    def on_destroy(self, function: Hook[S]) -> Hook[S]:
        """Runs for at most 2 s before the actor is destroyed. Its failure does not stop that."""
        return self._hook("on_destroy", function)

    def on_state_lost(
        self, function: Callable[[Context[S], StateLoss], Done]
    ) -> Callable[[Context[S], StateLoss], Done]:
        """Runs once if the actor's home has lost its state, or may have lost the last writes to it.

        It may mend the state, or do nothing to go on from there. With no such hook, calls fail with StateLost.
        """
        return self._hook("on_state_lost", function)

    def on_alarm(self, function: Callable[[Context[S], Alarm], Done]) -> Callable[[Context[S], Alarm], Done]:
        """Runs when an alarm is due. Its writes take effect once. If it fails it is tried again until it succeeds."""
        return self._hook("on_alarm", function)

    def on_task_end(self, function: Callable[[Context[S], TaskInfo], Done]) -> Callable[[Context[S], TaskInfo], Done]:
        """Runs after each task has completed, failed or been cancelled. It is tried again as `on_alarm` is."""
        return self._hook("on_task_end", function)

    def on_connect(
        self, function: Callable[[Context[S], Connection, ConnectRequest], Done]
    ) -> Callable[[Context[S], Connection, ConnectRequest], Done]:
        """Runs before a socket opens, and may already send on it. An exception refuses it."""
        return self._hook("on_connect", function)

    def on_message(
        self, function: Callable[[Context[S], Connection, str | bytes], Done]
    ) -> Callable[[Context[S], Connection, str | bytes], Done]:
        """Gets each connection's messages in order. An exception closes the socket with 1011."""
        return self._hook("on_message", function)

    def on_close(
        self, function: Callable[[Context[S], Connection, int, str], Done]
    ) -> Callable[[Context[S], Connection, int, str], Done]:
        """Runs with the code and the reason for every connection that was accepted, whoever has ended it."""
        return self._hook("on_close", function)

    def __repr__(self) -> str:
        return f"<Kind {self.namespace}/{self.name}>"

    def _hook(self, name: str, function: Callable[P, R]) -> Callable[P, R]:
        self._add(self._hooks, name, function)
        return function

    def _add(self, table: dict[str, Any], name: str, value: Any) -> None:
        if name in table:
            raise ValueError(f"{self.name} has {name} twice")
        table[name] = value

    @cached_property
    def _layout(self) -> Layout:
        return layout_for(self._state)

    @property
    def _takes_sockets(self) -> bool:
        return not self._hooks.keys().isdisjoint(("on_connect", "on_message", "on_close"))

    def _describe(self) -> dict[str, Any]:
        """Also resolves every type hint, so that one which cannot be encoded stops the host as it starts."""
        where: object = self
        try:
            _ = self._layout
            for declared in (*self._methods.values(), *self._tasks.values()):
                where = declared
                _ = declared._signature
        except Exception as error:
            error.add_note(f"in {where!r}")
            raise
        return self._options | {
            "name": self.name,
            "namespace": self.namespace,
            "methods": list(self._methods),
            "tasks": list(self._tasks),
            "hooks": list(self._hooks),
            "schedules": {name: 0 if callable(times) else times for name, (_, times) in self._schedules.items()},
        }


def _positive(name: str, duration: Duration) -> float:
    if (count := seconds(duration)) < 0.001:
        raise ValueError(f"{name} must be at least a millisecond")
    return count
