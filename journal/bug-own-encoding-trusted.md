# In Go, a type's own encoding changed a value with no error

**Open in part.** It is what [typed-state-loses-fields](bug-typed-state-loses-fields.md) left.

**How it showed.** A type's `MarshalJSON` kept only the first two elements of a list, or rounded a number. A call that added a third element succeeded, and the next call did not find it.

**The cause.** A type with its own encoding was compared with what it read back as by encoding both, which hides whatever the encoding loses. Only a field that came back empty was noticed.

**The fix.** `actor/altered.go` compares the values themselves, unexported fields too. If a value that the handler changed would read back with another length, order or value, the call fails, saves nothing, and names the field.
Times are compared as instants. A type of another module that has an encoding, such as `big.Int`, `json.RawMessage`, `net.IP` or `url.URL`, is compared by that encoding, since it may hold one value in several forms.

**What is still open.** An encoding may still alter, with no error:

- a field that the handler left empty, or a value that it did not change. To refuse those would refuse a type that stamps its version as it is encoded, or builds an index as it is decoded. Nothing tells the two apart;
- what is inside a type of another module, and a map's key that is a struct, an interface or a pointer.

**Tests.** `TestAnEncodingThatDropsElementsIsRefused`, with a mutant, `TestAnEncodingThatGivesBackAnotherValueIsRefused` and `TestAnEncodingMayChangeTheFormOfAValue`.
`TestAnEncodingThatFillsAClearedFieldIsRefused` is expected to fail.

**Found in review.** A map that the handler had not changed was refused if the decoder rebuilt it with as many keys, but other ones, as it does an index after a rename.
It is now passed over, as any other unchanged value is. `TestADecoderMayRebuildAMapThatTheHandlerHasNotChanged` failed before.

**The cost.** A write compares the state once more, and walks it again unless it reads back exactly. An encoding that sorts a slice, or keeps whole seconds of a time, now fails a call whose handler has not done that itself.
A decoder that gives another value each time, as one does that fills a slice from a map or reads the clock, fails reads too, until it is made to repeat itself or the field is tagged `json:"-"`.
