"""HTTP/1.1 on asyncio's streams, with h11 for the protocol. journal/python-sidecar.md says why this is not httpx."""

import asyncio
import ssl
import time
import urllib.parse
from collections.abc import Mapping

import h11

BROKEN = (OSError, h11.RemoteProtocolError)
"""What an exchange can fail with. TimeoutError is an OSError."""

_KEEP_ALIVE = 5.0
"""A connection that has been idle for longer may have been dropped on the way, and would put a request in doubt."""


class Origin:
    """Where a node is."""

    def __init__(self, url: str) -> None:
        parts = urllib.parse.urlsplit(url)
        if parts.scheme not in ("http", "https") or not parts.hostname or parts.username or parts.query:
            raise ValueError(f"{url!r} is not a node's URL, such as http://localhost:7710")
        self.secure, self.authority, self.prefix = parts.scheme == "https", parts.netloc, parts.path.rstrip("/")
        self.host, self.port = parts.hostname, parts.port or (443 if self.secure else 80)

    def __str__(self) -> str:
        return f"{'https' if self.secure else 'http'}://{self.authority}{self.prefix}"


class Connection:
    """Carries one exchange at a time. It never sends a request twice, and follows no redirect."""

    def __init__(self, origin: Origin, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self._origin, self._reader, self._writer = origin, reader, writer
        self._protocol = h11.Connection(h11.CLIENT)
        self._idle_since = 0.0

    @classmethod
    async def open(cls, origin: Origin, tls: ssl.SSLContext | None) -> "Connection":
        return cls(origin, *await asyncio.open_connection(origin.host, origin.port, ssl=tls if origin.secure else None))

    async def exchange(
        self, method: str, target: str, headers: Mapping[str, str], body: bytes
    ) -> tuple[int, dict[str, str]]:
        """Returns the response's status, and its headers with their names in lower case."""
        fields = [("Host", self._origin.authority), ("Content-Length", str(len(body))), *headers.items()]
        events = (
            h11.Request(method=method, target=self._origin.prefix + target, headers=fields),
            h11.Data(body),
            h11.EndOfMessage(),
        )
        self._writer.write(b"".join(self._protocol.send(event) or b"" for event in events))
        while not isinstance(response := await self._next(), h11.Response):
            pass
        return response.status_code, {name.decode(): value.decode(errors="replace") for name, value in response.headers}

    async def read(self) -> bytes | None:
        """Returns the next piece of the response's body, or None at its end."""
        event = await self._next()
        return bytes(event.data) if isinstance(event, h11.Data) else None

    async def read_all(self) -> bytes:
        pieces = []
        while (piece := await self.read()) is not None:
            pieces.append(piece)
        return b"".join(pieces)

    def rest(self) -> bool:
        """Reports whether it can carry another exchange."""
        if reusable := self._protocol.our_state is self._protocol.their_state is h11.DONE:
            self._protocol.start_next_cycle()
            self._idle_since = time.monotonic()
        return reusable

    def is_fresh(self) -> bool:
        closed = self._reader.at_eof() or self._writer.is_closing()
        return not closed and time.monotonic() - self._idle_since < _KEEP_ALIVE

    def close(self) -> None:
        self._writer.transport.abort()

    async def _next(self) -> object:
        while (event := self._protocol.next_event()) is h11.NEED_DATA:
            self._protocol.receive_data(await self._reader.read(64 << 10))
        if isinstance(event, h11.ConnectionClosed):
            raise ConnectionResetError
        return event
