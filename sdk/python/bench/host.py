"""The counters that main.go measures."""

from dataclasses import dataclass, field

import berth


@dataclass
class Line:
    role: str
    text: str


@dataclass
class Tally:
    count: int = 0
    lines: list[Line] = field(default_factory=list)


def get(ctx: berth.Context[Tally]) -> dict[str, int]:
    return {"count": ctx.state.count}


def add(ctx: berth.Context[Tally]) -> dict[str, int]:
    ctx.state.count += 1
    return get(ctx)


threads, loop = berth.Kind("py-def", Tally), berth.Kind("py-async", Tally)
threads.method(get)
threads.method(add)


async def get_on_loop(ctx: berth.Context[Tally]) -> dict[str, int]:
    return get(ctx)


async def add_on_loop(ctx: berth.Context[Tally]) -> dict[str, int]:
    return add(ctx)


loop.method(get_on_loop, name="get")
loop.method(add_on_loop, name="add")


@loop.method
async def pad(ctx: berth.Context[Tally], kilobytes: int) -> None:
    ctx.state.lines = [Line("user", "x" * 75) for _ in range(10 * kilobytes)]


@loop.method
async def touch(ctx: berth.Context[Tally]) -> dict[str, int]:
    """Is a read that uses the large field."""
    assert ctx.state.lines[-1].role == "user"
    return get(ctx)


@loop.method
async def key(ctx: berth.Context[Tally]) -> dict[str, int]:
    """Is a read that asks the host for a key."""
    assert "none" not in ctx.kv
    return get(ctx)


berth.serve(threads, loop)
