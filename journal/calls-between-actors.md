# Calls between actors, hooks and locals
<!-- topic: What an actor can do, and how it is seen -->

The rules are in [docs/host-protocol.md](../docs/host-protocol.md#calls-between-actors). Only the chosen designs were built.

## Who makes the call

A handler could use an ordinary client. But its call is an effect: it may tell of a write that is not saved, or come from a generation that has ended, and a client's retries
know of neither. So the host makes it, and checks before every attempt what it checks before a reply. It follows the client's own plan (`internal/sdkcore/attempt`), which is pure.

It sends to the leader of the caller's shard, not the target's. That may cost a hop. In return a host needs no hash of keys, and the reply finds its shard by itself.

## Cycles

With deadlines alone, a cycle holds up every actor on it for seconds. The chain of waiting IDs costs 22 bytes a hop, and a host that finds its actor in it refuses at once.
Letting the call in was rejected: the waiting handler has writes that may yet be undone.

## Once, though the handler runs twice

The inner idempotency key is a hash of the outer one and of these.

- The actor's key, not its ID: after an inquest a call runs again on the key's next actor. See below for what that costs.
- The target, the method, and a count of calls to those two. One count for all would change if a handler's goroutines ran in another order.
- The body, though it may hold the time. Leaving it out [lost data](bugs/inner-call-wrong-receipt.md). The count is among calls with the same body, and [leaves out those that were refused](bugs/refused-inner-call-writes-twice.md).

`TestStreamsCallsAndHooks` has a host die between the inner call and its own save. The counter that it called counts once.

### A key that is used again after a destroy

Two testers noticed that if a caller sends the same `Idempotency-Key`, method and body after a destroy, the next actor runs the call, while its inner calls get the last actor's replies and write nothing.
That is so, and we left it. Such a request is byte for byte what a caller sends to repeat a call whose answer it has lost, so no host can tell new work from a repeat. With the ID in the inner key:

- A call that had charged an account, lost its host before its own save, and gone on to the next actor would charge it again. Berth makes that repeat by itself, with no error.
- So would a caller's own unpinned repeat. Adding the ID only for keys that callers chose has both faults too.

As it is, each body has taken effect once for each key, which is what is promised. `TestInnerKeysAreTheSameOnTheKeysNextActor` and its mutant now guard that.
A third tester saw the same on both SDKs' hosts, and agreed. The inner call has taken effect once, with its body (H1, H6), and the next actor starts empty (K5).
The outer call does write on two actors, but only for a caller that repeats it without the pin that a safe repeat needs.

## Hooks

A hook is a call with no caller, under a method that starts with `$`, as alarms and sockets' events are. A host lists `$destroy` among its methods, so homes store nothing new,
and a kind without the hook is destroyed as before.

A failing hook could have refused the destroy. Then a bug would make an actor that nobody can remove, so the failure is logged instead. For the same reason a destroy does not wait for a kind that has no host.

An actor may fall asleep just as it is told to stop. `Stopped` therefore says whether the hook had its turn, and if not the home wakes the actor again. Without that, the simulator
destroyed an actor unwarned in 5 of its first 81 seeds (the mutant `home_takes_any_stop_for_the_hook`).

## Things in memory

A failed call's writes are undone, and what it did to a parsed document cannot be. Keeping the document would let it drift from the state, and restarting the generation would punish every error.
So a `Local` that a failed call used is dropped, and built again from the state. A handler that runs on past its deadline keeps the old one, which nobody else sees.

## What a review found

Each was found by reading, and then shown by a story in `internal/sdkcore/host` that failed.

- A host gives up on an inner call after 3 s of silence, finds the actor, and repeats the call. A reply that came in between was dropped, so a slow call that only read ran twice and its caller ran out of time.
  The first attempt's result now counts until a later attempt is refused. After that the plan may name a tombstone, and a success must not leave a create behind it.
- The hooks for sleep and destroy did not wait for a backlog as calls do. By arithmetic, 5 MiB of tiny keys is over the 8 MiB that a home takes in one Save, and such a generation would never stop.
- With a `CallTimeout` over 10 s, a hook for waking that hung never put its alarm off. An alarm whose time overflowed in milliseconds could run at once, and the longest `StreamTimeout` left no time at all.

The simulator had let agents past its checks of receipts, riders, births and plain replies. They now apply.
