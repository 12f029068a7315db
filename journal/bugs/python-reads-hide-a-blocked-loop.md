# A Python handler that kept reading failed its neighbours' calls

**Found by** reading. An `async def` that reads keys in a loop never awaits, so no other handler runs. Those failed with `actor_timeout`, which is final. If the loop never ended, the host kept its lease and answered nothing.

**Cause.** A handler on the event loop reads the link itself while it waits for a key, and so answered the host's pings. The host could not pause anyway, since it has those reads to answer.

**Fix.** A pong names the handler that has kept the loop since the last ping, and the host gives the others that time back. Once that handler is out of time, its next read cancels it.
If it catches that and goes on, it reads no more pings, and the host pauses as for any blocked child.

**Test.** `TestAPythonHostAndItsChildAreOne/read`, in `test/e2e`.
