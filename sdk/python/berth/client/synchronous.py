"""The client for plain `def`. It runs the other one on a thread of its own, so that the retries are written once."""

import asyncio
import contextlib
import os
import ssl
import threading
from collections.abc import AsyncGenerator, AsyncIterator, Awaitable, Callable, Generator, Iterator, Sequence
from typing import TYPE_CHECKING, Any, Generic, ParamSpec, Self, TypeVar, Unpack, overload

from .._time import Duration
from ..calls import Named
from ..functions import Method, TaskRef
from ._retries import MAX_TIMEOUT
from ._types import ActorInfo, Listing, OutputEvent, Reply
from .asynchronous import AsyncActor, AsyncClient, AsyncStream, Options

if TYPE_CHECKING:
    from websockets.sync.client import ClientConnection

P = ParamSpec("P")
R = TypeVar("R")
T = TypeVar("T")


class _Background:
    """One event loop for all of a process's clients. A process that is forked starts its own."""

    def __init__(self) -> None:
        self._forget()
        os.register_at_fork(after_in_child=self._forget)

    def _forget(self) -> None:
        self._lock = threading.Lock()
        self._loop: asyncio.AbstractEventLoop | None = None

    def loop(self) -> asyncio.AbstractEventLoop:
        with self._lock:
            if self._loop is None:
                self._loop = asyncio.new_event_loop()
                threading.Thread(target=self._loop.run_forever, name="berth-client", daemon=True).start()
            return self._loop

    def wait(self, work: Awaitable[T]) -> T:
        async def run() -> T:
            return await work

        future = asyncio.run_coroutine_threadsafe(run(), self.loop())
        try:
            return future.result()
        finally:
            future.cancel()  # as after Ctrl-C

    def iterate(self, items: AsyncGenerator[T, None]) -> Generator[T, None, None]:
        """If it is left early, the loop closes the generator once nothing holds that."""

        async def take() -> T:
            return await anext(items)  # only on the loop's thread, or the loop would not know of it

        while True:
            try:
                yield self.wait(take())
            except StopAsyncIteration:
                return


_background = _Background()


class Client:
    """Is `AsyncClient` for code that blocks. Any number of threads may share one."""

    def __init__(
        self,
        url: str | Sequence[str] | None = None,
        *,
        namespace: str = "default",
        token: str | Callable[[], str] | None = None,
        timeout: Duration = MAX_TIMEOUT,
        tls: ssl.SSLContext | None = None,
    ) -> None:
        def fetch_token() -> Awaitable[str]:  # the function may block, and the loop serves every request
            assert callable(token)
            return asyncio.to_thread(token)

        self._client = AsyncClient(
            url, namespace=namespace, token=fetch_token if callable(token) else token, timeout=timeout, tls=tls
        )

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        _background.wait(self._client.aclose())

    def actor(self, kind: Named | str, key: str, **options: Unpack[Options]) -> "Actor":
        return Actor(self._client.actor(kind, key, **options))

    def list(self, kind: Named | str | None = None, prefix: str = "") -> Iterator[Listing]:
        return _background.iterate(self._client.list(kind, prefix))


class Stream(Generic[T]):
    """Yields parts or events. Leaving its loop, or a `with` of it, hangs up."""

    def __init__(self, stream: AsyncStream[T]) -> None:
        self._stream = stream

    @property
    def result(self) -> Any:
        """What the method or the task has returned, once the loop has ended."""
        return self._stream.result

    def __iter__(self) -> Iterator[T]:
        return _background.iterate(aiter(self._stream))

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        _background.wait(self._stream.__aexit__())


class Actor:
    """Has the methods of `AsyncActor`, which describes them."""

    def __init__(self, actor: AsyncActor) -> None:
        self._actor = actor

    def options(self, **options: Unpack[Options]) -> "Actor":
        return Actor(self._actor.options(**options))

    @overload
    def call(self, method: Method[P, R], /, *args: P.args, **kwargs: P.kwargs) -> R: ...
    @overload
    def call(self, method: str, /, *args: Any, **kwargs: Any) -> Any: ...
    def call(self, method: Method[..., Any] | str, /, *args: Any, **kwargs: Any) -> Any:
        return _background.wait(self._actor.call(method, *args, **kwargs))

    def call_encoded(self, method: str, body: bytes = b"") -> Reply:
        return _background.wait(self._actor.call_encoded(method, body))

    @overload
    def stream(
        self, method: Method[P, Iterator[T] | AsyncIterator[T]], /, *args: P.args, **kwargs: P.kwargs
    ) -> Stream[T]: ...
    @overload
    def stream(self, method: Method[..., Any] | str, /, *args: Any, **kwargs: Any) -> Stream[Any]: ...
    def stream(self, method: Method[..., Any] | str, /, *args: Any, **kwargs: Any) -> Stream[Any]:
        return Stream(self._actor.stream(method, *args, **kwargs))

    def output(
        self, task: TaskRef | str, *, after: str = "", of: Any = Any, result_of: Any = Any
    ) -> Stream[OutputEvent]:
        return Stream(self._actor.output(task, after=after, of=of, result_of=result_of))

    @contextlib.contextmanager
    def connect(self, **query: str) -> Iterator["ClientConnection"]:
        from websockets.sync.client import connect

        async def dial() -> "ClientConnection":
            attempts, headers = await self._actor._client._begin(self._actor._options.get("timeout"))

            async def attempt() -> "ClientConnection":
                left = attempts.deadline - asyncio.get_running_loop().time()
                with self._actor._dialling(query, headers, left) as (url, options):
                    return await asyncio.to_thread(connect, url, **options)

            return await attempts.run(attempt)

        socket = _background.wait(dial())
        with socket:
            yield socket

    def get_or_create(self) -> ActorInfo:
        return _background.wait(self._actor.get_or_create())

    def lookup(self, *, consistent: bool = False) -> ActorInfo | None:
        return _background.wait(self._actor.lookup(consistent=consistent))

    def destroy(self) -> str:
        return _background.wait(self._actor.destroy())

    def move(self, home: str) -> ActorInfo:
        return _background.wait(self._actor.move(home))

    def reschedule(self) -> ActorInfo:
        return _background.wait(self._actor.reschedule())
