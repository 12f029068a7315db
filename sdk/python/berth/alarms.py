"""An actor's notes to itself, for a later time."""

import dataclasses
import typing
from collections.abc import Callable, Iterator
from datetime import datetime, timedelta
from typing import Any, TypeVar

from ._codec import pack, unpack
from ._link import Frame, Scope
from ._time import Duration, from_millis, seconds, to_millis

T = TypeVar("T")


@dataclasses.dataclass(frozen=True)
class Alarm:
    """`at` is the time that it was set for, and `failures` counts the times that `on_alarm` has failed for it."""

    name: str
    at: datetime
    failures: int
    _payload: bytes = dataclasses.field(repr=False)

    def payload(self, of: type[T] | Any = Any) -> T:
        return typing.cast(T, unpack(self._payload, of, "the payload"))


def alarm_from(described: dict[str, Any], payload: bytes) -> Alarm:
    return Alarm(described["name"], from_millis(described["at"]), described["failures"], payload)


def alarms_from(answer: Frame) -> list[Alarm]:
    return list(map(alarm_from, answer.value or (), answer.parts))


class Alarms:
    """Those that have yet to run, in the order in which they will. They are set and cancelled as any write is."""

    def __init__(self, scope: Scope, now: Callable[[], datetime], *, handled: bool) -> None:
        self._scope, self._now, self._handled = scope, now, handled

    def set(self, name: str, when: datetime | Duration, payload: Any = None, *, of: Any = Any) -> None:
        """Has `on_alarm` run at a time, or after so long, even if the actor is asleep. It replaces one of that name.

        The payload is plain JSON, unless `of` gives its type.
        """
        if not self._handled:
            raise RuntimeError("the kind has no on_alarm, so it cannot set an alarm")
        if name.startswith("$schedule:"):
            raise ValueError("a name that starts with $schedule: is kept for schedules")
        at = when if isinstance(when, datetime) else self._now() + timedelta(seconds=seconds(when))
        data = b"" if payload is None else pack(payload, of, "the payload")
        self._scope.write("set_alarm", data, name=name, number=to_millis(at))

    def cancel(self, name: str) -> None:
        self._scope.write("cancel_alarm", name=name)

    def get(self, name: str) -> Alarm | None:
        return next(iter(alarms_from(self._scope.ask("alarm", name=name))), None)

    def __contains__(self, name: str) -> bool:
        return self.get(name) is not None

    def __iter__(self) -> Iterator[Alarm]:
        return iter(alarms_from(self._scope.ask("alarms")))
