# In Go, a typed state lost fields with no error

It is what [read-erases-fields](read-erases-fields.md) and [state-does-not-read-back](state-does-not-read-back.md) left.

**How it showed.** In each case the call succeeded.

- After a deploy was rolled back, the older program changed an element of a slice, or moved a value to another slice, field or key. The value lost the fields that this program did not know.
- The older program put another value in a field, or under a map's key. The new value got the unknown fields of the old one: Bob was saved with Ada's email.
- A type had its own JSON encoding, perhaps only because it embedded `time.Time`. An unexported field that the encoding left out was never saved.

**The cause.** The SDK sees only the state before and after a handler, and so cannot tell a changed value from a new one. It guessed. And it compared a type that has its own encoding only by that encoding and its exported fields.

**The fix.** The call fails, saves nothing, and names the field.

- `actor/unknown.go` lists the structs inside the saved state, and inside the one to be saved. It refuses if one with unknown fields has gone, and another of its type has appeared or looks just like it.
  So such a struct can be read, left alone, moved within its slice, and removed. An integer that an `any` would round is treated alike. A member that a type's own methods write or read, as a migration does, is not unknown.
- `actor/state.go: omittedField` looks through a type with its own encoding, to any depth, for a field that has a value and would read back without one. A cache is tagged `json:"-"`.

Three things are taken on trust. The state itself is always the same actor's, so its own unknown fields stay whatever a handler assigns. A value that equals the old one in every known field is that value.
And a type of another module decides which of its unexported fields are its value, as `time.Time` does: the program can neither read nor tag them.

**Tests.** `actor/lost_fields_test.go`, and two mutants. Five cases in `actor/state_test.go` demanded a guess, and now demand a refusal: "inside a struct" and "a list that moves", which moved to
`TestACallFailsIfUnknownFieldsAreInDoubt`, and three lines of `TestUnknownFieldsStayWithTheirValues`.

**The cost.** While a rollback lasts, calls that change a nested struct with a newer field fail. So do those of a program that has dropped a nested field which saved states still have: keep it with `omitzero`, and clear it (`TestANestedFieldCanBeDroppedOnPurpose`).
A struct behind an unchanged pointer gets no exception, since `*p = other` replaces it too.
A write walks the state up to three more times if the saved bytes are not this program's own encoding.

**What a review found.** Inside a type with its own encoding, a struct that held nothing but was not zero passed for one that had been left out. So a call was refused for emptying a slice with `omitempty`,
for bringing a `big.Int` down to 0, or for filling a cache that was tagged `json:"-"`. `isEmpty` now looks inside structs. And an encoding that dropped a map's values still lost them silently; that is now refused.
A call was also refused for emptying a map or slice type with its own encoding, such as `json.RawMessage`, in a field with `omitempty`.
The tests are in `actor/own_encoding_test.go`, with a mutant. An encoding that gives back fewer elements or another value is [own-encoding-trusted](own-encoding-trusted.md).

The five replaced cases were checked independently. Each now demands a refusal that names the field, and what they showed of kept fields is still required by new cases.
