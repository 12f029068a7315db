"""When a request is tried again, and against which actor.

An idempotency key makes it safe to repeat a request to the same actor, but the key's next actor has never heard of it.
So every attempt is pinned to an ID that was found first, and once one may have taken effect, that pin never changes.
A repeat says that it is one. If it then only reads, its actor saves a fence, which no earlier attempt can write past.
"""

import asyncio
import math
import random
import time
from collections import OrderedDict
from collections.abc import Awaitable, Callable
from typing import TypeVar

from ._nodes import Refusal

T = TypeVar("T")

MAX_TIMEOUT = 10.0

_FIRST_BACKOFF, _LONGEST_BACKOFF = 0.01, 1.0
_CUT_BACKOFF = 3.0
"""Nodes find each other within half of this after a heal."""
_DISK_FULL_RETRIES = 2


class Budget:
    """Bounds the retries of what was refused as overloaded: one for every ten requests, and a reserve of a hundred."""

    _RESERVE, _FADE_SECONDS = 100.0, 10.0

    def __init__(self) -> None:
        self._retries, self._counted_at = self._RESERVE, time.monotonic()

    def add(self, retries: float) -> bool:
        """Reports whether there were enough."""
        now = time.monotonic()
        fade = math.exp((self._counted_at - now) / self._FADE_SECONDS)
        self._retries, self._counted_at = self._RESERVE + (self._retries - self._RESERVE) * fade, now
        if enough := self._retries + retries >= 0:
            self._retries += retries
        return enough


class RecentIDs:
    """Spares a busy key the lookup before each call.

    An attempt that goes unanswered ties its call to its actor for good. If that had been destroyed long before, the
    call would fail in doubt where it need not. So an ID counts only for a second after its actor has last answered.
    """

    _SECONDS, _MOST = 1.0, 10_000

    def __init__(self) -> None:
        self._ids: OrderedDict[str, tuple[str, float]] = OrderedDict()

    def take(self, key: str) -> str | None:
        actor_id, heard_at = self._ids.get(key, (None, 0.0))
        return actor_id if time.monotonic() - heard_at < self._SECONDS else None

    def remember(self, key: str, actor_id: str) -> None:
        self._ids[key] = actor_id, time.monotonic()
        self._ids.move_to_end(key)
        if len(self._ids) > self._MOST:
            self._ids.popitem(last=False)

    def forget(self, key: str) -> None:
        self._ids.pop(key, None)


class Attempts:
    """The course of one request."""

    def __init__(self, timeout: float, budget: Budget) -> None:
        self._timeout, self._budget = min(timeout, MAX_TIMEOUT), budget
        self._loop = asyncio.get_running_loop()
        self.deadline = self._loop.time() + self._timeout
        self.in_doubt = False
        """Some attempt may have taken effect."""
        self._failures = 0
        self._waited_out = False
        budget.add(0.1)

    async def run(self, attempt: Callable[[], Awaitable[T]]) -> T:
        """Makes attempts until one succeeds, one fails for good, or the time is up. It fails with a BerthError."""
        while True:
            try:
                return await attempt()
            except Refusal as refusal:
                if refusal.ends_doubt and self.in_doubt:  # a fence shows that no attempt has taken effect, or will
                    refusal.maybe = False
                    raise refusal.error() from None
                self.in_doubt = refusal.maybe = self.in_doubt or refusal.maybe
                if (wait := self._wait_after(refusal)) is None:
                    if refusal.code == "disk_full" and refusal.maybe:  # that code says that it was refused
                        refusal.code = "unavailable"
                    raise refusal.error() from refusal.__cause__
            self._failures += 1
            await asyncio.sleep(wait)

    def _wait_after(self, refusal: Refusal) -> float | None:
        left = self.deadline - self._loop.time()
        spare = left - self._timeout / 5  # an attempt with no time to be answered would turn a sure no into a maybe
        if not refusal.retryable or refusal.final or refusal.code == "not_replicated":  # its gateway has waited
            return None
        if refusal.cut_off or refusal.code == "no_majority":
            # Only twice more: once soon, in case the cut is healing, and once as late as will do.
            wait, self._waited_out = spare if self._waited_out else min(spare, _jittered(_CUT_BACKOFF)), True
            return wait if spare > _FIRST_BACKOFF else None
        if refusal.code == "held_for_restore":  # each refusal costs its home a scan
            return min(spare, _jittered(min(2**self._failures, 4))) if spare > _FIRST_BACKOFF else None
        wait = _jittered(min(_FIRST_BACKOFF * 2 ** min(self._failures, 10), _LONGEST_BACKOFF))
        if self._failures == 0 and (refusal.code == "stale_actor" or refusal.fence):
            wait = 0
        if refusal.code == "disk_full":  # each attempt runs the handler again
            if self._failures >= _DISK_FULL_RETRIES and not self.in_doubt:
                return None
            wait = _jittered(_LONGEST_BACKOFF / 2)
        # A request in doubt is worth settling, however loaded the cluster is.
        if refusal.code == "overloaded" and not self.in_doubt:
            return wait if left - wait >= self._timeout / 2 and self._budget.add(-1) else None
        return wait if 2 * wait + _FIRST_BACKOFF < left else None


def _jittered(limit: float) -> float:
    return random.uniform(limit / 2, limit)
