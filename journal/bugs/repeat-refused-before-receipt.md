# A repeat of a saved call was refused before its receipt was looked for

**How it showed.** A tester of the core suspected it from the code, and a story for each host then showed it (E6).

- After a deploy that dropped a method, a repeat of a call that had been saved got `unknown_method` with `"no"`, and never its reply.
- In TypeScript, a queued repeat got the failure of a hook for waking that had run for another call.

**Cause.** Both hosts checked the method as a call arrived, which may be before the receipts have loaded. And a hook's failure went to whichever call was first in the queue.
In TypeScript that can change while the hook runs: an alarm that fails with the hook counts as a handler that has ended, so a call may then be refused as too late. In Go it cannot.

**Fix.** The method is checked at the call's turn, after the receipt. In TypeScript a hook's failure goes only to the call that it ran for.

**The other refusals that come before a receipt** were left. `overloaded`, `timeout`, `stale_route` and `unavailable` are retryable, and speak of one attempt. `call_cycle` speaks of one run of a handler.
An actor with an entry that does not parse has no receipts that can be trusted.

**Tests.** `TestARepeatGetsItsReplyThoughADeployHasDroppedItsMethod`, which has a mutant, and `TestARepeatGetsItsReplyThoughTheHookForWakingFails` in `internal/sdkcore/host`, and `receipt-first.test.ts`.

**Cost.** A call to an unknown method waits for its actor to load, for a lease, and for the calls ahead of it.

**Attacked.** After a real deploy that dropped the method, both SDKs' hosts gave a repeat its reply, a repeated stream `parts_lost`, and another body `idempotency_key_reused`. New calls, streams and sockets got `unknown_method`, and no caller reached a hook by its name.
Nothing was found but one more cost: behind a handler that takes over a second, `unknown_method` comes with `"maybe"`, since the gateway has repeated the call by then.
