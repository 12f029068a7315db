"""Calls from a handler or a step to another actor."""

from typing import Any, ParamSpec, Protocol, TypeVar, overload

from ._link import Scope
from .functions import Invocation, Method

P = ParamSpec("P")
R = TypeVar("R")


class Named(Protocol):
    """A Kind."""

    @property
    def name(self) -> str: ...

    @property
    def namespace(self) -> str: ...


class Peer:
    """Another actor of this namespace, wherever it is. A call creates it here if there is none.

    The two calls are not one transaction. But if the caller runs again, a call with the same actor, method and input
    gets its first reply, and does not take effect twice. So keep times and random numbers out of the input.
    """

    def __init__(self, scope: Scope, kind: Named | str, key: str, call_id: str | None = None) -> None:
        if call_id == "":
            raise ValueError("a call's ID must not be empty")
        self._scope = scope
        self._fields: dict[str, Any] = {"kind": kind if isinstance(kind, str) else kind.name, "key": key, "id": call_id}

    @overload
    def call(self, method: Method[P, R], /, *args: P.args, **kwargs: P.kwargs) -> R: ...
    @overload
    def call(self, method: str, /, *args: Any, **kwargs: Any) -> Any: ...
    def call(self, method: Method[..., Any] | str, /, *args: Any, **kwargs: Any) -> Any:
        """Calls it from a plain `def`. It fails with a BerthError."""
        self._scope.must_not_block("actor.acall")
        call = Invocation(method, args, kwargs)
        return call.result(self._scope.ask("call", call.body, name=call.name, **self._fields).parts[0])

    @overload
    async def acall(self, method: Method[P, R], /, *args: P.args, **kwargs: P.kwargs) -> R: ...
    @overload
    async def acall(self, method: str, /, *args: Any, **kwargs: Any) -> Any: ...
    async def acall(self, method: Method[..., Any] | str, /, *args: Any, **kwargs: Any) -> Any:
        """Calls it from an `async def`. To call several at once, use `asyncio.gather`."""
        call = Invocation(method, args, kwargs)
        return call.result((await self._scope.aask("call", call.body, name=call.name, **self._fields)).parts[0])
