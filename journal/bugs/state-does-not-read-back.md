# A saved state came back as another, or could not be decoded

**How it showed.** In Go an answered call could save JSON that was nested too deeply, or an `error`, after which every call failed. Unexported fields were never saved, a large integer in an `any` was rounded, and map keys that were not UTF-8 became one. A TypeScript host rounded the large integers that Go had saved.

**Cause.** Both SDKs trusted their JSON library, which drops and changes such values without an error.

**Fix.** Go refuses a kind whose type has an unexported field, an interface with methods or the like, and names the field. After each handler it decodes what it is about to save, and compares that with the state, value by value. If they differ the call fails, names the field, and saves nothing.
A type with its own encoding is compared by that encoding. An empty map or slice counts as a nil one.
TypeScript throws a `RangeError` when it reads a saved integer that it would round: in the state, `c.kv`, an attachment or an alarm's payload. It also refuses an array with named properties.

**Tests.** `TestAnAnsweredCallLeavesAStateThatCanBeRead` and `TestATypedStateComesBackAsItWasLeft` in `actor/actortest`; `actor/state_test.go`; `storable.test.ts`.
"Reading a state that another language saved does not write it", in `core.test.ts`, had a handler read a rounded integer. It now reads one that is exact, and the next test shows that the other is refused and not written.

**Cost.** See [read-erases-fields](read-erases-fields.md) for the time. Programs that put an `int` or a struct into an `any` now get an error. A TypeScript host cannot serve an actor whose state has such an integer.

**What a review of the fix found.** The tests are in `actor/state_test.go`, and `TestANewActorWhoseZeroStateDoesNotReadBackCanBeCalled`.

- Every call of a new actor failed if its type's `UnmarshalJSON` set defaults. Such an actor now starts with what the zero state decodes to.
- Calls, even reads, failed if a type's encoding varied, as that of a set does which ranges over a map. Values that are deeply equal now pass, whatever their bytes.
- An encoding that left out an exported field, or hid a string, lost it silently. That now fails the call. [So does one that leaves out an unexported field](typed-state-loses-fields.md).

The replacement in `core.test.ts` was checked independently: the first test still fails if a read writes, and the second is stricter about the rounded integer.
