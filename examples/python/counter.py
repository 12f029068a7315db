"""Hosts py-counter: a number that goes up. Both methods answer {"count": N}.

berth dev run -- berth host -- python examples/python/counter.py
curl -X POST localhost:7710/v1/namespaces/default/actors/py-counter/hello/call/add
"""

from dataclasses import dataclass

import berth


@dataclass
class Count:
    count: int = 0


counter = berth.Kind("py-counter", Count)


@counter.method
async def add(ctx: berth.Context[Count]) -> Count:
    ctx.state.count += 1
    return ctx.state


@counter.method
async def get(ctx: berth.Context[Count]) -> Count:
    return ctx.state


@counter.on_state_lost
async def start_afresh(ctx: berth.Context[Count], loss: berth.StateLoss) -> None:
    """A count that has gone back a little could be taken for the true one, so only a backup's is kept."""
    if not loss.from_backup:
        ctx.state = Count()


if __name__ == "__main__":
    berth.serve(counter)
