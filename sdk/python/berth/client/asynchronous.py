"""The client for `async def`. The other one runs this on a thread of its own."""

import asyncio
import contextlib
import dataclasses
import inspect
import json
import os
import pathlib
import re
import secrets
import ssl
import time
import urllib.parse
import weakref
from collections.abc import AsyncGenerator, AsyncIterator, Awaitable, Callable, Iterator, Sequence
from typing import TYPE_CHECKING, Any, Generic, ParamSpec, Self, TypedDict, TypeVar, Unpack, overload

from .. import _json
from .._codec import unpack
from .._time import Duration, seconds
from ..calls import Named
from ..errors import BadRequest, BerthError, NotFound, received
from ..functions import Invocation, Method, TaskRef, check_name, task_id
from ._nodes import Answer, Nodes, Refusal, Request, ServerEvent, refusal_from
from ._retries import MAX_TIMEOUT, Attempts, Budget, RecentIDs
from ._types import ActorInfo, Data, Listing, OutputEvent, Reply, Reset, Retry

if TYPE_CHECKING:
    from websockets.asyncio.client import ClientConnection

P = ParamSpec("P")
R = TypeVar("R")
T = TypeVar("T")

Token = str | Callable[[], str] | Callable[[], Awaitable[str]]

_OUTPUT_PATIENCE = 60.0
"""For so many seconds a reader of a task's output goes on connecting again with no success."""
_PLAIN_KEY = re.compile(r"[a-z0-9_-]+")
_ID = re.compile(r"[0-9a-z]{20}")
_HEADER_TEXT = re.compile(r"[!-~]([ -~]*[!-~])?")
_MAX_MESSAGE = 32 << 20


class Options(TypedDict, total=False):
    """What a handle's requests may be given.

    Keys:
        home: Where to create the actor, if it comes to that. By default it is the client's datacenter.
        create: False makes a call fail with NotFound, where it would have created the actor.
        id: Pins the handle to one actor. Once that is destroyed, requests fail with StaleActor.
        timeout: In place of the client's. Of a stream it bounds only the start.
        idempotency_key: Only for repeating a request yourself, as after a restart. The client's own retries need none.
        replicated: Has a call answered only once what it shows is in two datacenters. It is off because that adds a
            round trip, and fails in a cut. Set it if the answer must outlive its home (journal/replicated-calls.md).
    """

    home: str | None
    create: bool
    id: str | None
    timeout: Duration
    idempotency_key: str | None
    replicated: bool


class AsyncClient:
    """Calls actors through the nodes of one datacenter. Every request fails with a BerthError.

    Args:
        url: Of one or more nodes, or of a load balancer. By default it is `$BERTH_URL`, separated by commas.
        namespace: Of the actors that are given by their names. A Kind has its own.
        token: Or a function that returns it, which is called for each request. By default it is `$BERTH_TOKEN`, or
            whatever the file `$BERTH_TOKEN_FILE` holds each time. Open namespaces need none.
        timeout: Bounds each request with its retries. It is at most 10 s.
        tls: For `https`, if the nodes' certificates are not from an authority that is trusted anyway.
    """

    def __init__(
        self,
        url: str | Sequence[str] | None = None,
        *,
        namespace: str = "default",
        token: Token | None = None,
        timeout: Duration = MAX_TIMEOUT,
        tls: ssl.SSLContext | None = None,
    ) -> None:
        url = url or os.environ.get("BERTH_URL", "")
        urls = url.replace(",", " ").split() if isinstance(url, str) else url
        if not urls:
            raise ValueError("there is no node to call: give the client a URL, or set BERTH_URL")
        self._nodes, self._namespace, self._timeout = Nodes(urls, tls), check_name(namespace), timeout
        self._token = token or os.environ.get("BERTH_TOKEN")
        if not self._token and (path := os.environ.get("BERTH_TOKEN_FILE")):
            self._token = pathlib.Path(path).read_text
        self._budget, self._recent = Budget(), RecentIDs()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.aclose()

    async def aclose(self) -> None:
        await self._nodes.aclose()

    def actor(self, kind: Named | str, key: str, **options: Unpack[Options]) -> "AsyncActor":
        """Returns the handle of a key. That asks the cluster nothing."""
        namespace, name = (self._namespace, check_name(kind)) if isinstance(kind, str) else (kind.namespace, kind.name)
        return AsyncActor(self, namespace, name, key, options)

    async def list(self, kind: Named | str | None = None, prefix: str = "") -> AsyncGenerator[Listing, None]:
        """Yields a namespace's actors, or those of a kind whose keys have a prefix. It wakes none."""
        namespace, name = (self._namespace, kind) if isinstance(kind, str | None) else (kind.namespace, kind.name)
        query = {"name": name, "prefix": prefix, "limit": 1000, "cursor": ""}
        while True:
            page = await self._get(f"/v1/namespaces/{namespace}/actors?{_query(query)}")
            for each in page["actors"]:
                yield Listing(each["name"], each["key"], each["id"], each["home"])
            if not page.get("cursor"):
                return
            query["cursor"] = page["cursor"]

    async def _get(self, target: str, timeout: Duration | None = None) -> Any:
        attempts, headers = await self._begin(timeout)

        async def attempt() -> Any:
            return (await self._nodes.send(Request("GET", target, headers), attempts.deadline)).json()

        return await attempts.run(attempt)

    async def _begin(self, timeout: Duration | None) -> tuple[Attempts, dict[str, str]]:
        """All of a request's attempts have one token, since an idempotency key belongs to a token's subject."""
        if (limit := seconds(self._timeout if timeout is None else timeout)) <= 0:
            raise ValueError("a timeout must be more than 0")
        headers = await self._authorization()
        return Attempts(limit, self._budget), headers

    async def _authorization(self) -> dict[str, str]:
        token = self._token() if callable(self._token) else self._token
        token = await token if inspect.isawaitable(token) else token
        return {"Authorization": _header("the token", f"Bearer {token.strip()}")} if token else {}


def _query(parameters: dict[str, Any]) -> str:
    return urllib.parse.urlencode(
        {name: value for name, value in parameters.items() if value}, quote_via=urllib.parse.quote
    )


def _header(what: str, text: str) -> str:
    if not _HEADER_TEXT.fullmatch(text):
        raise ValueError(f"{what} must be printable ASCII, with no space at either end")
    return text


class AsyncStream(Generic[T]):
    """Yields parts or events. Leaving an `async with` of it hangs up.

    Attributes:
        result: What the method or the task has returned, once the loop has ended.
    """

    def __init__(self, read: Callable[["AsyncStream[T]"], AsyncGenerator[T, None]]) -> None:
        self.result: Any = None
        self._read: Callable[[AsyncStream[T]], AsyncGenerator[T, None]] | None = read
        self._items: Callable[[], AsyncGenerator[T, None] | None] = lambda: None

    def __aiter__(self) -> AsyncGenerator[T, None]:
        if self._read is None:
            raise RuntimeError("a stream can be read only once")
        items, self._read = self._read(self), None
        # Only the loop holds it, so that one which is left with `break` hangs up at once.
        self._items = weakref.ref(items)
        return items

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        if items := self._items():
            await items.aclose()


class AsyncActor:
    """An actor, by its key. A call creates it if it is new, and wakes it if it sleeps."""

    def __init__(self, client: AsyncClient, namespace: str, name: str, key: str, options: Options) -> None:
        if unknown := options.keys() - Options.__annotations__.keys():
            raise TypeError(f"there is no option {min(unknown)}")
        if not 0 < len(_json.to_utf8(key)) <= 1024:
            raise ValueError("a key is 1 to 1,024 bytes of UTF-8")
        if options.get("id") is not None and not _ID.fullmatch(options["id"] or ""):
            raise ValueError("that is not the ID of an actor")
        self._client, self._namespace, self._name, self._key, self._options = client, namespace, name, key, options

    def options(self, **options: Unpack[Options]) -> "AsyncActor":
        """Returns a handle of the same key, with other options."""
        return AsyncActor(self._client, self._namespace, self._name, self._key, self._options | options)

    @overload
    async def call(self, method: Method[P, R], /, *args: P.args, **kwargs: P.kwargs) -> R: ...
    @overload
    async def call(self, method: str, /, *args: Any, **kwargs: Any) -> Any: ...
    async def call(self, method: Method[..., Any] | str, /, *args: Any, **kwargs: Any) -> Any:
        """Calls a method. However often it is retried, it takes effect once.

        A method that is given by its name takes one value, or keywords, and returns plain JSON.
        """
        call = Invocation(method, args, kwargs)
        return call.result((await self._call(call.name, call.body, is_bytes=call.is_bytes)).body)

    async def call_encoded(self, method: str, body: bytes = b"") -> Reply:
        """Passes a body on as it is, and returns the reply as it is, with who gave it."""
        return await self._call(check_name(method), body, is_bytes=False)

    @overload
    def stream(
        self, method: Method[P, Iterator[T] | AsyncIterator[T]], /, *args: P.args, **kwargs: P.kwargs
    ) -> AsyncStream[T]: ...
    @overload
    def stream(self, method: Method[..., Any] | str, /, *args: Any, **kwargs: Any) -> AsyncStream[Any]: ...
    def stream(self, method: Method[..., Any] | str, /, *args: Any, **kwargs: Any) -> AsyncStream[Any]:
        """Calls a method, and yields its parts. It is never retried once it has opened. Leaving cancels the handler."""
        if self._options.get("replicated"):
            raise ValueError("a stream cannot ask to be replicated")
        call = Invocation(method, args, kwargs)

        async def read(stream: AsyncStream[Any]) -> AsyncGenerator[Any, None]:
            request = self._call_request(call.name, call.body, is_bytes=call.is_bytes)
            request.headers["Accept"], request.streams = "text/event-stream", True
            answer = await self._change(request, creates=self._options.get("create", True))
            broken = Refusal("stream_broken", "the stream ended before its result", retryable=True, maybe=True)
            async with contextlib.aclosing(answer.events()) as events:
                async for event in events:
                    if event.name == "problem":
                        broken = refusal_from(event.data)
                        break
                    if event.name == "result":
                        stream.result = call.result(event.data)
                        return
                    yield call.part(event.data)
            raise dataclasses.replace(broken, actor_id=answer.headers.get("berth-actor-id")).error()

        return AsyncStream(read)

    def output(
        self, task: TaskRef | str, *, after: str = "", of: Any = Any, result_of: Any = Any
    ) -> AsyncStream[OutputEvent]:
        """Yields what one of its tasks emits, from the start or `after` an event's ID, until that has ended.

        After a break it goes on from its last event, and gives up only after a minute with no connection. If the task
        has not completed, the loop raises TaskFailed, TaskCancelled or StateLost. Leaving it cancels nothing.
        """
        if not _ID.fullmatch(task_id(task)):
            raise ValueError("that is not the ID of a task")

        async def read(stream: AsyncStream[OutputEvent]) -> AsyncGenerator[OutputEvent, None]:
            last, heard_at = after, time.monotonic()
            while True:
                try:
                    answer = await self._open_output(task_id(task), last)
                except BerthError as error:
                    if not _may_pass(error.code, error.retryable) or time.monotonic() - heard_at > _OUTPUT_PATIENCE:
                        raise
                else:
                    async with contextlib.aclosing(answer.events()) as events:
                        async for event in events:
                            if event.name == "result":
                                stream.result = unpack(event.data, result_of, "the result")
                                return
                            if event.name == "problem":
                                problem = refusal_from(event.data)
                                if _may_pass(problem.code, problem.retryable) or problem.code == "unauthenticated":
                                    break  # or its token has run out, and it will get another
                                raise problem.error()
                            last = event.id
                            yield _output_event(event, of)
                    heard_at = time.monotonic()
                await asyncio.sleep(0.1)

        return AsyncStream(read)

    @contextlib.asynccontextmanager
    async def connect(self, **query: str) -> AsyncIterator["ClientConnection"]:
        """Opens a WebSocket of the library `websockets`. After a close with 1006, 1012 or 1013, open another."""
        from websockets.asyncio.client import connect

        attempts, headers = await self._client._begin(self._options.get("timeout"))

        async def attempt() -> "ClientConnection":
            with self._dialling(query, headers, attempts.deadline - asyncio.get_running_loop().time()) as (
                url,
                options,
            ):
                return await connect(url, **options)

        socket = await attempts.run(attempt)
        async with socket:
            yield socket

    async def get_or_create(self) -> ActorInfo:
        """Returns the key's actor, and creates one if there is none. Callers that race, anywhere, get the same."""
        if self._options.get("id"):
            raise BadRequest("a pinned request never creates")
        attempts, headers = await self._client._begin(self._options.get("timeout"))
        return await attempts.run(lambda: self._create(headers, attempts.deadline))

    async def lookup(self, *, consistent: bool = False) -> ActorInfo | None:
        """Returns the key's actor, if it has one.

        That may be a moment out of date. `consistent` is off because it may ask other datacenters: set it when a
        destroy or a move a moment ago must show (journal/bench.md).
        """
        try:
            found = await self._client._get(self._target("", consistent=consistent), self._options.get("timeout"))
        except NotFound:
            return None
        return ActorInfo(found["id"], found["home"])

    async def destroy(self) -> str:
        """Ends the actor, erases its state, and returns its ID. The key may be used again, by another actor."""
        try:
            answer = await self._change(Request("DELETE", self._target(""), {}), creates=False)
        except _DestroyedBefore as done:
            return str(done)
        self._client._recent.forget(self._target(""))
        return answer.headers["berth-actor-id"]

    async def move(self, home: str) -> ActorInfo:
        """Rehomes the actor, with its ID, state, alarms, tasks and sockets."""
        request = Request("POST", self._target("/move"), {}, json.dumps({"home": home}).encode())
        return _info(await self._change(request, creates=False))

    async def reschedule(self) -> ActorInfo:
        """Restarts the actor on another host of its home."""
        return _info(await self._change(Request("POST", self._target("/reschedule"), {}), creates=False))

    def _target(self, route: str, **query: Any) -> str:
        start = f"/v1/namespaces/{self._namespace}"
        if _PLAIN_KEY.fullmatch(self._key):
            path = f"{start}/actors/{self._name}/{self._key}{route}"
        else:  # in the path, a proxy could turn it into another key
            path, query["berth-key"] = f"{start}/actor/{self._name}{route}", self._key
        return f"{path}?{_query(query)}" if any(query.values()) else path

    def _call_request(self, method: str, body: bytes, *, is_bytes: bool) -> Request:
        headers = {"Berth-Attempt": "first"} | ({"Berth-Input": "bytes"} if is_bytes else {})
        return Request("POST", self._target(f"/call/{method}"), headers, body)

    async def _call(self, method: str, body: bytes, *, is_bytes: bool) -> Reply:
        request = self._call_request(method, body, is_bytes=is_bytes)
        if wants_copy := self._options.get("replicated"):
            request.headers["Berth-Durability"] = "replicated"
        answer = await self._change(request, creates=self._options.get("create", True))
        actor_id, home, host = (answer.headers.get(f"berth-{name}", "") for name in ("actor-id", "home", "host"))
        replicated = answer.headers.get("berth-durability") == "replicated"
        if wants_copy and not replicated:
            detail = "the call has succeeded, but no node has confirmed that its state is in a second datacenter"
            raise received("not_replicated", detail, retryable=True, maybe=True, actor_id=actor_id)
        return Reply(answer.body, actor_id, home, host, int(answer.headers.get("berth-generation", 0)), replicated)

    async def _change(self, request: Request, *, creates: bool) -> Answer:
        """Gets a request done that may change the actor. `_retries.py` says why this is safe."""
        client, key, own_pin = self._client, self._target(""), self._options.get("id")
        attempts, authorization = await client._begin(self._options.get("timeout"))
        headers, calls = request.headers, "Berth-Attempt" in request.headers
        headers |= authorization
        if (own_key := self._options.get("idempotency_key")) is None:
            headers |= {"Idempotency-Key": secrets.token_urlsafe(16), "Berth-Repeats": "soon"}
        else:
            headers["Idempotency-Key"] = _header("an idempotency key", own_key)
        pin = own_pin or (client._recent.take(key) if calls else None)

        async def attempt() -> Answer:
            nonlocal pin
            headers["Berth-Actor-Id"] = pin = pin or await self._resolve(
                authorization, attempts.deadline, creates=creates
            )
            if calls and attempts.in_doubt:
                headers["Berth-Attempt"] = "repeat"
            try:
                answer = await client._nodes.send(request, attempts.deadline)
            except Refusal as refusal:
                other = refusal.code == "idempotency_key_reused" and refusal.actor_id not in (None, pin)
                if other and request.method == "DELETE" and not own_pin:
                    raise _DestroyedBefore(refusal.actor_id) from None
                refusal.actor_id = pin
                refusal.final = refusal.stream_opened or refusal.code == "stream_broken"
                if refusal.fence:
                    headers["Berth-Fence"] = refusal.fence
                if refusal.code == "stale_actor":
                    client._recent.forget(key)
                    refusal.final |= bool(own_pin) or attempts.in_doubt or refusal.maybe
                    pin = None  # or else the pin was our own, and nothing has happened under it
                    headers.pop("Berth-Fence", None)
                raise
            if answer.headers.get("berth-host"):  # which is empty if the actor has been destroyed since
                client._recent.remember(key, pin)
            return answer

        return await attempts.run(attempt)

    async def _resolve(self, headers: dict[str, str], deadline: float, *, creates: bool) -> str:
        try:
            if creates:
                return (await self._create(headers, deadline)).id
            lookup = Request("GET", self._target("", consistent=True), headers)
            return _info(await self._client._nodes.send(lookup, deadline)).id
        except Refusal as refusal:
            refusal.maybe = False  # it may have created the actor, but the request itself has not been sent
            raise

    async def _create(self, headers: dict[str, str], deadline: float) -> ActorInfo:
        """Creates only after a tombstone that it names, so that an attempt which comes late cannot bring a key back."""
        options = {"tombstone": "0"} | ({"home": home} if (home := self._options.get("home")) else {})
        maybe = False
        while True:
            request = Request("PUT", self._target(""), headers, json.dumps(options).encode())
            try:
                return _info(await self._client._nodes.send(request, deadline))
            except Refusal as refusal:
                maybe = refusal.maybe = maybe or refusal.maybe
                if refusal.code != "confirm_actor":
                    raise
                if refusal.tombstone in ("", options["tombstone"]):
                    raise dataclasses.replace(refusal, code="unavailable") from None
                options["tombstone"] = refusal.tombstone

    async def _open_output(self, task: str, after: str) -> Answer:
        attempts, headers = await self._client._begin(self._options.get("timeout"))
        if pin := self._options.get("id"):
            headers["Berth-Actor-Id"] = pin
        request = Request("GET", self._target(f"/output/{task}", after=after), headers, streams=True)

        async def attempt() -> Answer:
            try:
                return await self._client._nodes.send(request, attempts.deadline)
            except Refusal as refusal:
                refusal.final = refusal.code == "stale_actor"
                raise

        return await attempts.run(attempt)

    @contextlib.contextmanager
    def _dialling(self, query: dict[str, str], headers: dict[str, str], timeout: float) -> Iterator[tuple[str, Any]]:
        """Gives the URL and the options of one attempt at a WebSocket, and turns its failure into a Refusal."""
        from websockets.exceptions import InvalidHandshake, InvalidStatus

        nodes, options = self._client._nodes, self._options
        own = {"berth-home": options.get("home"), "berth-actor-id": options.get("id")}
        target = self._target("/connect", **own, **{"berth-create": "" if options.get("create", True) else "false"})
        if query:
            target += ("&" if "?" in target else "?") + urllib.parse.urlencode(query, quote_via=urllib.parse.quote)
        node = nodes.current
        settings = {"additional_headers": headers, "max_size": _MAX_MESSAGE, "open_timeout": timeout, "proxy": None}
        try:
            yield (
                "ws" + str(node).removeprefix("http") + target,
                settings | ({"ssl": nodes.tls} if node.secure else {}),
            )
        except InvalidStatus as error:
            refusal = refusal_from(bytes(error.response.body), error.response.status_code)
            refusal.final = refusal.code == "stale_actor"
            raise refusal from None
        except (InvalidHandshake, OSError) as error:
            nodes.leave(node)
            maybe = not isinstance(error, ConnectionRefusedError)
            raise Refusal("unavailable", f"no answer from the node at {node}", retryable=True, maybe=maybe) from error


class _DestroyedBefore(Exception):
    """A repeat of a destroy has found a later actor. The node refuses that, and names the one that it had destroyed."""


def _info(answer: Answer) -> ActorInfo:
    found = answer.json()
    return ActorInfo(found["id"], found["home"], created=answer.status == 201)


def _may_pass(code: str, retryable: bool) -> bool:
    return retryable and code != "stale_actor"


def _output_event(event: ServerEvent, of: Any) -> OutputEvent:
    if event.name == "reset":
        return Reset(event.id)
    if event.name == "retry":
        said = json.loads(event.data)
        return Retry(said["discard"], said["step"], event.id)
    return Data(unpack(event.data, of, "the event"), event.step, event.id)
