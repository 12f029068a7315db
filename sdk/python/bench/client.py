"""Times both clients against the Go counter, at $BERTH_URL."""

import asyncio
import statistics
import time

import berth


async def measure(callers: int) -> None:
    async def call(actor: berth.client.AsyncActor) -> None:
        while (began := time.perf_counter()) < end:
            await actor.call("get")
            waits.append(time.perf_counter() - began)

    async with berth.AsyncClient() as client:
        waits, end = list[float](), time.perf_counter() + 2
        await asyncio.gather(*(call(client.actor("counter", f"client-{i}")) for i in range(callers)))
    report(f"AsyncClient x{callers}", waits)


def report(name: str, waits: list[float]) -> None:
    print(f"{name}: {len(waits) // 2}/s, p50 {1000 * statistics.median(waits):.2f} ms")


asyncio.run(measure(1))
asyncio.run(measure(64))
with berth.Client() as blocking:
    times, until = list[float](), time.perf_counter() + 2
    while (start := time.perf_counter()) < until:
        blocking.actor("counter", "client-0").call("get")
        times.append(time.perf_counter() - start)
    report("Client x1", times)
