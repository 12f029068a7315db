"""Write, host and call Berth's actors: named stateful workers that exist once in the world.

    @dataclass
    class Tally:
        count: int = 0

    tally = berth.Kind("tally", Tally)

    @tally.method
    def add(ctx: berth.Context[Tally], by: int = 1) -> int:
        ctx.state.count += by
        return ctx.state.count

    berth.serve(tally)  # under `berth host -- python app.py`

Call it with `berth.Client` or `berth.AsyncClient`, and test it with `berth.testing.Host`.
"""

import importlib
from typing import TYPE_CHECKING

from ._serve import aserve, serve
from ._version import __version__
from .alarms import Alarm, Alarms
from .calls import Peer
from .context import Context, Instance, Local, StateLoss
from .errors import (
    ActorError,
    ActorPanic,
    ActorTimeout,
    BadRequest,
    BerthError,
    CallCycle,
    EncodingError,
    NotFound,
    Overloaded,
    QuotaExceeded,
    SQLConstraintError,
    SQLError,
    StaleActor,
    StateLost,
    StepError,
    TaskCancelled,
    TaskFailed,
    TerminalError,
    Unauthorized,
    Unavailable,
    WaitTimeout,
)
from .functions import Event, Method, TaskDefinition, TaskInfo, TaskRef
from .kind import Kind
from .kv import KV
from .sockets import Connection, ConnectRequest
from .sql import SQL, Rows
from .tasks import Step, Task, Tasks

if TYPE_CHECKING:
    from . import client as client
    from . import testing as testing
    from .client import AsyncClient, Client

__all__ = [
    "KV",
    "SQL",
    "ActorError",
    "ActorPanic",
    "ActorTimeout",
    "Alarm",
    "Alarms",
    "AsyncClient",
    "BadRequest",
    "BerthError",
    "CallCycle",
    "Client",
    "ConnectRequest",
    "Connection",
    "Context",
    "EncodingError",
    "Event",
    "Instance",
    "Kind",
    "Local",
    "Method",
    "NotFound",
    "Overloaded",
    "Peer",
    "QuotaExceeded",
    "Rows",
    "SQLConstraintError",
    "SQLError",
    "StaleActor",
    "StateLoss",
    "StateLost",
    "Step",
    "StepError",
    "Task",
    "TaskCancelled",
    "TaskDefinition",
    "TaskFailed",
    "TaskInfo",
    "TaskRef",
    "Tasks",
    "TerminalError",
    "Unauthorized",
    "Unavailable",
    "WaitTimeout",
    "__version__",
    "aserve",
    "serve",
]

if not TYPE_CHECKING:

    def __getattr__(name):
        # A host that calls nobody over HTTP starts sooner without the client's libraries, and need not have them.
        if name in ("Client", "AsyncClient"):
            return getattr(importlib.import_module("berth.client"), name)
        if name in ("client", "testing"):
            return importlib.import_module(f"berth.{name}")
        raise AttributeError(f"module 'berth' has no attribute {name!r}")
