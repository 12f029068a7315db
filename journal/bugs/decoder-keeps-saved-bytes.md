# In Go, a change to bytes that a decoder had kept was lost

**How it showed.** A review of the code found it. A type's `UnmarshalJSON` kept the slice that it was given, as in `*d = data`, and a handler changed those bytes in place.
The call succeeded and saved nothing. The change stayed in the host's memory until the actor slept, even if the call had failed. If the actor was new, every later new actor of its kind on that host began with it.

**Cause.** The state was decoded straight from the host's copy of what was saved, or from the kind's one encoding of its zero value. The change showed in those too, so nothing seemed to have changed.
`encoding/json` asks a decoder to copy what it keeps, but one that does not works in most other programs.

**Fix.** A state with a decoder of its own is decoded from a copy (`actor/spec.go: withState`).

**Test.** `TestAChangeToBytesThatADecoderHasKeptIsSavedOnlyIfItsCallSucceeds`, with a mutant.

**Cost.** One copy of the encoded state in each call, for such types only.

**A decoder that overwrites its input still lost state.** A tester of this fix found it, on real processes. A type's `UnmarshalText` decoded in place, with `hex.Decode(text, text)`.
Before a save, the new encoding is decoded to check that it reads back. That overwrote it, and the overwritten bytes were saved. The write was acknowledged, and every later call failed to decode the state. The same type with a buffer of its own worked.

Every decoding of the state is now from a copy, whatever its type (`actor/state.go: decodeState`). That replaces the copy in `withState`.
`TestADecoderThatOverwritesItsInputDoesNotDamageWhatIsSaved` failed before, and has a mutant. The case on real processes now passes. State that was already saved in this way is not mended.
It costs a copy of the encoded state for each decoding, which is usually two in a read and three in a write. That was within the noise of `BenchmarkServe`; a large state was not measured.

The tester also overwrote a call's body, a message's data, attachments, values and alarms' payloads after handing them over or reading them. None of that changed what was saved or sent.

A second tester ran a decoder that overwrites its input through methods, streams, sockets, alarms and hooks, on a cluster and under the race detector. Nothing was lost.
