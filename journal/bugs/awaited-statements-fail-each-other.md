# One actor's awaited statement failed the handlers of others

**How it showed.** In the audit's `lazysqlawaited`, on four cores, handlers with a few small statements failed with `actor_timeout`, which is final. That breaks E4. We had put it down to starved cores.

**Causes.** A host has [one thread](../sql-that-is-awaited.md) for awaited statements.

1. The wait for that thread, and for its start, counted against a handler's deadline. A start takes 0.1 s on a free core. In that audit its median was 2.8 s.
2. A handler's end ended the thread, even if that was still starting. In a long queue every statement is near its deadline, so each overrun caused the next.
3. A statement kept the thread while it waited for a page. One shard's dead leader thus held up the actors of every other.

**The fix** is in `sqlite/queue.ts` and `sqlite/thread.ts`.

1. A handler is given back up to 10 s of that wait, as it is for a slow page. A call whose own time runs out gets `timeout`, which is retryable.
2. The thread is ended only if a statement still runs 250 ms after its handler's end. One that waits for a page is told to fail.
3. A statement whose page is late makes way for others, and starts again once that has come. It has changed nothing by then. It first waits 20 ms more than it has had the thread in all, so each start doubles its patience.

On one node, 50 calls a second each inserted a row into a new actor, for 18 s, and one further call ran an endless statement. Of the 900, 169, 62 and 61 failed before. With only the second and third changes, 22, 20 and 21 did. With all three, none did in three runs.
The audit broke E4 in 3 of 3 runs before, in 2 of 3 with those two changes, and in neither of 2 with all three. Those [still broke other promises](../typescript-on-four-cores.md).

| Option | Why it lost |
|---|---|
| More threads | Each may take 256 MiB, and must start. Any number can be held by a dead leader. |
| Start the thread with the host | Hosts that await nothing would pay for it, just when they are busiest. |
| Give back the whole wait | An alarm has no caller whose time runs out, so each of many endless statements would get a whole deadline. |

**A wrong guess.** From the code, we expected the second cause to keep a queue from ever recovering. At 50 calls a second it did within seconds.

**The tests** are in `sqlite.test.ts`: "a wait for another actor's statement does not count against a deadline", "handlers that end during small awaited statements cost no new threads", and "an awaited statement whose page is late holds up no other actor's".
