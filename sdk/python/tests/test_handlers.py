import asyncio
import contextlib
import sqlite3
import threading
from collections.abc import AsyncIterator, Iterator
from dataclasses import dataclass, field
from datetime import datetime, timedelta

import pytest

import berth
from berth import Context


@dataclass
class Notes:
    count: int = 0
    lines: list[str] = field(default_factory=list)


def new_kind(**options):
    return berth.Kind("notes", Notes, call_timeout=10, **options)


def test_a_call_that_fails_saves_nothing_and_says_only_what_was_meant_for_its_caller(host_of, caplog):
    kind = new_kind()
    errors = {
        "meant": berth.ActorError("no"),
        "bad": berth.BadRequest("no"),
        "bug": KeyError("secret"),
        "exit": SystemExit(),
    }

    @kind.method
    def fail(ctx: Context[Notes], how: str) -> None:
        ctx.state.count += 1
        ctx.kv["a"] = 1
        raise errors[how]

    a = host_of(kind).actor(kind, "a")
    for how, error in {
        "meant": berth.ActorError,
        "bad": berth.BadRequest,
        "bug": berth.ActorPanic,
        "exit": berth.ActorPanic,
    }.items():
        with pytest.raises(error) as failure:
            a.call(fail, how)
        assert "secret" not in str(failure.value)
        assert not failure.value.retryable
        assert not failure.value.maybe_executed
    assert (a.state, a.kv()) == (Notes(), {})
    assert "raise errors[how]" in caplog.text
    assert "KeyError: 'secret'" in caplog.text


def test_parameters_are_the_body_or_its_members(host_of):
    kind = new_kind()

    @kind.method
    async def one(ctx: Context[Notes], by: int = 1) -> int:
        return by

    @kind.method
    def two(ctx: Context[Notes], at: datetime, times: int = 2) -> list[datetime]:
        return [at] * times

    @kind.method
    def raw(ctx: Context[Notes], data: bytes) -> bytes:
        return data[::-1]

    a = host_of(kind).actor(kind, "a")
    assert [a.call(one), a.call(one, by=5), a.call("one", 7)] == [1, 5, 7]
    assert a.call(two, datetime(2027, 1, 1)) == [datetime(2027, 1, 1)] * 2
    assert a.call("two", at="2027-01-01", times=1) == ["2027-01-01T00:00:00"]
    assert a.call(raw, b"\xff1") == b"1\xff"
    with pytest.raises(berth.BadRequest, match="where int is declared"):
        a.call("one", "5")
    with pytest.raises(TypeError):
        a.call(one, 1, 2)


def test_a_large_state_is_never_that_of_a_call_that_was_not_saved(host_of):
    kind = new_kind()

    @kind.method
    def write(ctx: Context[Notes], line: str, too_much: bool = False) -> None:
        ctx.state.lines.append(line * 5000)
        if too_much:  # which only the host refuses, after the package has cached the state
            ctx.kv.of(bytes)["large"] = bytes(3 << 20)

    @kind.method
    def read(ctx: Context[Notes]) -> str:
        return "".join(line[0] for line in ctx.state.lines)

    kind.on_state_lost(lambda ctx, loss: None)
    a = host_of(kind).actor(kind, "a")
    a.call(write, "a")
    older = a.backup()
    with pytest.raises(berth.BadRequest, match="too_large"):
        a.call(write, "b", too_much=True)
    assert a.call(read) == "a"
    a.call(write, "c")
    assert a.call(read) == "ac"
    a.roll_back(older)
    assert a.call(read) == "a"


@pytest.mark.parametrize("lazy", [False, True])
def test_a_scan_sees_its_own_writes_ahead_of_it(host_of, lazy):
    kind = new_kind(lazy=lazy)
    keys = [f"{i:03}" for i in range(200)]

    @kind.method
    def check(ctx: Context[Notes]) -> None:
        numbers = ctx.kv.of(int, "n/")
        numbers.update({key: int(key) for key in keys})
        ctx.kv["other"] = "x" * 300_000  # which fills a page
        assert len(list(ctx.kv.scan(reverse=True))) == 201
        assert (list(numbers), len(ctx.kv), "other" in ctx.kv, numbers.get("none")) == (keys, 201, True, None)
        assert [key for key, _ in numbers.scan(reverse=True)] == keys[::-1]
        assert [n for _, n in numbers.scan("1", start="150", reverse=True, limit=40)] == list(range(150, 110, -1))
        for reverse, step in ((False, 1), (True, -1)):
            seen = []
            for key, n in numbers.scan(reverse=reverse):
                seen.append(key)
                del numbers[f"{n + step * (1 + reverse):03}"]
            assert seen == (keys[198::-4] if reverse else keys[::2])

    host_of(kind).actor(kind, "a").call(check)


def test_what_may_wait_is_refused_on_the_event_loop(host_of, caplog):
    kind = new_kind(lazy=True)
    waits = [
        lambda c: c.kv["a"],
        lambda c: c.sql.execute("select 1"),
        lambda c: c.actor(kind, "b").call("x"),
        lambda c: c.emit(1),
    ]

    @kind.method
    async def block(ctx: Context[Notes]) -> int | None:
        for wait in waits:
            with pytest.raises(RuntimeError, match="would block the event loop"):
                wait(ctx)
        return await ctx.kv.aget("a", 3)

    assert host_of(kind).actor(kind, "a").call(block) == 3


def test_calls_nest_deeper_than_any_pool_of_threads(host_of):
    kind = new_kind()
    together = threading.Barrier(40)

    @kind.method
    def meet(ctx: Context[Notes]) -> int:
        return together.wait(60)

    @kind.method
    async def gather(ctx: Context[Notes]) -> list[int]:
        return sorted(await asyncio.gather(*(ctx.actor(kind, str(i)).acall(meet) for i in range(40))))

    @kind.method
    def loop_back(ctx: Context[Notes]) -> str:
        with pytest.raises(berth.CallCycle) as cycle:
            ctx.actor(kind, ctx.key).call(meet)
        return cycle.value.code

    a = host_of(kind).actor(kind, "a")
    assert a.call(gather) == list(range(40))
    assert a.call(loop_back) == "call_cycle"


def test_a_call_fails_if_its_next_run_sends_another_body_where_the_first_wrote(host_of):
    kind, amounts = new_kind(), iter([1, 2])

    @kind.method
    def charge(ctx: Context[Notes], amount: int) -> None:
        ctx.state.count += amount

    @kind.method
    def order(ctx: Context[Notes]) -> None:
        ctx.actor(kind, "account").call(charge, next(amounts))
        raise berth.ActorError("the run ends unsaved")

    @kind.method
    def order_twice(ctx: Context[Notes]) -> None:
        for _ in range(2):
            with contextlib.suppress(berth.BerthError):
                ctx.actor(kind, "shop", call_id="only").call(order)

    host = host_of(kind)
    with pytest.raises(berth.BerthError, match=r"idempotency_key_reused.*give each call an ID"):
        host.actor(kind, "front").call(order_twice)
    assert host.actor(kind, "account").state.count == 1


def test_a_handler_that_overruns_is_cancelled_and_saves_nothing(host_of):
    kind, cancelled = berth.Kind("slow", Notes, call_timeout=0.2), threading.Semaphore(0)

    @kind.method
    async def on_loop(ctx: Context[Notes]) -> None:
        ctx.state.count += 1
        try:
            await asyncio.Event().wait()
        except asyncio.CancelledError:
            cancelled.release()

    @kind.method
    def on_thread(ctx: Context[Notes]) -> None:
        ctx.state.count += 1
        if ctx.wait_cancelled():
            cancelled.release()

    a = host_of(kind).actor(kind, "a")
    for method in (on_loop, on_thread):
        for _ in range(30):  # on a busy machine its time may be up before it starts
            with pytest.raises(berth.BerthError, match="timeout"):
                a.call(method)
            if cancelled.acquire(timeout=2):
                break
        else:
            pytest.fail("the handler was never cancelled")
    assert a.state == Notes()


def test_a_context_that_is_kept_changes_nothing(host_of, caplog):
    kind, kept = new_kind(), []
    kind.method(lambda ctx: kept.append((ctx, ctx.state)), name="keep")
    a = host_of(kind).actor(kind, "a")
    a.call("keep")
    [(ctx, state)] = kept
    state.count = 5
    ctx.kv["late"] = 1
    for read in (lambda: ctx.kv["late"], lambda: ctx.state):
        with pytest.raises(RuntimeError, match="after its handler had returned"):
            read()
    a.call("keep")
    assert (kept[1][1], a.kv()) == (Notes(), {})
    assert "was lost, because its handler had returned" in caplog.text


def test_generators_stream(host_of):
    kind = new_kind()

    @kind.method
    def on_thread(ctx: Context[Notes], n: int) -> Iterator[timedelta]:
        yield from map(timedelta, range(n))
        ctx.state.count += 1

    @kind.method
    async def on_loop(ctx: Context[Notes]) -> AsyncIterator[Notes]:
        yield ctx.state

    a = host_of(kind).actor(kind, "a")
    assert a.stream(on_thread, 2) == [timedelta(0), timedelta(1)]
    assert a.stream(on_loop) == [Notes(1)]


def test_a_generator_is_closed_before_its_call_fails(host_of):
    kind, closed = new_kind(), []

    @kind.method
    def on_thread(ctx: Context[Notes]) -> Iterator[int]:
        try:
            yield "no number"
        finally:
            closed.append(ctx.state.count)

    @kind.method
    async def on_loop(ctx: Context[Notes]) -> AsyncIterator[int]:
        try:
            yield "no number"
        finally:
            closed.append(ctx.state.count)

    a = host_of(kind).actor(kind, "a")
    for method in (on_thread, on_loop):
        with pytest.raises(berth.ActorPanic):
            a.stream(method)
    assert closed == [0, 0]


def test_a_name_of_the_wrong_type_fails_its_call_and_not_its_host(host_of):
    kind = new_kind()
    kind.on_alarm(lambda ctx, alarm: None)

    @kind.method
    def misuse(ctx: Context[Notes]) -> int:
        for wrong in (
            lambda: ctx.actor(kind, 7).call("misuse"),
            lambda: ctx.actor(kind, "b", call_id=7).call("misuse"),
            lambda: ctx.alarms.cancel(7),
            lambda: ctx.connection(7),
            lambda: ctx.broadcast("hello", ephemeral=1),
            lambda: next(ctx.kv.scan(limit=2.5)),
        ):
            with pytest.raises(TypeError, match="must be of the type"):
                wrong()
        return 1

    assert host_of(kind).actor(kind, "a").call(misuse) == 1


def test_alarms_and_schedules_run_on_the_tests_clock(host_of):
    kind = new_kind()

    @kind.method
    def remind(ctx: Context[Notes]) -> list[str]:
        ctx.alarms.set("later", timedelta(minutes=90), Notes(7), of=Notes)
        ctx.alarms.set("never", ctx.now())
        ctx.alarms.cancel("never")
        with pytest.raises(ValueError, match="no time zone"):
            ctx.alarms.set("naive", datetime(2000, 1, 1))
        return [alarm.name for alarm in ctx.alarms]

    kind.on_alarm(lambda ctx, alarm: ctx.state.lines.append(f"{alarm.payload(Notes).count} at {ctx.now():%H:%M}"))

    @kind.schedule(every=timedelta(hours=1))
    def hourly(ctx: Context[Notes], at: datetime) -> None:
        ctx.state.lines.append(f"{at:%H:%M}")

    @kind.schedule(after=lambda at: once if at < once else None)
    async def only_once(ctx: Context[Notes], at: datetime) -> None:
        ctx.state.lines.append("once")

    once = datetime.fromisoformat("2000-01-01T00:10Z")
    host = host_of(kind)
    a = host.actor(kind, "a")
    assert a.call(remind) == ["later"]
    a.crash()
    host.advance(timedelta(hours=2))
    assert a.state.lines == ["once", "01:00", "7 at 01:30", "02:00"]


def test_locals_last_until_a_failure_or_sleep_and_are_then_closed(host_of):
    kind, closed = new_kind(), threading.Semaphore(0)

    class Index(list):
        def close(self):
            closed.release()

    @berth.Local
    async def index(ctx: Context[Notes]) -> Index:
        return Index()

    @kind.method
    async def add(ctx: Context[Notes], word: str) -> int:
        (await index.aget(ctx)).append(word)
        if word == "!":
            raise berth.ActorError("no")
        return len(await index.aget(ctx))

    a = host_of(kind).actor(kind, "a")
    assert [a.call(add, "a"), a.call(add, "b")] == [1, 2]
    with pytest.raises(berth.ActorError):
        a.call(add, "!")
    assert closed.acquire(timeout=60)
    assert a.call(add, "a") == 1
    a.sleep()
    assert closed.acquire(timeout=60)


def test_sockets_outlive_a_crash_and_close_rather_than_skip_a_message(host_of):
    kind, kept = new_kind(), []
    kind.on_connect(lambda ctx, conn, request: conn.attach(request.query["name"]))

    @kind.on_message
    def relay(ctx: Context[Notes], conn: berth.Connection, message: str | bytes) -> None:
        kept.append(conn)
        ctx.broadcast(message if isinstance(message, bytes) else f"{conn.attachment()}: {message}", exclude=[conn])

    @kind.method
    def send_late(ctx: Context[Notes]) -> None:
        kept[0].send("lost")
        ctx.broadcast("after the gap")

    a = host_of(kind).actor(kind, "a")
    ada, bob = a.connect(name="ada é"), a.connect(name="bob")
    ada.send("hello")
    a.crash()
    bob.send(b"\xff")
    assert (ada.received(), bob.received()) == ([b"\xff"], ["ada é: hello"])
    a.call(send_late)
    assert (ada.received(), ada.closed[0], bob.received()) == ([], 1012, ["after the gap"])


def test_what_an_instance_queues_takes_effect_in_order_or_ends_it(host_of):
    kind, instances = new_kind(bound_sockets=True), []
    kind.on_connect(lambda ctx, conn, request: instances.append(ctx.instance()))

    def add(ctx: Context[Notes], by: int) -> None:
        ctx.state.count += 1 // by

    host = host_of(kind)
    a = host.actor(kind, "a")
    ada, [instance] = a.connect(), instances
    saved = instance.submit(add, 1)
    instance.broadcast("saved")
    failed = instance.submit(add, 0)
    instance.broadcast("never")
    host.run_until(lambda: ada.closed)
    assert saved.result(60) is None
    assert isinstance(failed.exception(60), ZeroDivisionError)
    assert instance.ended.result(60) is None
    assert (ada.received(), ada.closed[0], a.state.count) == (["saved"], 1012, 1)


@dataclass
class Post:
    id: int
    pinned: bool
    body: bytes | None


def test_sql_keeps_its_values_and_is_saved_with_the_call(host_of):
    kind = new_kind(lazy=True, migrations=["create table posts(id integer primary key, pinned, body)"])
    values = [None, -(2**63), 0.1, float("inf"), "é\x00", b"", b"\xff"]

    @kind.method
    def post(ctx: Context[Notes], fails: bool) -> None:
        assert ctx.sql.execute("select " + ",".join("?" * len(values)), values) == [tuple(values)]
        for value in (2**63, float("nan"), "\ud800", datetime.now()):
            with pytest.raises(berth.EncodingError):
                ctx.sql.execute("select ?", [value])
        assert ctx.sql.execute("insert into posts values (1, true, ?)", [b"\xff"]).changes == 1
        with pytest.raises(berth.SQLConstraintError):
            ctx.sql.execute("insert into posts (id) values (1)")
        if fails:
            raise berth.ActorError("no")

    @kind.method
    async def read(ctx: Context[Notes]) -> tuple[list[Post], bytes]:
        return (await ctx.sql.aexecute("select * from posts")).of(Post), await ctx.sql.aexport()

    a = host_of(kind).actor(kind, "a")
    with pytest.raises(berth.ActorError):
        a.call(post, True)
    a.call(post, False)
    a.crash()
    posts, file = a.call(read)
    assert posts == [Post(1, True, b"\xff")]
    plain = sqlite3.connect(":memory:")
    plain.deserialize(file)
    assert plain.execute("select id from posts").fetchall() == [(1,)]
    plain.close()


def test_what_a_handler_sends_through_a_kept_connection_does_not_outlive_its_failure(host_of):
    kind, kept = new_kind(bound_sockets=True), []
    kind.on_connect(lambda ctx, conn, request: kept.append(conn))

    @kind.method
    def tell(ctx: Context[Notes], text: str) -> None:
        kept[0].send(text)
        if text == "undone":
            raise berth.ActorError("no")

    a = host_of(kind).actor(kind, "a")
    ada = a.connect()
    a.call(tell, "done")
    with pytest.raises(berth.ActorError):
        a.call(tell, "undone")
    assert (ada.received(), ada.closed[0]) == (["done"], 1012)
