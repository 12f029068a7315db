# Errors and changes that come after a handler has returned
<!-- topic: What an actor can do, and how it is seen -->

## The problems

A review of the work on [late writes](socket-failures.md) found two gaps.

In TypeScript the state is frozen when its handler returns, so a timer that changes it throws. Nothing caught that, and Node ended the process with all its actors.
Any other exception or rejected promise that a handler left behind did the same.

In Go, a change through a state pointer that was kept was lost with no error.

## TypeScript

| Option | Why not |
|---|---|
| Log every uncaught error, and carry on | A bug in the host itself would leave it running with half-changed leases or receipts. |
| Tell the two apart by the stack | A bundler puts the host and the program in one file, and a rejection need not be an `Error`. |
| Stop freezing the state | Other exceptions in timers would still end the host. |

Each handler now runs in an `AsyncLocalStorage` context. An uncaught error in such a context is logged with the actor's key, and any other still ends the process.
The host leaves the context for the callbacks that it schedules itself. In `npm run bench`, on a busy machine, the host's CPU time for a write was 142 to 144 µs before and 137 to 145 µs after,
and for a read 73 to 76 µs before and 63 to 69 µs after. So the cost is below the noise of those runs.

Node 20 has left the context by the time it reports an exception in a `queueMicrotask` callback. So `serve` wraps that function, and catches the exception there.
A handler can also reject a promise that was made outside it, which Node attributes to nobody. So every unhandled rejection is now only logged, and the host's own promises end the process explicitly (`failHost`).
An exception in a timer that the program started outside any handler still ends it.

Freezing everything in the state also froze objects that a module or a `local` shared with it. Now only the objects that were parsed from the saved state are frozen. The price is that a late change to an object which
the same handler added is lost silently, since nothing tells that from a shared one. Copying on assignment would need a proxy for every object in the state.

## Go

| Option | Why not |
|---|---|
| Encode the last state again, and compare | It finds every change, but adds an encoding to each call. If the late writer is changing a map just then, the runtime ends the host. |
| Zero the state when its handler returns | A goroutine that only reads it would get wrong values, and one that writes to a nil map would end the host. |
| Compare in a finalizer | It never runs for a pointer that is kept for good, and otherwise up to two minutes late. |

We measured none of these. An awake actor now keeps its last handler's state, with a checksum of that value's own bytes and of the lengths of its maps.
It is compared when the next handler starts, or the generation ends. This reads no memory that a late writer could free or resize. It misses a change to an element, and one that comes after the next handler has started.
The price is one decoded state in memory for each awake actor that has a typed state.

## Elements, pointees and added objects

Both gaps above were later narrowed. No late change is ever saved, in part or whole, since each handler decodes its own copy, and that is encoded once. The question is only whether it is reported.

**Go.** When a handler returns, the host lists the memory that its state refers to: each slice's elements, each pointer's target, and each map. The later comparison hashes those same blocks and reads the maps' lengths.
It follows no pointer, so a late writer that is running cannot make it crash. A state with no slice, pointer or map pays nothing more. `BenchmarkWatch`, on a busy machine:

| State | Decoding and encoding | The whole watch |
|---|---|---|
| Three fields | 7.1 µs | 0.9 µs, as before |
| A list of 100 structs | 499 µs | 2.8 µs |
| A map of 100 pointers | 639 µs | 53 µs |

**TypeScript.** The walk that checks the state already visits every object. It now makes a shallow copy of each that the handler added, and those are compared when the next handler starts or the generation ends.
A handler that adds no object pays nothing. An object that is shared with a module and changed between handlers is reported too, since that change is not saved either.

## What stays silent

- **A change after the next handler has started.** To see it the host would have to keep every earlier state, and compare them all for ever.
- **In Go, a key of a map that is replaced with another of the same value.** Only the map's length and [its values' memory](bugs/late-write-is-silent.md) are compared, since the runtime ends the process if a map is read while the late writer is in it.
- **In Go, memory behind a type that encodes itself.** JSON has not walked it, so it may need a lock.

Go can trap a write only by protecting pages, and its heap puts unrelated objects on one page. In TypeScript, freezing the added objects would trap every change, but also broke programs that share them, as above.
