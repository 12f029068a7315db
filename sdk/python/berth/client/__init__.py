"""Calls actors over HTTP, and retries for as long as that is safe."""

from ._types import ActorInfo, Data, Listing, OutputEvent, Reply, Reset, Retry
from .asynchronous import AsyncActor, AsyncClient, AsyncStream
from .synchronous import Actor, Client, Stream

__all__ = [
    "Actor",
    "ActorInfo",
    "AsyncActor",
    "AsyncClient",
    "AsyncStream",
    "Client",
    "Data",
    "Listing",
    "OutputEvent",
    "Reply",
    "Reset",
    "Retry",
    "Stream",
]
