# A context that was kept read the past

**How it showed.** An outside test that built a product from the documents found it, with no fault. A TypeScript local kept `c.kv`, and only read through it. Five deposits of 10 succeeded, left a balance of 20, and logged nothing.

**Cause.** A turn that had ended kept its draft, so that a handler which runs on sees its own writes. The first call's writes so lay over the actor's entries for ever.
A table of the ways to end a turn, against all that can be kept of it, found more of the kind. A failed handler's writes stayed readable. In both SDKs, a late write hid every later commit of its key,
a handler did not see its own writes through a kept context, and a context that outlived its generation gave that generation's last state.

**Fix.** A turn is *retired* once it is over and its handler has returned. That empties its draft, and so does each later commit of the actor. Every read goes through `Turn.reader` (`Call.Reader` in Go).
That is the running turn if its handler is the one that asks, and it refuses once the generation has ended.

**What lost.** To empty the draft only at a commit still lost one of two deposits in a single call. To refuse every late read would break kinds with bound sockets, which may keep their connections.
To let timers read through the running turn too would show them writes that may yet be undone.

**Tests.** `kept.test.ts`, and `TestWhatIsKeptOfAHandlerReadsThePresent` in `actor/actortest`.

**Cost.** A counter for each awake actor. In Go, a kept read while another handler has written walks the stack, to learn whether it is on that handler's goroutine.
A stray goroutine that reads after the generation has ended now waits for ever, with an error in the log, as it already did in a lazy kind: a panic there would end the host.
