#!/usr/bin/env python3
"""The audit's host in Python, and its bridge to the Python client. main.go and its neighbours are the model.

It needs the package berth, as bin/python has it, and the command at $BERTH_COMMAND.
"""

import asyncio
import base64
import concurrent.futures
import contextlib
import dataclasses
import itertools
import json
import os
import pathlib
import random
import string
import sys
import threading
import time
import urllib.parse
from dataclasses import dataclass, field
from datetime import timedelta

import berth

env = os.environ.get
STORIES, LIVE, KICKED = bool(env("AUDIT_STORIES")), bool(env("AUDIT_LIVE")), 4001
now = time.monotonic_ns


@dataclass
class Slot:
    Head: str = ""
    Size: int = 0


@dataclass
class State:
    N: int = 0
    Head: str = ""
    Slots: dict[str, Slot] = field(default_factory=dict)
    Shelf: str = ""
    Salt: str = ""
    Taken: bool = False
    Ratio: float = 0


class Order(dict):
    """A field that was left out is zero, as in Go."""

    def __getattr__(self, name):
        return self.get(name) or ("" if name in ("Name", "Relation") else 0)


def token():
    return base64.b32encode(os.urandom(10)).decode()[:14]


def filler(head, size):
    return (f"{head}/" * (size // (len(head) + 1) + 1))[:size].encode()


def encode(value):
    return json.dumps(value, separators=(",", ":")).encode()


def since_boot(at):
    """Turns a time into a reading of the monotonic clock."""
    readings = [(now(), time.time_ns(), now()) for _ in range(4)]
    before, wall, _ = min(readings, key=lambda reading: reading[2] - reading[0])
    return round(at.timestamp() * 1000) * 1_000_000 - (wall - before)


def aside(what, head, seq):
    return json.dumps({"What": what, "Head": head, "Seq": seq})


def open_log(path):
    return os.open(path, os.O_CREAT | os.O_WRONLY | os.O_APPEND, 0o644)


checked = berth.Local(lambda ctx: [])


def torn(ctx):
    """Each generation compares its whole key-value space with its typed state, once."""
    raw = ctx.kv.of(bytes)
    if "poison" in raw:
        return "the write of a failed handler is there"
    if (done := checked.get(ctx)) or "shelf" in ctx.key:
        return ""
    done.append(True)
    found = {key: value for key, value in raw.scan() if key != "noise"}
    wanted = {key: filler(slot.Head, slot.Size) for key, slot in ctx.state.Slots.items()}
    return "" if found == wanted else f"the entries {sorted(found)} are not as the typed state expects"


def shelved(state, i):
    return filler(f"{state.Salt}{i:03}{state.Shelf[i]}", [0, 20, 300, 300, 700, 1200, 12_000][i % 7])


def restock(ctx, writes):
    state, raw = ctx.state, ctx.kv.of(bytes)

    def put(i):
        letter = random.choice(["-", random.choice(string.ascii_letters), random.choice(string.ascii_letters)])
        state.Shelf = state.Shelf[:i] + letter + state.Shelf[i + 1 :]
        if letter == "-":
            del raw[f"z{i:03}"]
        else:
            raw[f"z{i:03}"] = shelved(state, i)

    if not state.Shelf:
        state.Salt = state.Head if writes else state.Salt
        for i in range(300 if writes else 0):
            put(i)
        return ""
    for row in random.choices(range(30), k=3):
        if writes and random.randrange(3):
            put(row * 10 + random.randrange(10))
        i = random.choice([row * 10 + random.randrange(10), random.randrange(300)])
        if raw.get(f"z{i:03}") != (None if state.Shelf[i] == "-" else shelved(state, i)):
            return f"z{i:03} should hold {state.Shelf[i]}"
        start, reverse = random.choice([None, f"z{i // 10:02}{random.randrange(10)}"]), random.random() < 0.5
        limit, first = random.choice([None, None, 1, 4]), i // 10 * 10
        wanted = [(f"z{n:03}", shelved(state, n)) for n in range(first, first + 10) if state.Shelf[n] != "-"]
        wanted = [each for each in wanted if start in (None, each[0]) or (each[0] > start) != reverse]
        if (
            list(raw.scan(f"z{i // 10:02}", start=start, reverse=reverse, limit=limit))
            != sorted(wanted, reverse=reverse)[:limit]
        ):
            return f"a scan from {start}, with reverse={reverse} and limit={limit}, is wrong"
    return ""


def post(ctx, parent):
    """Requires that the database has a row for each of the actor's last 40 writes but this one, and then adds that."""
    state, wrote = ctx.state, ctx.state.Head != parent
    rows = ctx.sql.execute(
        "select count(*), coalesce((select head from ledger order by n desc limit 1), '') from ledger"
    )
    if rows != [(min(state.N - wrote, 40), parent)]:
        return f"the ledger has {rows}, after {parent}"
    if wrote:
        values = state.N, state.Head, filler(state.Head, random.randrange(9000)), state.N - 40
        ctx.sql.execute("insert into ledger values (?, ?, ?); delete from ledger where n = ?", values)
    return ""


def look(ctx):
    found = {f"alarm {alarm.name}": alarm.payload(bytes).decode() for alarm in ctx.alarms}
    found |= {f"conn {conn.id}": conn.attachment(bytes).decode() for conn in ctx.connections()}
    return {"Found": found, "Owes": bool(found)} if ctx.time_left() else {}


def had(e, entry, value):
    if "Found" in e:
        e["Found"].pop(entry, None)
        e["Found"] |= {entry: value} if value else {}


def leaves(e, entry, value):
    if STORIES:
        e["Changes"] = {entry: value}


def step(kind, ctx, what, o, finish=None):
    """Is the body of every handler. `finish` may add to the record before it is logged."""
    state = ctx.state
    e = {"At": now(), "Op": o.Op, "What": what, "ID": ctx.id, "Key": f"{kind}/{ctx.key}", "Host": ctx.host}
    e |= {"DC": ctx.datacenter, "Gen": ctx.generation, "Version": ctx.host_version, "Pid": os.getppid()}
    e |= {"Parent": state.Head, "Name": o.Name, "Seq": o.Seq} | (look(ctx) if STORIES else {})
    e["Torn"] = torn(ctx)
    if what != "get":
        state.N, state.Head = state.N + 1, token()
        key = f"fat{state.N % 12}" if o.Fat else f"small{state.N % 3}"
        state.Slots[key] = Slot(state.Head, 15 + o.Fat)
        ctx.kv.of(bytes)[key] = filler(state.Head, 15 + o.Fat)
        if o.Noise:
            ctx.kv.of(bytes)["noise"] = os.urandom(o.Noise)
    if "shelf" in ctx.key:
        e["Torn"] = e["Torn"] or restock(ctx, what != "get")
    if "ledger" in ctx.key:
        e["Torn"] = e["Torn"] or post(ctx, e["Parent"])
    e |= {"N": state.N, "Head": state.Head, "Pad": o.Pad if what == "message" and LIVE else 0}
    try:
        if finish:
            finish(e)
    finally:
        if STORIES and not ctx.time_left():  # it was given up on, and its reads may have failed
            e["Torn"] = ""
        e["Ended"] = now()
        os.write(EXECS, encode(e) + b"\n")
    line = encode({name: value for name, value in e.items() if name not in ("Found", "Changes")}) + b"\n"
    if kind in "srio" and what not in ("get", "connect"):
        ctx.broadcast((line + filler(state.Head, e["Pad"])).decode().strip())
        if ctx.key.startswith("cursors"):
            ctx.broadcast(aside("ephemeral", state.Head, 0), ephemeral=True)
    if (work := max(o.Work, o.Until - now())) > 0:
        time.sleep(work / 1e9)
    return line + filler(state.Head, o.Pad)


def later(nanoseconds, function, *args):
    timer = threading.Timer(nanoseconds / 1e9, function, args)
    timer.daemon = True
    timer.start()


def act(ctx, what, o, e):
    """Does what a method does beside its write."""
    match what:
        case "fail":
            ctx.kv.of(bytes)["poison"] = b"!"
        case "set":
            due = ctx.now() + timedelta(milliseconds=o.In // 1_000_000)
            due = due.replace(microsecond=due.microsecond // 1000 * 1000)
            e["Due"], e["Wall"] = e["At"] + o.In, round(due.timestamp() * 1000)
            ctx.alarms.set(o.Name, due, e["Head"].encode(), of=bytes)
            leaves(e, f"alarm {o.Name}", e["Head"])
        case "cancel":
            ctx.alarms.cancel(o.Name)
            leaves(e, f"alarm {o.Name}", "")
        case "take" | "release":
            ctx.state.Taken = what == "take"
        case "late":
            later(1e8, ctx.kv.of(bytes).__setitem__, "poison", b"!")
        case "unsavable":
            ctx.state.Ratio = float("nan")
        case "chain" if o.Relation:
            first, _, rest = o.Relation.partition(" ")
            ctx.actor(*first.split("/", 1)).call(CALLS["chain"], encode({"Relation": rest}))
        case "relay":
            name = "" if o.Name == "fickle" and ctx.generation % 2 == 0 else o.Name
            ids = [None] * (name in ("", "both")) + [name] * (ctx.generation % 3 + 1) * bool(name)
            for call_id in ids:
                other = ctx.actor(*o.Relation.split("/", 1), call_id=call_id)
                reply = other.call(CALLS["get" if o.In else "add"], encode({"Op": -o.Op, "Work": o.In}))
            e["Inner"] = json.loads(reply)


CALLS = {}
"""A declaration of each method, by which callers know that it takes and returns bytes."""


def add_method(kind, what):
    def method(ctx, body: bytes) -> bytes:
        o = Order(json.loads(body))
        if what == "take" and ctx.state.Taken:
            return step(kind.name, ctx, "get", o)
        reply = step(kind.name, ctx, what, o, lambda e: act(ctx, what, o, e))
        if what == "fail":
            raise berth.ActorError(f"as ordered by {o.Op}. Nothing is saved")
        if what == "relay" and o.Fails:
            raise berth.ActorError("as ordered")
        if what == "panic":
            raise RuntimeError("as ordered")
        for i in range(o.Seq if what == "stream" else 0):
            ctx.emit(f"{ctx.state.Head} {i}".encode())
            time.sleep(0.02)
        if what == "stream" and o.Fails:
            os._exit(3)
        return reply

    CALLS[what] = kind.method(method, name=what)


def add_sockets(kind):
    def name_of(conn):
        return conn.attachment(bytes).decode().partition(" ")[0]

    @berth.Local
    def timer(ctx):
        instance = ctx.instance()

        def tick():
            for n in itertools.count(1):
                if concurrent.futures.wait([instance.ended], n % 3 / 10).done:
                    return
                instance.submit(lambda ctx, n: step(kind.name, ctx, "tick", Order(Seq=n)) and None, n)
                instance.broadcast(aside("timer", "", n))

        later(0, tick)

    @kind.on_connect
    def connect(ctx, conn, request):
        name = request.query.get("name", "")

        def finish(e):
            e["Conn"] = conn.id
            had(e, f"conn {conn.id}", "")
            leaves(e, f"conn {conn.id}", name)

        if kind.name == "i":
            timer.get(ctx)
        conn.attach(name.encode(), of=bytes)
        line = step(kind.name, ctx, "connect", Order(Name=name), finish).decode().strip()
        conn.send(line)
        ctx.broadcast(line, exclude=[conn])
        if name.startswith("unwanted-"):
            raise berth.ActorError("as ordered")

    @kind.on_message
    def message(ctx, conn, data):
        def finish(e):
            e["Conn"] = conn.id
            if name_of(conn) != o.Name:
                e["Torn"] = f"the attachment is {conn.attachment(bytes)}"
            if o.Closes or o.Attaches:
                leaves(e, f"conn {conn.id}", "" if o.Closes else f"{o.Name} {e['Head']}")

        if (o := Order(json.loads(data))).Cursor:
            ctx.broadcast(aside("cursor", ctx.state.Head, 0), ephemeral=True)
            return
        step(kind.name, ctx, "message", o, finish)
        if o.Attaches:
            conn.attach(f"{o.Name} {ctx.state.Head}".encode(), of=bytes)
        if o.Closes:
            conn.close(KICKED, ctx.state.Head)
            ctx.broadcast(aside("ephemeral", ctx.state.Head, KICKED))
        if o.Fails:
            raise berth.ActorError("as ordered")
        if o.In:
            later(o.In, conn.send, "too late")

    @kind.on_close
    def close(ctx, conn, code, reason):
        def finish(e):
            e |= {"Conn": conn.id, "Code": code}
            had(e, f"conn {conn.id}", conn.attachment(bytes).decode())
            leaves(e, f"conn {conn.id}", "")

        step(kind.name, ctx, "close", Order(Name=name_of(conn), Work=20_000_000), finish)


signal = berth.Event("signal", str)


def add_tasks(kind):
    deeds = open_log(sys.argv[1] + ".deeds")

    @kind.task
    async def work(task, order: dict, actor_id: str) -> str:
        o, results = Order(order), []
        other = o.Relation.split("/", 1)

        def log(what, name="", key="", outcome=""):
            deed = {"At": now(), "What": what, "ID": actor_id, "Key": f"{kind.name}/{task.key}", "Host": task.host}
            deed |= {"Gen": task.generation, "Task": task.id, "Step": name, "StepKey": key, "Outcome": outcome}
            os.write(deeds, encode(deed) + b"\n")
            return outcome

        async def speak(s, name, i):
            if o.Fails and i == 1:
                log("step", name, s.key)
                await s.aemit("failing")
                raise berth.ActorError("as ordered")
            word = log("step", name, s.key, token())
            if o.Name == "calls":
                await s.actor(*other).acall(CALLS["add"], encode({"Name": f"by {actor_id} {task.id} {i}"}))
            for part in range(3):
                await s.aemit(f"{word} {part}")
                await asyncio.sleep(o.Work / 3e9)
            return word

        def write(ctx, i):
            step(kind.name, ctx, "transact", Order(Name=task.id, Seq=i))
            ctx.tasks.emit(task.id, f"wrote {ctx.state.Head}")
            return ctx.state.Head

        def start_child(s):
            return json.loads(s.actor(*other).call(CALLS["start"], encode({"Seq": 2, "Work": o.Work})))["Name"]

        async def wait():
            if o.Name == "sleeps":
                log("sleep")
                await task.sleep("sleep", o.In / 1e9)
                log("woke")
            for name in ("event 0", "event 1") if o.Name == "listens" else ():
                try:
                    log("result", name, outcome=await task.wait_for_event(name, signal, timeout=3))
                except berth.WaitTimeout:
                    log("result", name)
            if o.Name == "parent":
                child = await task.step("start", start_child)
                log(
                    "result",
                    "child",
                    outcome=f"{child} {await task.wait_for_task('child', berth.TaskRef(*other, child))}",
                )

        log("run")
        for i in range(o.Seq):
            if i == o.Seq // 2:
                await wait()
            results.append(log("result", f"step {i}", outcome=await task.step(f"step {i}", speak, f"step {i}", i)))
            results.append(log("result", f"transact {i}", outcome=await task.transact(f"transact {i}", write, i)))
        return " ".join(results)

    @kind.on_task_end
    def ended(ctx, task):
        outcome = f"{task.status} {task.result() or ''}{task.code} {task.error}".strip()
        step(kind.name, ctx, "ended", Order(Name=task.id), lambda e: e.update(Outcome=outcome))

    def add(what, do):
        def method(ctx, body: bytes) -> bytes:
            o = Order(json.loads(body))
            return step(kind.name, ctx, what, o, lambda e: e.update(do(ctx, o)))

        CALLS[what] = kind.method(method, name=what)

    add("start", lambda ctx, o: {"Name": ctx.tasks.start(work, dict(o), ctx.id).id, "Due": o.In})
    add("abort", lambda ctx, o: {"Outcome": str(ctx.tasks.cancel(o.Name)).lower()})
    add("signal", lambda ctx, o: {"Outcome": str(ctx.tasks.send(o.Name, signal, ctx.state.Head)).lower()})


def make_kind(name, sleep_after):
    kind = berth.Kind(
        name,
        State,
        namespace=env("AUDIT_NAMESPACE") or "default",
        migrations=["create table ledger(n integer primary key, head text unique, pad blob)"],
        sleep_after=sleep_after,
        call_timeout=int(env("AUDIT_LIMIT_MS") or 5000) / 1000,
        lazy=bool(env("AUDIT_LAZY")),
        replicated=name in "ro",
        auto_failover=name == "o",
        bound_sockets=name == "i",
    )
    for what in "add get fail set cancel relay stream take release late unsavable panic chain".split():  # noqa: SIM905
        add_method(kind, what)
    kind.method(lambda ctx: os._exit(3), name="crash")
    kind.method(lambda ctx: time.sleep(3600), name="hang")

    @kind.on_state_lost
    def told(ctx, loss):
        notes = {"Due": max(1, since_boot(loss.as_of)) if loss.as_of else 0, "Backup": loss.from_backup}
        step(name, ctx, "told", Order(), lambda e: e.update(notes))

    def due(at):
        return {"Due": since_boot(at), "Wall": round(at.timestamp() * 1000)}

    @kind.on_alarm
    def ring(ctx, alarm):
        def finish(e):
            e |= due(alarm.at) | {"Failures": alarm.failures}
            had(e, f"alarm {alarm.name}", alarm.payload(bytes).decode())
            leaves(e, f"alarm {alarm.name}", "")

        step(name, ctx, "ring", Order(Name=alarm.name), finish)
        if ctx.state.Taken or (STORIES and alarm.name == "failing" and alarm.failures < 2):
            raise berth.ActorError("as ordered")

    if name == "h":
        kind.on_wake(lambda ctx: step(name, ctx, "wake", Order()))
        kind.on_sleep(lambda ctx: step(name, ctx, "sleep", Order()))
        kind.on_destroy(lambda ctx: step(name, ctx, "destroy", Order()))
    if name == "c":
        kind.schedule(every=1, name="beat")(
            lambda ctx, at: step(name, ctx, "beat", Order(), lambda e: e.update(due(at)))
        )
    if name in "srio":
        add_sockets(kind)
    if env("AUDIT_TASKS"):
        add_tasks(kind)
    return kind


async def answer(client, target, headers, body, writer):
    """Serves /DC/NAME/KEY?kind=… by one request of the client, and answers as a node would."""
    path, _, query = target.partition("?")
    _, _, name, key, *output = map(urllib.parse.unquote, path.split("/"))
    asked = dict(urllib.parse.parse_qsl(query))
    what, home = asked.get("kind"), asked.get("home")
    options = {"id": headers.get("berth-actor-id"), "idempotency_key": headers.get("idempotency-key")}
    options |= {"create": "create" not in asked, "replicated": "berth-durability" in headers}
    actor = client.actor(name, key, home=None if what == "move" else home, **options)
    if output:
        await follow(actor.output(output[1], after=headers.get("last-event-id", ""), of=bytes, result_of=bytes), writer)
        return
    status, said, reply = 200, {}, b""
    try:
        if what in ("lookup", "auth"):
            if (found := await actor.lookup(consistent=what == "auth")) is None:
                raise berth.NotFound
        elif what == "destroy":
            found = berth.client.ActorInfo(await actor.destroy(), "")
        elif what in ("create", "move", "reschedule"):
            found = await (
                actor.move(home)
                if what == "move"
                else actor.get_or_create()
                if what == "create"
                else actor.reschedule()
            )
        else:
            found = await actor.call_encoded(what, body)
            said = {"Host": found.host, "Durability": "replicated" if found.replicated else "local"}
            reply = found.body
        said |= {"Actor-Id": found.id, "Home": found.home, "Generation": getattr(found, "generation", 0)}
    except berth.BerthError as error:
        status, said, reply = 599, {"Actor-Id": error.actor_id or ""}, problem(error)
    head = "".join(f"Berth-{name}: {value}\r\n" for name, value in said.items())
    writer.write(f"HTTP/1.1 {status} -\r\n{head}Content-Length: {len(reply)}\r\n\r\n".encode() + reply)


def problem(error):
    executed = "maybe" if error.maybe_executed else "no"
    return encode({"code": error.code, "detail": error.detail, "retryable": error.retryable, "executed": executed})


async def follow(output, writer):
    writer.write(b"HTTP/1.1 200 -\r\nConnection: close\r\n\r\n")
    try:
        async for event in output:
            name, data = type(event).__name__.lower().removeprefix("data"), getattr(event, "value", None)
            head = f"event: {name}\nid: {event.id}\nstep: {getattr(event, 'step', '')}\ndata: "
            writer.write(head.encode() + (data or encode(dataclasses.asdict(event))) + b"\n\n")
            await writer.drain()
        writer.write(b"event: result\ndata: " + output.result + b"\n\n")
    except berth.BerthError as error:
        writer.write(b"event: problem\ndata: " + problem(error) + b"\n\n")
    writer.close()


async def bridge(listen, datacenter):
    client = berth.AsyncClient(datacenter.split("=")[2])

    async def serve(reader, writer):
        with contextlib.suppress(asyncio.IncompleteReadError, ConnectionError), contextlib.closing(writer):
            while not writer.is_closing():
                first, *lines = (await reader.readuntil(b"\r\n\r\n")).decode().strip().split("\r\n")
                headers = {name.lower(): value for name, _, value in (line.partition(": ") for line in lines)}
                body = await reader.readexactly(int(headers.get("content-length", 0)))
                await answer(client, first.split()[1], headers, body, writer)

    await (await asyncio.start_server(serve, *listen.split(":"), backlog=4096)).serve_forever()


if sys.argv[1] == "bridge":
    asyncio.run(bridge(*sys.argv[2:]))
elif "BERTH_SIDECAR_FD" not in os.environ:  # the audit starts and signals one process, which must be the host
    os.environ["BERTH_HOST_GRACE"] = "3s"
    os.execvp(env("BERTH_COMMAND", "berth"), ["berth", "host", "--", sys.executable, *sys.argv])
else:
    EXECS = open_log(sys.argv[1])
    sleeps = {"a": 2, "b": 2, "q": 0.06, "h": 0.3, "s": 0.3, "r": 0.3, "i": 0.3, "c": 0.06}
    sleeps = {env("AUDIT_KIND"): 60} if env("AUDIT_KIND") else sleeps | ({"o": 1} if env("AUDIT_FAILOVER") else {})
    ready = pathlib.Path(f"{sys.argv[1]}.{os.getppid()}.ready")
    berth.serve(*itertools.starmap(make_kind, sleeps.items()), ready=ready.touch)
