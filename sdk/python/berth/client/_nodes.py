"""One attempt at a request, to one of the nodes that a client knows."""

import asyncio
import base64
import collections
import contextlib
import dataclasses
import json
import random
import ssl
from collections.abc import AsyncGenerator, Sequence
from typing import Any

import httpx

from ..errors import BerthError, received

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


class Answer:
    """A successful response. One that streams holds its connection until it is closed."""

    def __init__(self, response: httpx.Response, connection: httpx.AsyncHTTPTransport | None) -> None:
        self.status, self.headers = response.status_code, response.headers
        self.body = b"" if connection else response.content
        self._response, self._connection = response, connection

    def json(self) -> Any:
        try:
            return json.loads(self.body)
        except ValueError:
            raise Refusal("unavailable", "the answer is not a node's", retryable=True, maybe=True) from None

    async def events(self) -> AsyncGenerator[ServerEvent, None]:
        """Ends when the response does, breaks or falls silent."""
        unread = b""
        with contextlib.suppress(httpx.TransportError, OSError):
            async for chunk in self._response.aiter_raw():
                *blocks, unread = (unread + chunk).split(b"\n\n")
                for event in filter(None, map(_parse_event, blocks)):
                    yield event

    async def aclose(self) -> None:
        if self._connection:
            await self._response.aclose()
            await self._connection.aclose()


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


class Nodes:
    """Stays with one node until that fails, or says that it is slow.

    Each request has a connection to itself. httpx's own pool looks at every connection for each request that it
    starts or ends, which with a hundred callers costs more than the requests do.
    """

    def __init__(self, urls: Sequence[str], tls: ssl.SSLContext | None) -> None:
        self._urls = [httpx.URL(url) for url in urls]
        for url in self._urls:
            if url.scheme not in ("http", "https") or not url.host:
                raise ValueError(f"{url} is not a node's URL, such as http://localhost:7710")
        self.url = random.choice(self._urls)
        secure = any(url.scheme == "https" for url in self._urls)
        self.tls = tls or (httpx.create_ssl_context() if secure else ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT))
        self._idle: list[httpx.AsyncHTTPTransport] = []
        self._loop: asyncio.AbstractEventLoop | None = None
        self._probes: dict[httpx.URL, asyncio.Task[bool]] = {}

    def leave(self, url: httpx.URL) -> None:
        if url is self.url:
            self.url = self._urls[(self._urls.index(url) + 1) % len(self._urls)]

    async def aclose(self) -> None:
        if self._loop is asyncio.get_running_loop():
            for probe in list(self._probes.values()):
                probe.cancel()
            while self._idle:
                await self._idle.pop().aclose()

    async def send(self, request: Request, deadline: float) -> Answer:
        """Fails only with a Refusal."""
        loop, url = asyncio.get_running_loop(), self.url
        if loop is not self._loop:  # a connection belongs to the loop that has opened it
            self._loop, self._idle, self._probes = loop, [], {}
        left = deadline - loop.time()
        timeout_ms = max(1, int(1000 * (left - min(left / 10, _MAX_MARGIN))))
        try:
            async with asyncio.timeout_at(deadline) as limit:
                with self._watched(url, limit):
                    response, connection = await self._exchange(url, request, {"Berth-Timeout-Ms": str(timeout_ms)})
        except (httpx.TransportError, OSError) as error:  # which includes TimeoutError
            self.leave(url)
            raise _unanswered(url, request, error) from error
        if "Berth-Node-Slow" in response.headers:
            self.leave(url)
        if response.is_success:
            return Answer(response, connection)
        refusal = refusal_from(response.content, response.status_code, streams=request.streams)
        refusal.actor_id = response.headers.get("Berth-Actor-Id")
        if refusal.code == "unavailable" and not refusal.fence:  # a fence is not the node's doing
            self.leave(url)
        raise refusal

    async def _exchange(
        self, url: httpx.URL, request: Request, headers: dict[str, str]
    ) -> tuple[httpx.Response, httpx.AsyncHTTPTransport | None]:
        """Returns the connection too, if the response is yet to be read."""
        connection = self._idle.pop() if self._idle else httpx.AsyncHTTPTransport(verify=self.tls)
        extensions = {
            "target": url.raw_path.rstrip(b"/") + request.target.encode(),
            "timeout": {"connect": _CONNECT_TIMEOUT, "read": _MAX_SILENCE if request.streams else None},
        }
        sent = httpx.Request(
            request.method, url, headers=request.headers | headers, content=request.body, extensions=extensions
        )
        try:
            response = await connection.handle_async_request(sent)
            if request.streams and response.is_success:
                return response, connection
            await response.aread()
        except BaseException:
            await connection.aclose()
            raise
        if len(self._idle) < _MOST_IDLE:
            self._idle.append(connection)
        else:
            await connection.aclose()
        return response, None

    @contextlib.contextmanager
    def _watched(self, url: httpx.URL, limit: asyncio.Timeout) -> Any:
        """Ends an attempt early if its node is frozen and there is another. One that is only slow goes on."""
        loop, waiting = asyncio.get_running_loop(), True
        timer: asyncio.TimerHandle | None = None

        def suspect() -> None:
            if url not in self._probes:
                self._probes[url] = loop.create_task(self._is_alive(url))
            self._probes[url].add_done_callback(judge)

        def judge(probe: asyncio.Task[bool]) -> None:
            nonlocal timer
            if not waiting or limit.expired() or probe.cancelled():
                return
            if probe.result():
                timer = loop.call_later(_PATIENCE, suspect)
            else:
                limit.reschedule(loop.time())

        if len(self._urls) > 1:
            timer = loop.call_later(_PATIENCE, suspect)
        try:
            yield
        finally:
            waiting = False
            if timer:
                timer.cancel()

    async def _is_alive(self, url: httpx.URL) -> bool:
        try:
            async with asyncio.timeout(_PROBE_TIMEOUT):
                await self._exchange(url, Request("GET", "/healthz", {}), {})
        except (httpx.TransportError, OSError):
            return False
        finally:
            self._probes.pop(url, None)
        return True


def _unanswered(url: httpx.URL, request: Request, error: Exception) -> Refusal:
    sent = not isinstance(error, (httpx.ConnectError, httpx.ConnectTimeout))
    # A node sends nothing until a stream's first part, so its handler may have started long ago.
    maybe = sent and request.method != "GET"
    opened = maybe and request.streams
    code = "stream_broken" if opened else "timeout" if isinstance(error, TimeoutError) else "unavailable"
    why = f": {error}" if str(error) else ""
    return Refusal(code, f"no answer from the node at {url}{why}", retryable=True, maybe=maybe, stream_opened=opened)
