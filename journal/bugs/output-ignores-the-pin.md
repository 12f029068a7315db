# A read of a task's output ignored its pin

**How it showed.** An outside test of the clients found it. A read that was pinned to a destroyed actor got the output of the key's next one.

**Cause.** The route neither obeyed nor refused `Berth-Actor-Id`, and neither client sent it.

**Fix.** Both send it, and each lookup of the reader's checks it. A mismatch that a majority confirms is `stale_actor`, which the clients do not retry.

**What lost.** One authoritative lookup before each pinned read, which would fail in a cut where the read works.

**Tests.** `TestAPinnedReaderReachesNoOtherActor`, and the last of `http.test.ts`.

**Cost.** None. Nodes of earlier releases still ignore the header.
