"""Both clients against a real cluster. TestThePythonClients runs this, with probe.py as the host of py-probe."""

import asyncio
import concurrent.futures
import os
import sys

import pytest

import berth


def test_each_operation():
    with berth.Client() as client:
        actor = client.actor("py-probe", "../an odd/key?é")
        assert actor.lookup(consistent=True) is None
        with pytest.raises(berth.NotFound):
            actor.options(create=False).call("add")
        first = actor.get_or_create()
        assert (first.home, actor.lookup().id) == ("us-east", first.id)
        assert [actor.options(idempotency_key="once").call("add") for _ in range(2)] == [1, 1]
        assert actor.options(replicated=True).call_encoded("add").replicated
        assert actor.call("echo", {"id": 2**70}) == {"id": 2**70}
        with pytest.raises(berth.BadRequest, match="the input is bytes"):
            actor.call("echo", b"1")
        with pytest.raises(berth.ActorError, match=r"^actor_error: no"):
            actor.call("fail", "error")

        parts = actor.stream("count", 3)
        assert (list(parts), parts.result) == ([0, 1, 2], 3)
        for _ in actor.stream("count", -1):
            break  # which must free the actor, and save nothing
        assert actor.call("add") == 4

        with pytest.raises(berth.ActorError, match="no name"), actor.connect():
            pass
        with actor.connect(name="ada é") as socket:
            assert socket.recv() == "hello ada é, one of 1"

        assert actor.reschedule().id == first.id
        assert (actor.move("us-west").home, actor.call("add")) == ("us-west", 5)
        assert [each.key for each in client.list("py-probe", "../")] == ["../an odd/key?é"]
        assert actor.options(idempotency_key="end").destroy() == first.id
        assert actor.call("add") == 1
        assert actor.options(idempotency_key="end").destroy() == first.id  # which spares the next
        assert actor.call("add") == 2
        with pytest.raises(berth.StaleActor):
            actor.options(id=first.id).call("add")


def test_threads_share_a_client():
    with berth.Client() as client, concurrent.futures.ThreadPoolExecutor(4) as threads:
        counts = threads.map(lambda _: client.actor("py-probe", "threads").call("add"), range(20))
        assert sorted(counts) == list(range(1, 21))


def test_every_call_counts_once_while_nodes_die():
    """The test that runs this kills each node in turn once it has read the line, and then closes standard input."""

    async def add(actor, faults):
        counts, doubts = [], 0
        while not faults.done():
            try:
                counts.append(await actor.call("add"))
            except berth.Unavailable as error:
                doubts += error.maybe_executed
            await asyncio.sleep(0.01)
        return counts, doubts

    async def main():
        async with berth.AsyncClient() as client:
            actor = client.actor("py-probe", "faults")
            async with actor.connect(name="ada") as socket:
                assert await socket.recv() == "hello ada, one of 1"
            os.write(1, b"\nready for faults\n")
            faults = asyncio.ensure_future(asyncio.to_thread(sys.stdin.read))
            callers = await asyncio.gather(*(add(actor, faults) for _ in range(8)))
            return callers, (await actor.call("get"))["count"]

    callers, total = asyncio.run(main())
    counts, doubts = [count for some, _ in callers for count in some], sum(doubts for _, doubts in callers)
    assert 0 < len(set(counts)) == len(counts) <= total <= len(counts) + doubts
