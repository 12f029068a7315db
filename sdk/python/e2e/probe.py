"""The Python host of the conformance suite. test/e2e/probe is its model, and says what each part is for."""

import asyncio
import contextlib
import copy
import os
import signal
import sys
import time
from collections.abc import Callable
from dataclasses import dataclass, field
from datetime import datetime
from typing import Any

import berth
from berth import ActorError, Alarm, Connection, ConnectRequest, Context, Kind, Step, Task

NAME, env = sys.argv[1], os.environ.get
DURABILITY: dict[str, Any] = {
    "replicated": bool(env("PROBE_REPLICATED") or env("PROBE_FAILOVER")),
    "auto_failover": bool(env("PROBE_FAILOVER")),
    "follow_callers": 5 if env("PROBE_FOLLOW") else None,
}


def say(*words: object) -> None:
    os.write(1, (" ".join(map(str, words)) + "\n").encode())


def exit_if(poison: bool) -> None:
    if poison and env("BERTH_HOST_VERSION") != "2":
        say("crashing")
        os._exit(3)


holders: set[asyncio.Event] = set()


def release() -> None:
    for event in holders:
        event.set()


async def released() -> None:
    """Waits for the next SIGUSR2."""
    holders.add(event := asyncio.Event())
    say("holding")
    try:
        await event.wait()
    finally:
        holders.discard(event)


async def hold_on(ctx: Context[Any], host: str | None) -> None:
    if host == ctx.host:
        try:
            await released()
        except asyncio.CancelledError:
            say("aborted")
            raise


def entries(ctx: Context[Any], prefix: str = "") -> str:
    return "".join(f"{key}={len(value)};" for key, value in ctx.kv.of(bytes).scan(prefix))


@dataclass
class State:
    count: int = 0
    log: str = ""


def main_kind() -> Kind[State]:
    limit = int(env("PROBE_CALL_TIMEOUT_MS", "9000")) / 1000
    kind = Kind(NAME, State, call_timeout=limit, bound_sockets=bool(env("PROBE_BOUND")), **DURABILITY)
    for add_part in (add_methods, add_calls, add_hooks, add_alarms, add_sockets):
        add_part(kind)
    return kind


def add(ctx: Context[State]) -> int:
    say("add", ctx.generation)
    ctx.state.count += 1
    return ctx.state.count


@berth.Local
def document(ctx: Context[State]) -> list[str]:
    return [ctx.kv.of(bytes).get("text", b"").decode()]


view = berth.Local(document.get)


def add_methods(kind: Kind[State]) -> None:
    kind.method(add)

    @kind.method
    async def get(ctx: Context[State]) -> State:
        return ctx.state

    @kind.method
    def who(ctx: Context[State]) -> str:
        return ctx.subject

    @kind.method
    def pad(ctx: Context[State], size: int) -> str:
        add(ctx)
        return "x" * size

    @kind.method
    async def hold(ctx: Context[State], host: str) -> int:
        count = add(ctx)
        await hold_on(ctx, host)
        return count

    @kind.method
    async def block(ctx: Context[State], host: str) -> int:
        if host == ctx.host:
            say("holding")
            os.read(0, 1)  # which blocks the event loop
        return ctx.state.count

    @kind.method
    async def read_for_ever(ctx: Context[State]) -> None:
        say("reading")
        while "never" not in ctx.kv:  # which blocks the event loop, though it reads the host's pings
            pass

    @kind.method
    async def take_a_second(ctx: Context[State]) -> int:
        await asyncio.sleep(1)
        return add(ctx)

    @kind.method
    def fail(ctx: Context[State], how: str) -> None:
        add(ctx)
        raw = ctx.kv.of(bytes)
        raw["failed"] = b""
        if how.startswith("large"):
            raw["large"] = bytes(3 << 20)
            while how == "large, then drain" and "failed" in raw:
                del raw["failed"]
        elif how == "unsavable":
            ctx.state.log = "\udcff"
        elif how == "panic":
            raise RuntimeError("a bug")
        else:
            raise ActorError("no")

    @kind.method
    def put(ctx: Context[State], values: dict[str, str | None]) -> None:
        for key, value in values.items():
            if value is None:
                del ctx.kv[key]
            else:
                ctx.kv.of(bytes)[key] = value.encode()

    kind.method(entries, name="scan")

    @kind.method
    def nap(ctx: Context[State]) -> None:
        ctx.sleep_after(0.001)

    @kind.method
    async def linger(ctx: Context[State]) -> None:
        waiting = asyncio.create_task(released())
        while not waiting.done():
            with contextlib.suppress(asyncio.CancelledError):
                await asyncio.shield(waiting)
        say("sees", ctx.state.count, entries(ctx))

    @kind.method
    def hang(ctx: Context[State]) -> None:
        say("hanging")
        time.sleep(3600)

    @kind.method
    def pause(ctx: Context[State], ms: int) -> int:
        time.sleep(ms / 1000)
        return add(ctx)

    @kind.method
    async def count(ctx: Context[State], to: int) -> int:
        add(ctx)
        emitted = 0
        try:
            while emitted != to:
                await ctx.aemit(emitted)
                emitted += 1
                if to < 0:
                    await asyncio.sleep(0.02)
        except BaseException:
            say("aborted")
            raise
        return ctx.state.count

    @kind.method
    def edit(ctx: Context[State], through: str, add: str) -> str:
        text = (view if through == "view" else document).get(ctx)
        text[0] += add
        ctx.kv.of(bytes)["text"] = text[0].encode()
        if add == "!":
            raise ActorError("no")
        return text[0]

    @kind.method
    def echo(ctx: Context[State], value: Any) -> Any:
        return value

    @kind.method
    def note(ctx: Context[State], text: str) -> str:
        ctx.state.log += text
        return ctx.state.log


def add_calls(kind: Kind[State]) -> None:
    @kind.method
    async def relay(ctx: Context[State], route: dict[str, Any]) -> int:
        if not (keys := route.get("keys")):
            return add(ctx)
        try:
            count = await ctx.actor(kind, keys[0]).acall(relay, {"keys": keys[1:]} if keys[1:] else {})
        except berth.CallCycle:
            return -1
        await hold_on(ctx, route.get("holdOn"))
        return count

    @kind.method
    async def tell(ctx: Context[State], order: dict[str, Any]) -> list[str]:
        first, replies = order["holdOn"] == ctx.host, []
        for text in order["first" if first else "second"]:
            named = order.get("named") or (order.get("renamed") and not first)
            try:
                replies.append(await ctx.actor(kind, "sink", call_id=text if named else None).acall("note", text))
            except berth.BerthError as error:
                if not (order.get("renamed") and "has not run it" in error.detail):
                    raise
                replies.append("refused")
        await hold_on(ctx, order["holdOn"])
        return replies


def add_hooks(kind: Kind[State]) -> None:
    def note_hook(ctx: Context[State], hook: str) -> None:
        exit_if(ctx.key == "crash-on-" + hook)
        if ctx.key == "hooked":
            ctx.state.log += hook + ";"

    kind.on_wake(lambda ctx: note_hook(ctx, "wake"))

    @kind.on_sleep
    async def sleep(ctx: Context[State]) -> None:
        note_hook(ctx, "sleep")
        say("slept")

    @kind.on_destroy
    def destroy(ctx: Context[State]) -> None:
        ctx.actor(kind, "witness").call("relay", {})

    def lost(ctx: Context[State], loss: berth.StateLoss) -> None:
        say("told", ctx.key)
        ctx.state.count += 1000
        if loss.from_backup and loss.as_of:
            ctx.state.log += f"restored {round(loss.as_of.timestamp() * 1000)};"

    if not NAME.endswith("-bare"):
        kind.on_state_lost(lost)


def add_alarms(kind: Kind[State]) -> None:
    @kind.method
    def remind(ctx: Context[State], name: str, ms: int) -> None:
        ctx.alarms.set(name, ms / 1000, name.upper())

    @kind.method
    def forget(ctx: Context[State], name: str) -> None:
        ctx.alarms.cancel(name)

    @kind.method
    async def alarms(ctx: Context[State]) -> str:
        return "".join(alarm.name + ";" for alarm in ctx.alarms)

    @kind.on_alarm
    def ring(ctx: Context[State], alarm: Alarm) -> None:
        if alarm.name == "flush":
            ctx.actor(kind, "batches").call("note", ctx.state.log)
            if alarm.failures == 0:
                say("sent")
                raise ActorError("not yet")
            ctx.state.log = ""
            return
        if alarm.name == "broken":
            raise ActorError("no\x1b[2J mail " + "€" * 200)
        ctx.state.log += f"{alarm.name} {alarm.payload(str)} {alarm.failures};"
        if alarm.name == "flaky" and alarm.failures == 0:
            raise ActorError("not yet")
        say("rang", alarm.name)


def add_sockets(kind: Kind[State]) -> None:
    kept: list[Connection] = []
    overran: list[bool] = []

    @kind.on_connect
    def connect(ctx: Context[State], conn: Connection, request: ConnectRequest) -> None:
        if not (who := request.query.get("name")):
            raise ActorError("no name")
        conn.attach(who)
        conn.send(f"hello {who}, one of {len(ctx.connections())}")

    @kind.on_message
    async def message(ctx: Context[State], conn: Connection, text: str | bytes) -> None:
        match text:
            case "bye":
                conn.close(4000, "bye")
            case "fail":
                raise ActorError("no")
            case "overrun once":
                if not overran:
                    overran.append(True)
                    with contextlib.suppress(asyncio.CancelledError):
                        await asyncio.Event().wait()
                ctx.broadcast("overran")
            case "wait":
                for _ in range(6):
                    await ctx.actor(kind, "slow").acall("pause", 200)
                ctx.broadcast("waited")
            case "keep":
                kept[:] = [conn]
                ctx.broadcast("kept")
            case "answer late":
                asyncio.get_running_loop().call_soon(conn.send, "late")
            case _:
                ctx.broadcast(f"{conn.attachment(str)}: {text!s}")

    kind.method(lambda ctx: kept[0].send("late"), name="sendKept")

    @kind.on_close
    def close(ctx: Context[State], conn: Connection, code: int, reason: str) -> None:
        ctx.broadcast(f"{conn.attachment(str)} left with {code}")


@dataclass
class Newer(State):
    added: str = ""


def newer_kind() -> Kind[Newer]:
    kind = Kind(NAME, Newer)
    kind.method(lambda ctx: ctx.state, name="get")

    @kind.method
    def extend(ctx: Context[Newer], text: str) -> None:
        ctx.state.added = text

    return kind


@dataclass
class Game:
    score: int = 0


@dataclass
class Table:
    games: list[Game] = field(default_factory=list)
    current: Game | None = None


def sharing_kind() -> Kind[Table]:
    kind = Kind(NAME, Table)

    @kind.method
    def get(ctx: Context[Table]) -> int:
        return next((i for i, game in enumerate(ctx.state.games) if game is ctx.state.current), -1)

    @kind.method
    def share(ctx: Context[Table]) -> None:
        ctx.state.current = Game()
        ctx.state.games = [Game(), *[ctx.state.current] * 500]

    @kind.method
    def score(ctx: Context[Table]) -> int:
        assert ctx.state.current
        ctx.state.current.score += 1
        return ctx.state.games[1].score

    def copy_current(ctx: Context[Table]) -> None:
        ctx.state.current = copy.copy(ctx.state.current)

    kind.method(copy_current, name="copy")
    return kind


def trailing_kind() -> Kind[State]:
    kind = Kind(NAME, State)
    kind.method(lambda ctx: f"{ctx.state.count} {entries(ctx)}", name="get")

    @kind.method
    async def trail(ctx: Context[State]) -> None:
        ctx.state.count += 1
        ctx.kv.of(bytes)["early"] = b""
        asyncio.get_running_loop().call_soon(ctx.kv.of(bytes).__setitem__, "late", b"")

    return kind


@dataclass
class Live:
    count: int = 0


def live_kind() -> Kind[Live]:
    kind = Kind(NAME, Live, bound_sockets=env("PROBE_LIVE") == "bound")
    kind.method(lambda ctx: ctx.state.count, name="get")
    timers: set[asyncio.Task[None]] = set()

    def save(ctx: Context[Live], n: int) -> None:
        ctx.state.count = n

    def refuse(ctx: Context[Live]) -> None:
        raise ActorError("as asked")

    async def tick(instance: berth.Instance[Live], conn: Connection) -> None:
        n = 0
        while not instance.ended.done():
            await asyncio.sleep(0.02)
            instance.submit(save, n := n + 1)
            conn.send(str(n))

    @kind.on_message
    async def message(ctx: Context[Live], conn: Connection, data: str | bytes) -> None:
        if isinstance(data, str) and data.startswith("cursor"):
            ctx.broadcast(data, ephemeral=True)
        elif data == "mixed":
            conn.send("1", ephemeral=True)
            conn.send("2")
            conn.send("3", ephemeral=True)
        elif data == "tick":
            timers.add(asyncio.create_task(tick(ctx.instance(), conn)))
        elif data == "fail":
            ctx.instance().submit(refuse)
            ctx.instance().broadcast("never")
        else:
            ctx.broadcast(data)

    def beat(ctx: Context[Live], at: datetime) -> None:
        ctx.state.count += 1
        say("beat of", ctx.key)

    if env("PROBE_LIVE") == "scheduled":
        kind.schedule(every=0.2)(beat)
    return kind


def lazy_kind() -> Kind[None]:
    kind: Kind[None] = Kind(NAME, lazy=env("PROBE_LAZY") != "no")
    kind.on_state_lost(lambda ctx, loss: None)
    kind.method(lambda ctx: None, name="get")

    @kind.method
    def fill(ctx: Context[None], order: dict[str, int]) -> int:
        for i in range(order["from"], order["from"] + order["keys"]):
            if size := order.get("bytes"):
                ctx.kv.of(bytes)[f"{i:08}"] = bytes([order.get("mark", 0)]) + os.urandom(size - 1)
            else:
                del ctx.kv[f"{i:08}"]
        return order["keys"]

    @kind.method
    async def mark(ctx: Context[None], order: dict[str, int]) -> int:
        value = await ctx.kv.of(bytes).aget(f"{order['from']:08}")
        return value[0] if value else -1

    async def add_up(ctx: Context[None], order: dict[str, Any]) -> str:
        start = f"{order['from']:08}" if order.get("from") else None
        scan = ctx.kv.of(bytes).ascan(start=start, reverse=order.get("reverse", False), limit=order.get("keys"))
        marks = {key: value[0] async for key, value in scan}
        return f"{len(marks)} {sum(marks.values())} {next(reversed(marks), '')}"

    @kind.method
    def sql(ctx: Context[None], statements: list[str], mark: int = 0, then: str = "", host: str = "") -> list[Any]:
        answers: list[Any] = []
        if mark:
            answers.append(ctx.kv.of(bytes).get("mark", b"").decode())
            ctx.kv["mark"] = mark
        for statement in statements:
            try:
                answers.append([list(row) for row in ctx.sql.execute(statement)])
            except berth.SQLError:
                answers.append("error")
        if then == "fail":
            raise ActorError("as ordered")
        if then == "die" and host == ctx.host:
            os.kill(os.getpid(), signal.SIGKILL)
        return answers

    @kind.method
    async def export(ctx: Context[None]) -> bytes:
        return await ctx.sql.aexport()

    kind.method(add_up, name="sum")
    return kind


Log = list[str]
go = berth.Event("go", str)


def task_kind() -> Kind[Log]:
    kind = Kind(NAME, Log, **DURABILITY)

    @kind.task
    async def work(task: Task[Log], stall_on: str) -> str:
        async def talk(step: Step) -> None:
            await step.aemit(1)
            await step.aemit(2)
            try:
                if task.host == stall_on:
                    await asyncio.Event().wait()
            except asyncio.CancelledError:
                say("aborted")
                raise

        def delegate(step: Step, word: str) -> berth.TaskRef:
            return step.actor(kind, "child").call(start, task="help", input=word)

        await task.step("plan", lambda step: say("planned"))
        await task.transact("keep", lambda ctx: ctx.state.append("kept"))
        await task.step("talk", talk)
        child = await task.step("delegate", delegate, await task.wait_for_event("approval", go))
        return await task.wait_for_task("join", child, of=str)

    @kind.task
    async def help(task: Task[Log], word: str) -> str:
        await task.sleep("think", 0.3)
        return word + "!"

    @kind.task
    async def fail(task: Task[Log], _: str) -> None:
        def ask(step: Step) -> None:
            raise ConnectionError("the model is down")

        await task.step("ask", ask)

    @kind.method
    def start(ctx: Context[Log], task: str, input: str) -> berth.TaskRef:
        tasks: dict[str, berth.TaskDefinition[[str], Any]] = {"work": work, "help": help, "fail": fail}
        return ctx.tasks.start(tasks[task], input)

    kind.method(lambda ctx: ctx.state, name="get")
    kind.method(lambda ctx, task: ctx.tasks.send(task, go, "yes"), name="approve")
    kind.method(lambda ctx, task: ctx.tasks.cancel(task), name="cancel")
    kind.on_task_end(lambda ctx, task: ctx.state.append(task.status))
    return kind


async def main() -> None:
    kinds: dict[str, Callable[[], Kind[Any]]] = {
        "PROBE_TRAILING": trailing_kind,
        "PROBE_SHARING": sharing_kind,
        "PROBE_TASKS": task_kind,
        "PROBE_LAZY": lazy_kind,
        "PROBE_LIVE": live_kind,
        "PROBE_NEWER": newer_kind,
    }
    asyncio.get_running_loop().add_signal_handler(signal.SIGUSR2, release)
    await berth.aserve(next((make for name, make in kinds.items() if env(name)), main_kind)())


asyncio.run(main())
