# In Go, a read fails if the state's decoder and encoder both vary

**Open in part.** The call fails and saves nothing, so nothing is lost. A review of the code found it.

**How it shows.** It takes three things at once: a decoder that gives another value each time, an encoder that does too, and something that cannot be copied in the decoded state.
A call that changes nothing then fails with "would read back as another value".

**Cause.** Berth has three ways to see that a handler has changed nothing (`actor/state.go: encodeChange`), and each of those defeats one: decoding again, encoding before and after, and comparing with a copy.

**What is fixed.** The copy follows an `atomic.Pointer`, and a NaN is compared by its bits (`actor/given.go`).
`TestAStateWithAnAtomicPointerCanBeReadThoughItsDecoderAndEncoderBothVary` and its like for a NaN failed before, and have mutants. The cost is a copy of what such a pointer leads to, in each call.
A review found that the state was compared again for each atomic pointer that led back to it, so a read of 3,000 took 4 s. `TestTheWorkOnManyKeysGrowsInProportion` failed then.

A function that two decodings both hold is the program's, as a pointer is that both hold, and is compared by the address of its closure (`closureOf`). That covers every function that captures nothing, such as a comparator.
The address of its code would not do, since all that one factory makes share it: `TestAChangeOfAFunctionOrInsideOneIsSaved` has such a pair. `TestAStateWithAFunctionCanBeReadThoughItsDecoderAndEncoderBothVary` failed before.

**What remains.** A closure that each decoding makes anew, a function that is itself a map's or an interface's value, a channel, an `unsafe.Pointer` or `uintptr`, a NaN in a map's key, and an atomic pointer to another module's type. That one may lead to more memory than its type says, as those in a `sync.Map` do.

Comparing channels by identity was tried, and lost a write: a handler closed a channel, the encoder would have written that, and the call succeeded and saved nothing (`TestAChangeInsideAChannelOrASyncMapIsSaved`).
Trusting what reflection can see would likewise pass over a change inside a closure, and [that has lost writes before](own-encoding-trusted.md).
Comparing the two encodings without regard to order would lose a handler's reordering of a list that is kept there. A failed call is better than either.

Refusing functions, channels and atomic pointers when a host starts would remove it. That was not done: it would stop programs that keep their state in a `sync.Map` or behind an atomic pointer, which work, for the sake of a call that fails loudly and loses nothing.

**Test.** `TestAStateWithAClosureCanBeReadThoughItsDecoderAndEncoderBothVary` is expected to fail.

**Attacked.** [Random calls on a cluster](moved-pointer-is-lost.md) lost no write behind an atomic pointer, and no read failed. With that pointer and a set whose encoding varies, reads were saved as writes at `7af3364f`, and no longer are.
The tester also checked the changed mutants `actor_takes_a_nan_for_a_change` and `actor_trusts_a_partial_copy_of_the_state`. Each puts back what it describes, and is caught for that reason.
