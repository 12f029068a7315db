# A call by an actor that was refused and retried wrote twice

The fix below has since been [replaced](inner-retry-is-guessed.md), with its tests.

## How it showed

A tester of the core found it by reading. A handler calls a counter, and retries while it is refused with `"no"`. On real processes, with hosts of either SDK, the counter was flooded until it refused one call
as `overloaded`. The retry added 1, the handler's host was killed, and its second run added 1 again. The counter also came to 2 if it was the second run that was refused. With no refusal it came to 1.

## The cause

An inner call's idempotency key has a number, which tells a run's identical calls apart. A refused call used one up. So the run that was refused wrote under the key for 1, and the other under the key for 0.

## The fix

In both hosts a call takes the lowest number that is free, and gives it back if Berth refuses it: that is, if it fails with `"no"` and a retryable code other than `timeout` and `disk_full`.
A run's successes still have different keys, so n successes are n effects. And n calls that are each retried use only the numbers below n, in any order.

A key is safe to use again after `"no"`, as it is for a client. No error is remembered under it. If the refusal came with a fence, that still stops the old attempts, and the new call passes it as any other does.

Two wider rules lost. Each would give a wrong answer with no host dying.

- **Giving the number back after `"maybe"`.** A handler sets `x`, which ends in doubt but is saved, then sets `y`, and then `x` again. That would succeed on the first receipt, and leave `y`.
- **Giving it back after the other handler's error.** That handler reserves a seat at a third actor, releases it, and fails. Called again under the same key, it would be told from a receipt that it has the seat.

So a retry after either is a new call, as is one after a read, and [the guarantees](../../docs/reference/requests.md#calls-between-actors) say so.

## Attacked

At first every `"no"` gave the number back, apart from the handler's own three errors. A tester showed the case of the seat with that, in both SDKs: `actor_timeout`, `too_large` and `quota_exceeded` also follow a run.
They count again, as do `timeout` and `disk_full`, and all of the tester's cases then kept the seat. What no rule can tell was [left open](inner-retry-is-guessed.md), and part of that was new with this fix.

## The cost

A few words of memory for each distinct call, until its handler ends. A run that is never refused has the same keys as before, so older hosts agree with newer ones about it.

## The tests

`TestARefusedInnerCallLeavesItsKeyToTheNext` in `internal/sdkcore/host`, which has a mutant, and "a refused inner call leaves its key to the next" in `inner-call.test.ts`. Both have the same cases.
The conformance suite has no story for it, since whether a real flood refuses a call depends on timing.
