"""The client's retries, against a node that follows a script."""

import asyncio
import contextlib
import http.server
import json
import socket
import subprocess
import sys
import threading
import time

import pytest

import berth
from berth.client import Data, Retry

FIRST, NEXT, TASK = "1" * 20, "2" * 20, "3" * 20
HANG_UP = object()


def found(actor_id):
    return 200, {"id": actor_id, "home": "here"}


def problem(code, executed="no", retryable=True, **more):
    return 503, {"code": code, "detail": "as scripted", "retryable": retryable, "executed": executed, **more}


class Node(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def serve(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        self.server.seen.append({"method": self.command, "path": self.path, "body": body, **self.headers})
        if (answer := self.server.script.pop(0)) is HANG_UP:
            self.close_connection = True
            return
        status, body = answer
        body = body if isinstance(body, bytes) else json.dumps(body).encode()
        self.send_response(status)
        self.send_header("Berth-Actor-Id", self.headers.get("Berth-Actor-Id", ""))
        self.send_header("Berth-Host", "host")
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    do_GET = do_PUT = do_POST = do_DELETE = serve

    def log_message(self, *_):
        pass


@contextlib.contextmanager
def scripted(*script):
    """Gives a node's URL, and the requests that it sees. It must be asked for all of its script."""
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Node) as node:
        node.script, node.seen = list(script), []
        threading.Thread(target=node.serve_forever, args=(0.01,)).start()
        try:
            yield f"http://127.0.0.1:{node.server_port}", node.seen
        finally:
            node.shutdown()
    assert node.script == []


@contextlib.contextmanager
def actor_with(*script, **options):
    with scripted(*script) as (url, seen), berth.Client(url) as client:
        yield client.actor("counter", "a", **options), seen


def column(seen, name):
    return [request.get(name) for request in seen if "/call/" in request["path"]]


def test_a_call_in_doubt_is_repeated_under_its_key_and_pin_and_passes_a_fence():
    script = found(FIRST), problem("no_host"), HANG_UP, problem("unavailable", fence="7"), (200, 1)
    with actor_with(*script) as (actor, seen):
        assert actor.call("add") == 1
    assert column(seen, "Berth-Attempt") == ["first", "first", "repeat", "repeat"]
    assert column(seen, "Berth-Fence") == [None, None, None, "7"]
    assert column(seen, "Berth-Actor-Id") == [FIRST] * 4
    assert len(set(column(seen, "Idempotency-Key"))) == 1


def test_a_call_in_doubt_never_reaches_the_keys_next_actor():
    with actor_with(found(FIRST), HANG_UP, problem("stale_actor")) as (actor, _), pytest.raises(berth.StaleActor) as e:
        actor.call("add")
    assert (e.value.maybe_executed, e.value.actor_id) == (True, FIRST)


def test_a_call_that_did_nothing_goes_on_to_the_next_actor_after_a_tombstone():
    script = found(FIRST), problem("stale_actor"), problem("confirm_actor", tombstone="4"), found(NEXT), (200, 1)
    with actor_with(*script) as (actor, seen):
        assert actor.call("add") == 1
    assert [json.loads(request["body"])["tombstone"] for request in seen if request["method"] == "PUT"] == [
        "0",
        "0",
        "4",
    ]
    assert column(seen, "Berth-Actor-Id") == [FIRST, NEXT]


def test_a_pin_of_the_callers_is_never_dropped():
    with actor_with(problem("stale_actor"), id=FIRST) as (actor, _), pytest.raises(berth.StaleActor) as e:
        actor.call("add")
    assert not e.value.maybe_executed


@pytest.mark.parametrize("ends_doubt", [False, True])
def test_a_later_refusal_ends_a_doubt_only_with_a_fence_behind_it(ends_doubt):
    failure = problem("actor_error", retryable=False, ends_doubt=ends_doubt)
    with actor_with(found(FIRST), (502, b"a proxy's"), failure) as (actor, _), pytest.raises(berth.ActorError) as e:
        actor.call("add")
    assert e.value.maybe_executed != ends_doubt


def test_all_attempts_have_one_token():
    tokens = iter(["a", "b"])
    with scripted(found(FIRST), HANG_UP, (200, 1)) as (url, seen), berth.Client(url, token=tokens.__next__) as client:
        client.actor("counter", "a").call("add")
    assert {request["Authorization"] for request in seen} == {"Bearer a"}


def test_an_answer_that_is_not_confirmed_as_replicated_is_no_success():
    with actor_with((200, 1), id=FIRST, replicated=True) as (actor, _), pytest.raises(berth.Unavailable) as e:
        actor.call("add")
    assert (e.value.code, e.value.maybe_executed) == ("not_replicated", True)


@pytest.mark.parametrize("answer", [HANG_UP, problem("timeout", stream_opened=True), (200, b"data: 1\n\n")])
def test_a_stream_that_may_have_opened_is_not_repeated(answer):
    with actor_with(answer, id=FIRST) as (actor, _), pytest.raises(berth.Unavailable):
        list(actor.stream("count"))


def test_a_reader_goes_on_from_its_last_event():
    script = (
        (200, b':\n\nid: 1\nstep: talk\ndata: "a"\n\nid: 2\nstep: talk\ndata: "cut sh'),
        HANG_UP,
        (200, b'event: retry\nid: 2\ndata: {"step":"talk","discard":1}\n\nevent: result-base64\ndata: Nw==\n\n'),
    )
    with actor_with(*script) as (actor, seen):
        output = actor.output(TASK)
        assert (list(output), output.result) == ([Data("a", "talk", "1"), Retry(1, "talk", "2")], 7)
    assert [request["path"].partition("?")[2] for request in seen] == ["", "after=1", "after=1"]


def test_a_frozen_node_is_left_and_the_next_is_told_of_the_repeat():
    async def call(urls):
        async with berth.AsyncClient(urls) as client:
            client._nodes.current = client._nodes._all[0]
            return await client.actor("counter", "../a b", id=FIRST).call("add")

    with socket.create_server(("127.0.0.1", 0)) as frozen, scripted((200, 1)) as (url, seen):
        assert asyncio.run(call([f"http://127.0.0.1:{frozen.getsockname()[1]}", url])) == 1
    assert column(seen, "Berth-Attempt") == ["repeat"]
    assert column(seen, "path") == ["/v1/namespaces/default/actor/counter/call/add?berth-key=..%2Fa%20b"]


def test_requests_to_a_node_that_never_answers_end_by_themselves():
    async def call(client, n):
        with pytest.raises(berth.BerthError, match="timeout"):
            await client.actor("counter", str(n), id=FIRST, timeout=0.5).call("add")

    async def call_all(url):
        async with berth.AsyncClient(url) as client:
            _, left = await asyncio.wait(
                calls := [asyncio.create_task(call(client, n)) for n in range(300)], timeout=60
            )
            assert not left, "their cancellation was lost"
            await asyncio.gather(*calls)

    # Most are still connecting when their time is up.
    with socket.create_server(("127.0.0.1", 0), backlog=100) as silent:
        asyncio.run(call_all(f"http://127.0.0.1:{silent.getsockname()[1]}"))


def test_a_request_whose_time_ran_out_while_it_connected_is_not_sent(monkeypatch):
    connect = asyncio.open_connection

    async def starved(*args, **kwargs):
        streams = await connect(*args, **kwargs)
        time.sleep(0.3)  # noqa: ASYNC251 - as on a starved core, no timer fires meanwhile
        return streams

    monkeypatch.setattr(asyncio, "open_connection", starved)
    with actor_with(id=FIRST, timeout=0.2) as (counter, seen), pytest.raises(berth.BerthError) as e:
        counter.call("add")
    assert (seen, e.value.maybe_executed) == ([], False)


def test_a_call_that_never_left_says_so():
    with socket.socket() as unused:
        unused.bind(("127.0.0.1", 0))  # but it does not listen
        client = berth.Client(f"http://127.0.0.1:{unused.getsockname()[1]}")
        with client, pytest.raises(berth.Unavailable) as e:
            client.actor("counter", "a", timeout=0.2).call("add")
    assert (e.value.retryable, e.value.maybe_executed) == (True, False)


def test_a_forked_process_uses_a_client_without_harming_its_parents():
    program = """
import berth, os, sys
with berth.Client(sys.argv[1]) as client:
    actor = client.actor("counter", "a", id="1" * 20)
    print(actor.call("add"), flush=True)
    if os.fork() == 0:
        print(actor.call("add"), flush=True)
        os._exit(0)
    os.wait()
    print(actor.call("add"))
"""
    with scripted((200, 1), (200, 2), (200, 3)) as (url, seen):
        assert subprocess.check_output([sys.executable, "-c", program, url], text=True).split() == ["1", "2", "3"]
    assert column(seen, "Berth-Attempt") == ["first"] * 3
    assert len(set(column(seen, "Idempotency-Key"))) == 3
