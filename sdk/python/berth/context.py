"""A handler's view of its actor."""

import concurrent.futures
import dataclasses
import inspect
import typing
from collections.abc import Awaitable, Callable, Iterable
from datetime import UTC, datetime
from typing import TYPE_CHECKING, Any, Concatenate, Generic, ParamSpec, TypeVar

from ._codec import pack_message
from ._link import Frame, Link, Scope, checked, encode, join_handler
from ._time import Duration, from_millis, seconds
from .alarms import Alarms
from .calls import Named, Peer
from .errors import received
from .kv import KV
from .sockets import Connection, broadcast_fields, to_bytes
from .sql import SQL
from .tasks import Tasks, Work

if TYPE_CHECKING:
    from ._runtime import Runtime
    from .kind import Kind

P = ParamSpec("P")
S = TypeVar("S")
T = TypeVar("T")


class Context(Generic[S]):
    """What a method, a hook or a transaction is given. An actor runs one of those at a time, even while it awaits.

    All that a handler changes is saved together or not at all, and its caller hears nothing until that is on disk.
    One that raises an exception or overruns its time changes nothing. Its transaction ends when it returns: a later
    write is lost, and logged. To act later, set an alarm or start a task.

    What may have to wait has two forms, such as `emit` for a plain `def`, and `aemit` for an `async def`.
    """

    __slots__ = ("_kind", "_runtime", "_scope", "_state")

    def __init__(self, runtime: "Runtime", kind: "Kind[S]", scope: Scope, state: S) -> None:
        self._runtime, self._kind, self._scope = runtime, kind, scope
        self._state = state

    @property
    def state(self) -> S:
        """The typed state. Change it, or assign another. Do not keep it: a change after the handler would be lost."""
        self._scope.must_be_running()
        return self._state

    @state.setter
    def state(self, state: S) -> None:
        self._scope.must_be_running()
        self._state = state

    @property
    def key(self) -> str:
        return self._text("key")

    @property
    def id(self) -> str:
        """The actor's ID. A key that is destroyed and used again gets another."""
        return self._text("id")

    @property
    def generation(self) -> int:
        """Rises whenever the actor starts on a host. Give it to other systems as a fencing token."""
        return int(self._scope.job["generation"])

    @property
    def subject(self) -> str:
        """The claim "sub" of the token that let in this call or socket. It is empty if there is none."""
        return self._text("subject")

    @property
    def datacenter(self) -> str:
        return self._text("datacenter")

    @property
    def host(self) -> str:
        return self._text("host")

    @property
    def host_version(self) -> int:
        return int(self._scope.job.get("version", 0))

    @property
    def kv(self) -> KV[Any]:
        return KV(self._scope, self._kind._options["lazy"])

    @property
    def sql(self) -> SQL:
        return SQL(self._scope)

    @property
    def alarms(self) -> Alarms:
        return Alarms(self._scope, self.now, handled="on_alarm" in self._kind._hooks)

    @property
    def tasks(self) -> Tasks:
        return Tasks(self._scope, self._kind)

    def now(self) -> datetime:
        """Returns the time in UTC. Prefer it to `datetime.now`, since a test can move it."""
        return from_millis(self._scope.ask("now").value) if self._runtime.testing else datetime.now(UTC)

    def time_left(self) -> float:
        """Returns the seconds until the handler's deadline, or 0 once it has been given up on."""
        return float(self._scope.ask("time_left").value or 0)

    def wait_cancelled(self, timeout: float | None = None) -> bool:
        """Is `time.sleep` for a plain `def`, which cannot be cancelled. It returns True once it is given up on."""
        return self._scope.wait_cancelled(timeout)

    def sleep_after(self, idle: Duration) -> None:
        """Sets how long this actor may be idle before it sleeps, until it next does."""
        self._scope.write("sleep_after", seconds=seconds(idle))

    def actor(self, kind: Named | str, key: str, *, call_id: str | None = None) -> Peer:
        """Returns another actor to call. This one takes no other call meanwhile, so a cycle raises CallCycle.

        All of a handler's calls with one `call_id`, actor and method are one call, however often it repeats them.
        """
        return Peer(self._scope, kind, key, call_id)

    @property
    def streaming(self) -> bool:
        """Whether the caller takes what the handler emits."""
        return bool(self._scope.job.get("streaming"))

    def emit(self, part: Any) -> None:
        """Sends a part ahead of the result, if the caller has asked for a stream. It waits while that is far behind.

        A part is provisional, since the call may yet fail. A method that is a generator emits what it yields.
        """
        self._scope.must_not_block("ctx.aemit")
        self._scope.ask("emit", pack_message(part, Any, "the part"))

    async def aemit(self, part: Any) -> None:
        await self._scope.aask("emit", pack_message(part, Any, "the part"))

    def broadcast(self, message: str | bytes, *, exclude: Iterable[Connection] = (), ephemeral: bool = False) -> None:
        """Sends to every open connection, as `Connection.send` does. It costs the same however many there are."""
        self._scope.post("broadcast", to_bytes(message), **broadcast_fields(message, exclude, ephemeral))

    def connections(self) -> list[Connection]:
        return [Connection(self._scope, each.decode()) for each in self._scope.ask("connections").parts]

    def connection(self, connection_id: str) -> Connection | None:
        """Returns the one with an ID, if it is open."""
        is_open = self._scope.ask("connection", id=connection_id).value
        return Connection(self._scope, connection_id) if is_open else None

    def instance(self) -> "Instance[S]":
        """Returns the means to send and save outside any handler, which only a kind with `bound_sockets` has."""
        if not self._scope.bound:
            raise RuntimeError("only a kind with bound_sockets has an instance")
        number = self._scope.ask("instance").value
        kept = self._runtime.kept(number)
        return typing.cast(Instance[S], kept.setdefault(Instance, Instance(self._scope.link, number, self.id)))

    def _text(self, name: str) -> str:
        return str(self._scope.job.get(name, ""))


@dataclasses.dataclass(frozen=True)
class StateLoss:
    """What `on_state_lost` is told.

    Attributes:
        as_of: None if the state is empty. Otherwise it is an older one, with every write from before this time.
        from_backup: It is from a backup, or is the newest copy that any datacenter had after a loss.
    """

    as_of: datetime | None
    from_backup: bool


class Local(Generic[T]):
    """Something that each awake actor keeps in memory, and can make again from its state, such as a parsed document.

        @berth.Local
        def document(ctx: berth.Context[Room]) -> Document: ...

    An actor's value lasts until it sleeps or moves, or a handler fails that has got any of its locals. They are all
    dropped together, so one may be built from another. A value's `close` or `aclose` is then called, if it has one.
    """

    @typing.overload
    def __init__(self, build: Callable[[Context[Any]], Awaitable[T]]) -> None: ...
    @typing.overload
    def __init__(self, build: Callable[[Context[Any]], T]) -> None: ...
    def __init__(self, build: Callable[[Context[Any]], Any]) -> None:
        self._build = build

    def get(self, ctx: Context[Any]) -> T:
        """Returns this actor's value, and first makes it if there is none. Do not keep it beyond the handler."""
        if inspect.iscoroutinefunction(self._build):
            raise RuntimeError("the local is made by an `async def`: use `await local.aget(ctx)`")
        number = ctx._scope.ask("memory").value
        if self not in (kept := ctx._runtime.kept(number)):
            ctx._runtime.keep(number, self, self._build(ctx))
        return typing.cast(T, kept[self])

    async def aget(self, ctx: Context[Any]) -> T:
        number = ctx._scope.ask("memory").value
        if self not in (kept := ctx._runtime.kept(number)):
            value = self._build(ctx)
            ctx._runtime.keep(number, self, await value if inspect.isawaitable(value) else value)
        return typing.cast(T, kept[self])


class Instance(Generic[S]):
    """Lets code that runs outside any handler, such as a library's timer, send and save. Any thread may use it.

    All that goes through it, or through a Connection whose handler has returned, is queued behind the actor's calls,
    and takes effect in that order. If one of those fails, the instance ends: nothing later takes effect, the actor's
    locals are dropped, and its sockets close with 1012. It also ends when the actor leaves this host.

    Attributes:
        ended: Is done once it has. In a coroutine, await `asyncio.wrap_future` of it.
    """

    def __init__(self, link: Link, number: int, actor_id: str) -> None:
        self._link, self._number, self._actor_id = link, number, actor_id
        self.ended: concurrent.futures.Future[None] = _pending()

    def submit(
        self, function: Callable[Concatenate[Context[S], P], Any], /, *args: P.args, **kwargs: P.kwargs
    ) -> concurrent.futures.Future[None]:
        """Queues `function(ctx, *args)` to run as a handler does. The future is done once its writes are saved.

        If it has an exception that is not the function's own, they may have been saved all the same.
        A handler that waits for it runs out of time.
        """
        join_handler(self._actor_id)
        work, saved = Work(function, args, kwargs), _pending()

        def answered(answer: Frame) -> None:
            if problem := answer.header.get("error"):
                error = received("unavailable", problem.get("detail", "the host has stopped"), maybe=True)
                self._link.loop.call_soon_threadsafe(saved.set_exception, work.error or error)
            else:
                self._link.loop.call_soon_threadsafe(saved.set_result, None)  # its callbacks are the program's code

        ask = self._link.expect(answered, work)
        self._link.send(encode({"op": "late", "name": "submit", "of": self._number, "ask": ask}))
        return saved

    def broadcast(self, message: str | bytes, *, exclude: Iterable[Connection] = (), ephemeral: bool = False) -> None:
        """Queues a `Context.broadcast`. It does nothing once the instance has ended."""
        join_handler(self._actor_id)
        header = {"op": "late", "name": "broadcast", "of": self._number}
        self._link.send(encode(header | checked(broadcast_fields(message, exclude, ephemeral)), [to_bytes(message)]))

    def close(self) -> None:
        """Is called by the host, once the instance has ended."""
        self.ended.set_result(None)


def _pending() -> concurrent.futures.Future[None]:
    future: concurrent.futures.Future[None] = concurrent.futures.Future()
    future.set_running_or_notify_cancel()  # so that nobody who waits for it can cancel it
    return future
