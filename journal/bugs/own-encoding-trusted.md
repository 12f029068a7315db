# In Go, a type's own encoding changed a value with no error

It is what [typed-state-loses-fields](typed-state-loses-fields.md) left.

**How it showed.** A type's `MarshalJSON` kept only the first two elements of a list, or rounded a number. A call that added a third element succeeded, and the next call did not find it.

**The cause.** A type with its own encoding was compared with what it read back as by encoding both, which hides whatever the encoding loses. Only a field that came back empty was noticed.

**The first fix.** `actor/altered.go` compares the values themselves, unexported fields too. If a value that the handler changed would read back with another length, order or value, the call fails, saves nothing, and names the field.
Times are compared as instants. A type of another module that has an encoding, such as `big.Int`, `json.RawMessage`, `net.IP` or `url.URL`, is compared by that encoding, since it may hold one value in several forms.

That holds for a field that the handler has cleared, or left empty in a value that it has made: a flag with `omitempty` that a decoder sets by default is the usual case.
It also holds for a map's key that has a pointer in it, which is matched with the decoded keys by its contents.
If the handler changes what such a key points to, and the state has that value nowhere else, the map counts as changed (`actor/given.go: noteChangedKeys`).
`TestAnEncodingThatAltersWhatAKeyPointsToIsRefused` failed before, and has a mutant. `TestADecoderMayRebuildAnIndexOfPointers` and `TestAKeyHasNotChangedBecauseItRefersBackToTheState` show what is still allowed.
A review found that this took an encoder's marks on a key for the handler's change, and 23 s for a write to 20,000 small sets.
`TestAKeyHasNotChangedBecauseTheEncoderMarksIt` and `TestTheWorkOnManyKeysGrowsInProportion` failed then.
A key that points to a value of the program's is not read: `TestTheProgramsOwnValueIsNotReadBehindAKey`.

**What that left open.** An encoding could still alter, with no error:

- a value that the handler did not change, as one does that cuts `Used` down to a `Limit` that the handler has lowered. To refuse that would refuse every write of a type that stamps its version as it is encoded, or builds an index as it is decoded.
  Encoding the unchanged state as well would show which fields are stamps. But an index follows from the handler's other changes just as `Used` does.
  Refusing was tried: it mended that case, and failed the writes of a stamped version, a count, a rebuilt index and a time of loading, in five tests.
  No rule can do better by itself. A type that cuts `Used` by mistake and one that does so on purpose are the same code, and a handler that sets `Used` to the value that it had leaves no trace;
- what is inside a type of another module, whose fields the program can neither read nor tag. Comparing those fields was tried, and refused a `json.RawMessage` for its white space. Only the type knows which of its forms are one value.
  A tester of the clients showed two such cases in the standard library. A nil `json.RawMessage` without `omitempty` comes back as the four bytes `null`.
  A `time.Time` in a named zone comes back as the same instant at a fixed offset, so adding months to it no longer follows summer time. Refusing either would refuse a new actor with such a field, or every time in such a zone.

**The second fix.** Since a mistake and an intention are the same code, the program now says which it is. After a write, every field must read back as the handler left it, changed or not.
A field tagged `berth:"derived"` keeps the weaker check. Eleven fields in this package's own tests needed the tag, and no example did.
A time in a zone whose offset changes is refused, and so is a nil `json.RawMessage`. A field of that type without `omitempty` is refused when the host starts, since the type shows it. Each error says what to change.
Any other module's type is still taken to be what its encoding says, since nothing else defines its value.

The first design refused a named zone even if the program's own encoding kept it, and held a call that saves nothing to the strict check as well. Both now pass.
It also proposed a release that only logs. That would have kept a known wrong result as the default.

The check costs nothing more for a state that reads back deeply equal, since it does not run. [The figures](../what-a-call-carries.md#cost) are for one that does not.

**Tests.** `TestAnEncodingThatDropsElementsIsRefused` and `TestAnEncodingThatFillsAClearedFieldIsRefused`, with mutants, `TestAnEncodingThatGivesBackAnotherValueIsRefused`, `TestAnEncodingThatAltersAKeyWithAPointerIsRefused` and `TestAnEncodingMayChangeTheFormOfAValue`.
`TestAnEncodingThatAltersAFieldWhichTheHandlerHasNotChangedIsRefused`, with a mutant, `TestWhatTheStandardLibraryDoesNotReadBackIsRefused` and `TestAKindWhoseTypeShowsThatItWouldNotReadBackIsRefused` failed before the second fix.

**Found in review.** A map that the handler had not changed was refused if the decoder rebuilt it with as many keys, but other ones, as it does an index after a rename.
It is now passed over, as any other unchanged value is. `TestADecoderMayRebuildAMapThatTheHandlerHasNotChanged` failed before.

A decoder that gives another value each time, as one does that fills a slice from a map or reads the clock, failed even reads. What the handler had been given was found by decoding again, so every difference was taken for its change.
A type with a decoder of its own is now decoded twice before the handler runs, and if the two differ, the handler's value is copied (`actor/given.go`).
`TestADecoderMayGiveAnotherValueEachTime` and `TestAStateWhoseDecoderDoesNotRepeatItselfCanBeReadAndWritten`, which has a mutant, failed before.

That copy lost writes at first. It keeps a map's keys as they are, and cannot follow an `atomic.Pointer`, so a change behind either showed in the copy too. The call succeeded, and saved nothing.
Such a copy no longer proves that nothing has changed, and the state is encoded as before. `TestAChangeBehindAKeyOrAnAtomicPointerIsSaved` failed before, and has a mutant.
The copy also read the program's own shared values if a decoder gave them in another order each time, which could end the host if another goroutine wrote to a map among them.
They are now known by their addresses, wherever they are: `TestTheProgramsOwnValuesAreNotCopiedThoughTheirOrderChanges`.

Reads then failed again, if a decoder gave another order each time and the state also had a key with a pointer, an atomic pointer, a channel, a function or a NaN. No copy could show that such a state was unchanged.
What keys point to is now copied and compared too. For the rest, the state is encoded before the handler runs, and is unchanged if both that encoding and all that reflection can see are the same afterwards.
`TestRandomChangesOfAwkwardStatesAreKeptOrRefused` pairs ten such types. It failed before, for reads only: it found no lost write. See also `TestASetOfPointersCanBeReadThoughItsOrderChanges`.
A read may still fail if the state has a channel or a function, and an encoder that gives another order each time or changes the value itself: see [varying-encoding-fails-reads](varying-encoding-fails-reads.md).

**The cost.** A write compares the state once more, and walks it again unless it reads back exactly. If the type has a decoder of its own, every call compares once more, and a write decodes once more. If no copy can show that it is unchanged, every call also encodes it twice more.
An encoding that sorts a slice, or keeps whole seconds of a time, fails a call whose handler has not done that itself. A call that changes a slice may fail if the decoder gives that in any order.
A handler that makes a new value of a type which stamps a version or builds an index, or changes one that only a map's key points to, must set that field itself, unless it is tagged `json:"-"`.

**Attacked.** Thirty-one states of common types were written and read under 0.1.0 and under this rule: times, `big`, `netip`, `url`, `sql.Null`, `json.RawMessage`, a decimal and a set. Each got the same answer from both.
One odd program is newly refused: its decoder points a field at a map of the program's that is empty when the host starts and filled later, so a new actor starts without it. Tagging the field, as the error says, mends that.
To start every new actor from its decoder was tried and undone, since a handler that takes a nil map for its first call would then go wrong in silence.
