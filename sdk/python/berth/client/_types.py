"""What the clients return."""

import dataclasses
from typing import Any


@dataclasses.dataclass(frozen=True)
class ActorInfo:
    id: str
    home: str
    created: bool = False


@dataclasses.dataclass(frozen=True)
class Listing:
    name: str
    key: str
    id: str
    home: str


@dataclasses.dataclass(frozen=True)
class Reply:
    """A call's result as it came, and who gave it. `replicated` says that what it shows is in two datacenters."""

    body: bytes
    id: str
    home: str
    host: str
    generation: int
    replicated: bool


@dataclasses.dataclass(frozen=True)
class Data:
    """Something that a task has emitted. `step` is empty if a handler did. To go on from here, give `id` as `after`."""

    value: Any
    step: str
    id: str


@dataclasses.dataclass(frozen=True)
class Retry:
    """A step runs again, and so many of its events, the latest, are void."""

    discard: int
    step: str
    id: str


@dataclasses.dataclass(frozen=True)
class Reset:
    """All events so far are void, because the actor has lost state. The output starts again."""

    id: str


OutputEvent = Data | Retry | Reset
