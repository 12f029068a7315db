"""Threads for the functions that are a plain `def`."""

import collections
import contextlib
import threading
from collections.abc import Callable

_MOST_THREADS = 4096
_IDLE_SECONDS = 30


class Threads:
    """Gives each job a thread as soon as the others are all waiting for something.

    A pool of a fixed size would deadlock once it was full of handlers that call other actors, and the standard one
    keeps the process from ending while a handler hangs. Only one thread is woken at a time, and wakes the next if it
    finds more jobs. They could not run side by side anyway, and each that is woken for nothing costs two switches.
    """

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._jobs: collections.deque[Callable[[], None]] = collections.deque()
        self._idle: list[threading.Lock] = []
        self._waking = False
        self._count = 0

    def submit(self, job: Callable[[], None]) -> None:
        with self._lock:
            self._jobs.append(job)
            self._wake()

    def _wake(self) -> None:
        if self._waking or not self._jobs:
            return
        if self._idle:
            self._waking = True
            self._idle.pop().release()
        elif self._count < _MOST_THREADS:
            with contextlib.suppress(RuntimeError):  # the system allows no more, so the job waits for one of the others
                threading.Thread(target=self._work, name="berth-handler", daemon=True).start()
                self._waking, self._count = True, self._count + 1

    def _work(self) -> None:
        parked, woken = threading.Lock(), True
        parked.acquire()
        while True:
            with self._lock:
                self._waking = self._waking and not woken
                if job := self._jobs.popleft() if self._jobs else None:
                    self._wake()
                else:
                    self._idle.append(parked)
            woken = job is None
            if job is not None:
                job()
            elif not self._park(parked):
                return

    def _park(self, parked: threading.Lock) -> bool:
        """Reports whether the thread is wanted again."""
        if parked.acquire(timeout=_IDLE_SECONDS):
            return True
        with self._lock:
            if parked in self._idle:
                self._idle.remove(parked)
                self._count -= 1
                return False
        return parked.acquire()
