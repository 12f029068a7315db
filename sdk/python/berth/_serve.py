"""The life of a host's process."""

import asyncio
import contextlib
import io
import os
import select
import signal
import socket
import sys
import threading
import traceback
from collections.abc import Callable
from typing import Any, NoReturn

from ._link import DESCRIPTOR_VARIABLE, encode, log
from ._runtime import Runtime
from .kind import Kind

_ENDING_SIGNALS = (signal.SIGTERM, signal.SIGINT)


def serve(*kinds: Kind[Any], ready: Callable[[], object] | None = None) -> None:
    """Hosts actors until the host is told to end, and has handed them over.

    The program must have been started by `berth host -- python app.py`, which connects to the cluster.
    `ready` is called on the event loop once every shard can place actors here. A rolling deploy should wait for that.
    """
    asyncio.run(aserve(*kinds, ready=ready))


async def aserve(*kinds: Kind[Any], ready: Callable[[], object] | None = None) -> None:
    """Is `serve` for a program that has an event loop already, as one does that first opens a pool of connections."""
    sock, loop = _inherit_socket(), asyncio.get_running_loop()
    if isinstance(sys.stdout, io.TextIOWrapper):
        sys.stdout.reconfigure(line_buffering=True)  # a host's output is a log, and is seldom a terminal
    runtime = Runtime(sock, kinds, _exit_with_host)
    if ready:
        runtime.ready.add_done_callback(lambda _: ready())
    threading.Thread(target=_watch, args=(runtime, sock.fileno(), threading.get_ident()), daemon=True).start()
    signals = _ENDING_SIGNALS if threading.current_thread() is threading.main_thread() else ()
    for number in signals:  # this process must outlive the drain, though the signal is often sent to both
        loop.add_signal_handler(number, runtime.link.send, encode({"op": "drain"}))
    try:
        await runtime.stopped
    finally:
        for number in signals:
            loop.remove_signal_handler(number)
        runtime.close()


def _inherit_socket() -> socket.socket:
    descriptor = os.environ.pop(DESCRIPTOR_VARIABLE, None)
    if descriptor is None:
        raise SystemExit(
            f"berth: run this program as `berth host -- python {sys.argv[0]}`, and call serve once. "
            "With a local cluster, put `berth dev run --` before that."
        )
    try:
        sock = socket.socket(fileno=int(descriptor))
    except OSError:
        raise SystemExit(
            f"berth: the descriptor {descriptor} was closed between `berth host` and Python: start Python directly"
        ) from None
    sock.setblocking(True)
    sock.set_inheritable(False)
    os.register_at_fork(after_in_child=sock.close)  # or the host would not see this process end
    return sock


def _exit_with_host() -> NoReturn:
    """The actors are already running elsewhere, or soon will be, so nothing of theirs may go on here."""
    os._exit(1)


def _watch(runtime: Runtime, descriptor: int, loop_thread: int) -> None:
    """Does what the event loop cannot while it is blocked: says where that is, and ends with the host."""
    hang_up, turned, stalls = select.poll(), threading.Event(), 0
    hang_up.register(descriptor, select.POLLHUP)
    while not runtime.link.closed:
        turned.clear()
        with contextlib.suppress(RuntimeError):  # the loop has closed
            runtime.link.loop.call_soon_threadsafe(turned.set)
        hung_up = bool(hang_up.poll(500))
        stalls = 0 if turned.wait(0.5) else stalls + 1
        if runtime.link.closed or not stalls:
            continue
        if hung_up:
            _exit_with_host()
        if stalls == 1 and (frame := sys._current_frames().get(loop_thread)):
            log.warning(
                "the event loop has been blocked for a second, so this host is losing its actors. "
                "Await what is slow, or make the function a plain `def`:\n%s",
                "".join(traceback.format_stack(frame, limit=8)),
            )
