"""What can go wrong, and whether to try again."""

from collections.abc import Mapping
from typing import Any, ClassVar


class BerthError(Exception):
    """A request has failed. The subclasses are for the codes that programs usually handle.

    Attributes:
        code: What went wrong, in the words of the HTTP interface.
        detail: The same, for people.
        retryable: A new request may succeed. The client has already retried this one for as long as was safe.
        maybe_executed: It may have taken effect, or may yet. Otherwise it never will.
            To repeat such a request safely, pin it to `actor_id`, and give both the same idempotency key.
        actor_id: The actor that it was aimed at, if it got that far.
    """

    codes: ClassVar[tuple[str, ...]] = ()

    def __init__(
        self,
        detail: str = "",
        *,
        code: str | None = None,
        retryable: bool = False,
        maybe_executed: bool = False,
        actor_id: str | None = None,
    ) -> None:
        super().__init__(detail)
        self.code = code or (self.codes[0] if self.codes else "actor_error")
        self.detail = detail
        self.retryable = retryable
        self.maybe_executed = maybe_executed
        self.actor_id = actor_id
        self._received = False  # from another actor or a node, as opposed to raised by this program

    def __str__(self) -> str:
        doubt = " (it may have taken effect)" if self.maybe_executed else ""
        return f"{self.code}: {self.detail}{doubt}"


class ActorError(BerthError):
    """Raise it in a handler to fail the call with a message for its caller, who gets the same. Nothing is saved."""

    codes = ("actor_error",)


class BadRequest(BerthError):
    """The request itself is at fault. A handler may raise it too."""

    codes = (
        "bad_request",
        "too_large",
        "unknown_namespace",
        "unknown_actor_name",
        "unknown_method",
        "unknown_home",
        "idempotency_key_reused",
    )


class ActorPanic(BerthError):
    """The handler raised an exception that was not meant for its caller. Its host's log has the traceback."""

    codes = ("actor_panic",)


class ActorTimeout(BerthError):
    """The handler overran its kind's time limit, and saved nothing."""

    codes = ("actor_timeout",)


class CallCycle(BerthError):
    """An actor made a call that could only wait for that actor."""

    codes = ("call_cycle",)


class NotFound(BerthError):
    """The key has no actor, or the actor has no such task."""

    codes = ("not_found",)


class StaleActor(BerthError):
    """The actor that the request was meant for has been destroyed. Do not repeat it under the same ID."""

    codes = ("stale_actor",)


class StateLost(BerthError):
    """The actor's home has lost its state."""

    codes = ("state_lost",)


class Unauthorized(BerthError):
    """There is no good token, it does not allow the request, or an operator has stopped the caller."""

    codes = ("unauthenticated", "forbidden", "namespace_suspended", "subject_revoked")


class QuotaExceeded(BerthError):
    """The request would have passed a quota. The detail says which, and how to raise it."""

    codes = ("quota_exceeded",)


class Unavailable(BerthError):
    """Berth could not serve the request in time. Look at `maybe_executed` before you repeat it."""

    codes: ClassVar[tuple[str, ...]] = (
        "unavailable",
        "timeout",
        "no_majority",
        "no_host",
        "held_for_restore",
        "not_replicated",
        "disk_full",
        "stream_broken",
    )


class Overloaded(Unavailable):
    """Berth has more work than it can do. Send less."""

    codes = ("overloaded",)


class TaskFailed(BerthError):
    """The task whose output was read has given up."""

    codes = ("task_failed",)


class TaskCancelled(BerthError):
    """The task whose output was read has been cancelled."""

    codes = ("task_cancelled",)


class TerminalError(Exception):
    """Raise it in a step or a task for a failure that no further try would change."""


class StepError(TerminalError):
    """The saved outcome of a step that has failed for good. A task may catch it and go on. If it does not, it fails.

    Its `code` is step_failed, or timeout for a wait. A wait for another task may also give task_failed,
    task_cancelled, state_lost or not_found.
    """

    def __init__(self, step: str, code: str, detail: str) -> None:
        super().__init__(step, code, detail)
        self.step = step
        self.code = code
        self.detail = detail

    def __str__(self) -> str:
        return f"the step {self.step!r} failed: {self.detail}"


class WaitTimeout(StepError):
    """A wait for an event or a task has run out of time."""


class EncodingError(ValueError):
    """A value would not come back as it is, or what has come does not fit its type. The text says where, and why.

    It never quotes the value, which may be private.
    """


class SQLError(Exception):
    """SQLite has refused a statement. That has changed nothing, and the handler may go on."""


class SQLConstraintError(SQLError):
    """The statement would have broken a constraint, such as a unique index."""


_CLASSES = {code: cls for cls in [*BerthError.__subclasses__(), Overloaded] for code in cls.codes}


def received(
    code: str, detail: str, *, retryable: bool = False, maybe: bool = False, actor_id: str | None = None
) -> BerthError:
    """Makes the error of a request that this program has sent."""
    cls = _CLASSES.get(code, BerthError)
    error = cls(detail, code=code, retryable=retryable, maybe_executed=maybe, actor_id=actor_id)
    error._received = True
    return error


def from_host(problem: Mapping[str, Any]) -> BerthError:
    """Makes the error that `berth host` has answered with."""
    return received(
        problem["code"],
        problem["detail"],
        retryable=problem.get("retryable", False),
        maybe=problem.get("maybe", False),
        actor_id=problem.get("id"),
    )
