"""One attempt at a request, to one of the nodes that a client knows."""

import asyncio
import base64
import collections
import contextlib
import dataclasses
import json
import os
import random
import ssl
from collections.abc import AsyncGenerator, Iterator, Sequence
from typing import Any

from ..errors import BerthError, received
from ._http import BROKEN, Connection, Origin

_PATIENCE = 1.0
"""A node that has been silent for so many seconds may be frozen, and is then asked whether it is alive."""
_PROBE_TIMEOUT = _CONNECT_TIMEOUT = 2.0
_MAX_MARGIN = 0.3
"""What a node's last word is allowed for the way back."""
_MAX_SILENCE = 10.0
"""A node sends something every second or two while a stream lives."""
_MOST_IDLE = 128


@dataclasses.dataclass
class Request:
    method: str
    target: str
    headers: dict[str, str]
    body: bytes = b""
    streams: bool = False


@dataclasses.dataclass
class Refusal(Exception):
    """An attempt's failure, with what only the retries need to know of it. docs/openapi.yaml explains the fields."""

    code: str
    detail: str
    retryable: bool = False
    maybe: bool = False
    actor_id: str | None = None
    cut_off: bool = False
    ends_doubt: bool = False
    stream_opened: bool = False
    fence: str = ""
    tombstone: str = ""
    final: bool = False
    """No attempt may follow, though whoever asked may ask again."""

    def error(self) -> BerthError:
        return received(self.code, self.detail, retryable=self.retryable, maybe=self.maybe, actor_id=self.actor_id)


def refusal_from(body: bytes, status: int = 500, *, streams: bool = False) -> Refusal:
    with contextlib.suppress(ValueError, KeyError, TypeError):
        said = json.loads(body)
        notes = {
            name: said[name]
            for name in ("cut_off", "ends_doubt", "stream_opened", "fence", "tombstone")
            if name in said
        }
        return Refusal(said["code"], said["detail"], said["retryable"], said["executed"] != "no", **notes)
    # It is a proxy's, which may have passed the request on.
    code = "unavailable" if status >= 500 or status == 408 else "overloaded" if status == 429 else "bad_request"
    return Refusal(
        code, f"HTTP status {status}, and not from a node", code != "bad_request", True, stream_opened=streams
    )


@dataclasses.dataclass
class ServerEvent:
    name: str
    data: bytes
    id: str
    step: str


@dataclasses.dataclass
class Answer:
    """A response, whose headers' names are in lower case. A stream holds its connection until it is read."""

    status: int
    headers: dict[str, str]
    body: bytes = b""
    connection: Connection | None = None

    def json(self) -> Any:
        try:
            return json.loads(self.body)
        except ValueError:
            raise Refusal("unavailable", "the answer is not a node's", retryable=True, maybe=True) from None

    async def events(self) -> AsyncGenerator[ServerEvent, None]:
        """Ends when the response does, breaks or falls silent. However it ends, it hangs up."""
        assert self.connection
        unread = b""
        with contextlib.closing(self.connection) as connection, contextlib.suppress(*BROKEN):
            while True:
                async with asyncio.timeout(_MAX_SILENCE):
                    if (piece := await connection.read()) is None:
                        return
                *blocks, unread = (unread + piece).split(b"\n\n")
                for event in filter(None, map(_parse_event, blocks)):
                    yield event


def _parse_event(block: bytes) -> ServerEvent | None:
    fields = collections.defaultdict(list)
    for line in block.split(b"\n"):
        name, _, value = line.partition(b": ")
        fields[name].append(value)
    if b"data" not in fields:
        return None
    kind, event_id, step = (b"".join(fields[name]).decode() for name in (b"event", b"id", b"step"))
    data = b"\n".join(fields[b"data"])
    if kind.endswith("base64"):
        kind, data = kind.removesuffix("base64").removesuffix("-"), base64.b64decode(data)
    return ServerEvent(kind, data, event_id, step)


_inherited: list[object] = []
"""Connections from before a fork. To close them would take them out of the parent's event loop too."""


class Nodes:
    """Stays with one node until that fails, or says that it is slow. Each request has a connection to itself."""

    def __init__(self, urls: Sequence[str], tls: ssl.SSLContext | None) -> None:
        self._all = [Origin(url) for url in urls]
        self.current = random.choice(self._all)
        self.tls = tls or (ssl.create_default_context() if any(node.secure for node in self._all) else None)
        self._idle: dict[Origin, list[Connection]] = collections.defaultdict(list)
        self._probes: dict[Origin, asyncio.Task[bool]] = {}
        self._loop: asyncio.AbstractEventLoop | None = None
        self._pid = os.getpid()

    def leave(self, node: Origin) -> None:
        if node is self.current:
            self.current = self._all[(self._all.index(node) + 1) % len(self._all)]

    async def aclose(self) -> None:
        self._adopt(asyncio.get_running_loop())
        for probe in list(self._probes.values()):
            probe.cancel()
        for idle in self._idle.values():
            while idle:
                idle.pop().close()
        await asyncio.sleep(0)  # in which the loop closes their sockets

    def _adopt(self, loop: asyncio.AbstractEventLoop) -> None:
        """A connection belongs to the loop that has opened it."""
        if loop is not self._loop:
            if self._pid != os.getpid():
                _inherited.append((self._idle, self._probes))
            self._loop, self._pid, self._idle, self._probes = loop, os.getpid(), collections.defaultdict(list), {}

    async def send(self, request: Request, deadline: float) -> Answer:
        """Returns only a success, and fails only with a Refusal."""
        loop, node, sent = asyncio.get_running_loop(), self.current, False
        self._adopt(loop)
        try:
            async with asyncio.timeout_at(deadline) as limit:
                connection = await self._connect(node)
                # The time is read only now, or a slow connect would let the request start after its deadline.
                if (left := deadline - loop.time()) <= 0:
                    connection.close()
                    raise TimeoutError
                timeout = {"Berth-Timeout-Ms": str(max(1, int(1000 * (left - min(left / 10, _MAX_MARGIN)))))}
                with self._watched(node, limit):
                    sent = True
                    answer = await self._exchange(node, connection, request, timeout)
        except BROKEN as error:
            self.leave(node)
            raise _unanswered(node, request, error, sent=sent) from error
        if "berth-node-slow" in answer.headers:
            self.leave(node)
        if answer.status < 300:
            return answer
        refusal = refusal_from(answer.body, answer.status, streams=request.streams)
        refusal.actor_id = answer.headers.get("berth-actor-id")
        if refusal.code == "unavailable" and not refusal.fence:  # a fence is not the node's doing
            self.leave(node)
        raise refusal

    async def _connect(self, node: Origin) -> Connection:
        while idle := self._idle[node]:
            if (connection := idle.pop()).is_fresh():
                return connection
            connection.close()
        async with asyncio.timeout(_CONNECT_TIMEOUT if len(self._all) > 1 else None):
            return await Connection.open(node, self.tls)

    async def _exchange(
        self, node: Origin, connection: Connection, request: Request, headers: dict[str, str]
    ) -> Answer:
        try:
            answer = Answer(
                *await connection.exchange(request.method, request.target, request.headers | headers, request.body)
            )
            if request.streams and answer.status < 300:
                answer.connection = connection
                return answer
            answer.body = await connection.read_all()
        except BaseException:
            connection.close()
            raise
        if connection.rest() and len(self._idle[node]) < _MOST_IDLE:
            self._idle[node].append(connection)
        else:
            connection.close()
        return answer

    @contextlib.contextmanager
    def _watched(self, node: Origin, limit: asyncio.Timeout) -> Iterator[None]:
        """Ends an attempt early if its node is frozen and there is another. One that is only slow goes on."""
        loop, waiting = asyncio.get_running_loop(), True
        timer: asyncio.TimerHandle | None = None

        def suspect() -> None:
            if node not in self._probes:
                self._probes[node] = loop.create_task(self._is_alive(node))
            self._probes[node].add_done_callback(judge)

        def judge(probe: asyncio.Task[bool]) -> None:
            nonlocal timer
            if not waiting or limit.expired() or probe.cancelled():
                return
            if probe.result():
                timer = loop.call_later(_PATIENCE, suspect)
            else:
                limit.reschedule(loop.time())

        if len(self._all) > 1:
            timer = loop.call_later(_PATIENCE, suspect)
        try:
            yield
        finally:
            waiting = False
            if timer:
                timer.cancel()

    async def _is_alive(self, node: Origin) -> bool:
        try:
            async with asyncio.timeout(_PROBE_TIMEOUT):
                await self._exchange(node, await self._connect(node), Request("GET", "/healthz", {}), {})
        except BROKEN:
            return False
        finally:
            self._probes.pop(node, None)
        return True


def _unanswered(node: Origin, request: Request, error: Exception, *, sent: bool) -> Refusal:
    # A node sends nothing until a stream's first part, so its handler may have started long ago.
    maybe = sent and request.method != "GET"
    opened = maybe and request.streams
    code = "stream_broken" if opened else "timeout" if isinstance(error, TimeoutError) else "unavailable"
    why = f": {error}" if str(error) else ""
    return Refusal(code, f"no answer from the node at {node}{why}", retryable=True, maybe=maybe, stream_opened=opened)
