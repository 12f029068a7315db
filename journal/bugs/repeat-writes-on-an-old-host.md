# On a host of 0.2.0, the repeat of a call that changed nothing can write

Found by an outside test of all the promises, during a rolling upgrade.

**How it showed.** On a new host, a call with an `Idempotency-Key` set a value to what it was, and another call changed it. The actor then woke on a host of 0.2.0, where the first call's repeat set it back. With a second new host it did not.

**The cause.** That release has [this bug](same-value-write-is-repeated.md) itself. The fix saves a mark under a key of its own, and an old host looks only under the call's.

| Option, only reasoned about | Why not |
|---|---|
| Save the mark under the call's key until the upgrade is finished | An old host takes it for a receipt. A program that polls under one key, as that release allows, would get an old answer in silence. |
| Place no actor that has marks on an old host | Any keyed read leaves one, so a deploy that goes back would stop those actors. Marks expire only while their actor is awake. Calls that an old host answered first would still be open to it. |

**Ended** in 0.4.0, whose nodes [refuse such hosts](../one-predecessor.md). Until then it lasted as long as the kind had an old host.
