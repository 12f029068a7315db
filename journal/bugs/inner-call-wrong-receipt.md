# A call by an actor succeeded on the receipt of another body

## How it showed

An alarm sent its pending items to another actor and then cleared them. Its host paused after it had sent `[a]`, two more items were acknowledged, and its second run sent `[a, b, c]`.
That got the first call's reply and ran nothing, so the alarm cleared `b` and `c`. One pause lost up to 84 items, with no error. Calls that a second run made in another order
were also taken for each other, and so were those of the hooks of two destroys.

## The cause

An inner call's idempotency key named its target, its method and its place among such calls, and left out its body so that a body could hold the time.

## The fix

In both hosts the key names the body too, and calls are counted among those with the same body. So the same body takes effect once, in any order, and another body is another call.
The hook for a destroy has a new outer key once its actor has written again, for which the entry `g` holds the last generation in which a call wrote.

Refusing the other body as `idempotency_key_reused` lost. The alarm would then fail until the receipt expired, which takes ten minutes. Nor can a host tell a changed body from
one that has only come earlier than in the last run, so a handler that calls from goroutines would fail too.

## The tests

`TestAnInnerCallThatSucceedsHasTakenEffect` and its neighbours in `actor/actortest`, `TestADestroysHookIsANewCallOnceItsActorHasChanged` in `internal/sdkcore/host`, `inner-call.test.ts`,
and the stories `resend` and `flush` of `TestConformance`. There is one mutant.

The audit put the calling run's name in every inner body, and demanded the bug: that a second run gets the first's reply. Now half of its plain inner calls have one body in every run, and must take
effect once. The others must never get another run's reply. Its doctored records "a second run gets the first's reply" and "a second run writes again" use the same body now, and there is one more of each for another body.

The story `relay` has a second run in the other language. The TypeScript probe sent `{"keys":[]}` where the Go one sent `{}`, and now sends the same bytes.

## The cost

**What two runs send in different bodies takes effect twice.** The target of that alarm gets `a` twice, and a body with a time in it takes effect in each run, where it used to once.
[The guarantees](../../docs/reference/requests.md#calls-between-actors) say so, and what to do about it. Each inner body is hashed, and a kind with a hook for a destroy saves 9 more bytes once in each generation that writes.

## What a second check found

The home took the new entry `g` for a handler's write. So after a loss, a socket that reconnected to an actor with a hook for a destroy shut its backup out: the restore said `WRITTEN_SINCE`.
`g` now counts as the host's bookkeeping. `TestASocketAndAFenceLeaveTheBackupRestorable` shows it, and has a mutant.

The changes to the audit and to the probe were checked independently. The audit is as strict for bodies that stay the same, and stricter for those that change.
