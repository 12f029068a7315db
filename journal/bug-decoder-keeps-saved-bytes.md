# In Go, a change to bytes that a decoder had kept was lost

**How it showed.** A review of the code found it. A type's `UnmarshalJSON` kept the slice that it was given, as in `*d = data`, and a handler changed those bytes in place.
The call succeeded and saved nothing. The change stayed in the host's memory until the actor slept, even if the call had failed. If the actor was new, every later new actor of its kind on that host began with it.

**Cause.** The state was decoded straight from the host's copy of what was saved, or from the kind's one encoding of its zero value. The change showed in those too, so nothing seemed to have changed.
`encoding/json` asks a decoder to copy what it keeps, but one that does not works in most other programs.

**Fix.** A state with a decoder of its own is decoded from a copy (`actor/spec.go: withState`).

**Test.** `TestAChangeToBytesThatADecoderHasKeptIsSavedOnlyIfItsCallSucceeds`, with a mutant.

**Cost.** One copy of the encoded state in each call, for such types only.
