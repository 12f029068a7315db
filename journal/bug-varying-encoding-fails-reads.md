# In Go, a read fails if the state's decoder and encoder both vary

**Open.** The call fails and saves nothing, so nothing is lost. A review of the code found it.

**How it shows.** It takes three things at once: a decoder that gives another value each time, an encoder that does too, and a function, a channel, an atomic pointer or a NaN in the decoded state.
A call that changes nothing then fails with "would read back as another value".

**Cause.** Berth has three ways to see that a handler has changed nothing (`actor/state.go: encodeChange`), and each of those defeats one: decoding again, encoding before and after, and comparing with a copy.

**What was considered.** Trusting what reflection can see would pass over a change inside a closure or behind an atomic pointer, and [that has lost writes before](bug-own-encoding-trusted.md).
Comparing the two encodings without regard to order would lose a handler's reordering of a list that is kept there. A failed call is better than either.
An atomic pointer could be followed, and a NaN compared by its bits, but nothing can read a closure.

**Test.** `TestAStateWithAFunctionCanBeReadThoughItsDecoderAndEncoderBothVary` is expected to fail.
