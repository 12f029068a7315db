"""Times, as the host takes and gives them."""

import math
from datetime import UTC, datetime, timedelta

Duration = timedelta | float
"""A length of time. A number is in seconds."""

_EPOCH, _MILLISECOND = datetime(1970, 1, 1, tzinfo=UTC), timedelta(milliseconds=1)


def seconds(duration: Duration) -> float:
    count = duration.total_seconds() if isinstance(duration, timedelta) else float(duration)
    if not math.isfinite(count):
        raise ValueError("a length of time must be finite")
    return count


def to_millis(at: datetime) -> int:
    """Rounds up, so that nothing runs early."""
    if at.utcoffset() is None:
        raise ValueError("a datetime with no time zone would mean another time on each host: give it one, such as UTC")
    return -((_EPOCH - at) // _MILLISECOND)


def from_millis(millis: int) -> datetime:
    return _EPOCH + millis * _MILLISECOND
