"""Is only given to mypy, which fails if a type is not as asserted, or a line that is ignored has no error."""

from collections.abc import AsyncIterator
from dataclasses import dataclass
from typing import assert_type

import berth


@dataclass
class Tally:
    count: int = 0


tally = berth.Kind("tally", Tally)
approval = berth.Event("approval", bool)


@tally.method
async def add(ctx: berth.Context[Tally], by: int) -> int:
    assert_type(ctx.kv.of(Tally)["a"], Tally)
    assert_type(await ctx.actor(tally, "b").acall(name), str)
    ctx.tasks.start(work, 1)  # type: ignore[arg-type]
    return by


@tally.method
def name(ctx: berth.Context[Tally]) -> str:
    return ctx.key


@tally.method
async def words(ctx: berth.Context[Tally]) -> AsyncIterator[str]:
    yield "a"


async def think(step: berth.Step, prompt: str) -> list[str]:
    return [prompt]


@tally.task
async def work(task: berth.Task[Tally], prompt: str) -> None:
    assert_type(await task.step("think", think, prompt), list[str])
    assert_type(await task.transact("read", lambda ctx: ctx.state.count), int)
    assert_type(await task.wait_for_event("review", approval), bool)


async def call(client: berth.Client, async_client: berth.AsyncClient) -> None:
    assert_type(client.actor(tally, "a").call(add, by=1), int)
    assert_type(await async_client.actor(tally, "a").call(name), str)
    client.actor(tally, "a").call(add, "1")  # type: ignore[call-overload]
    async for word in async_client.actor(tally, "a").stream(words):
        assert_type(word, str)
