"""An actor's WebSockets. A gateway holds each, so it stays open while the actor sleeps, restarts or moves."""

import dataclasses
import typing
from collections.abc import Iterable
from typing import Any, TypeVar

from . import _json
from ._codec import pack, unpack
from ._link import Scope

T = TypeVar("T")


@dataclasses.dataclass(frozen=True)
class ConnectRequest:
    """`query` has the last value of each of the URL's parameters but Berth's own, and `query_string` has them all."""

    query: dict[str, str]
    query_string: str
    datacenter: str


class Connection:
    """One handler's view of a WebSocket. To use it in a later one, keep its `id`, and ask `ctx.connection`.

    What it does takes effect if the handler succeeds, and once that is saved. A send after the handler has returned is
    lost: the host logs an error, and closes the socket with 1012. But a kind with `bound_sockets` may keep it.
    """

    def __init__(self, scope: Scope, connection_id: str) -> None:
        self._scope = scope
        self.id = connection_id

    def send(self, message: str | bytes, *, ephemeral: bool = False) -> None:
        """The socket gets all that is sent or broadcast to it, in order, or is closed.

        An `ephemeral` message, such as a cursor's position, is never saved, and may be dropped. That is why it is off
        by default. Set it to spare a disk write (journal/ephemeral-messages.md).
        """
        self._scope.post("send", to_bytes(message), id=self.id, text=isinstance(message, str), ephemeral=ephemeral)

    def close(self, code: int = 1000, reason: str = "") -> None:
        """Closes it after all that has been sent. The code must be 1000, or 3000 to 4999."""
        if code != 1000 and not 3000 <= code <= 4999:
            raise ValueError("the code of a close must be 1000, or 3000 to 4999")
        self._scope.post("close", _json.to_utf8(reason), id=self.id, number=int(code))

    def attach(self, value: Any, *, of: Any = Any) -> None:
        """Keeps a small value with the connection. It is plain JSON, unless `of` gives its type."""
        self._scope.write("attach", pack(value, of, "the attachment"), id=self.id)

    def attachment(self, of: type[T] | Any = Any) -> T:
        return typing.cast(T, unpack(self._scope.ask("attachment", id=self.id).parts[0], of, "the attachment"))

    def __eq__(self, other: object) -> bool:
        return isinstance(other, Connection) and other.id == self.id

    def __hash__(self) -> int:
        return hash(self.id)

    def __repr__(self) -> str:
        return f"<Connection {self.id}>"


def to_bytes(message: str | bytes) -> bytes:
    if not isinstance(message, (str, bytes)):
        raise TypeError(f"a message is a str or bytes, and not a {type(message).__name__}")
    return _json.to_utf8(message) if isinstance(message, str) else message


def broadcast_fields(message: str | bytes, exclude: Iterable[Connection], ephemeral: bool) -> dict[str, Any]:
    return {"text": isinstance(message, str), "except": [each.id for each in exclude], "ephemeral": ephemeral}
