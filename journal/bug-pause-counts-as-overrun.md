# A pause of a host counts as its handlers' overrun

**Open.** A pause of a host that is shorter than its lease counts against the handlers that are running. It can fail a call with `actor_timeout`, close a socket, or drop a close hook's writes.

**Cause.** A handler's deadline runs on while its host does not.

**Fix.** None has been tried yet.

**Tests,** which are expected to fail. `TestACloseHooksWritesOutlastAPauseOfItsHost` in `internal/host`, and its twin in `overrun.test.ts`.
