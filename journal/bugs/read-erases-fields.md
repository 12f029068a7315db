# In Go, a read erased the fields that its program did not know

**How it showed.** A deploy added a field to the typed state, and was rolled back as the documents say. A call that only read then saved the state without that field.

**Cause.** The SDK saved the state whenever its encoding differed from the saved bytes, and encoded only what its type knows.

**Fix.** `actor/state.go: encodeChange` compares the state with what the saved bytes decode to, so a call that changes nothing writes nothing.
A real write keeps whatever the handler did not change as it was saved. It also keeps the members that a struct does not know, at any depth of structs, pointers and maps, as an SQL `UPDATE` keeps other columns.
An element of a slice is found by its value, since it may have moved. One that the handler changed cannot be told from a new one, so it loses its unknown fields: to guess would give one element the fields of another.

**Tests.** `TestAProgramKeepsTheFieldsThatItDoesNotKnow` in `actor`, and `TestACallThatOnlyReadsWritesNothing` in `e2e`.

**Cost.** A call decodes the typed state twice where it did once, and a write three times, with one more encoding. A field that a program no longer has stays in saved states. To erase it, keep it in the type with `omitempty`, and clear it.

**What a review of the fix found.** `TestAStateThatMigratesCanBeWritten` and `TestUnknownFieldsStayWithTheirValues` failed for each of these.

- A type whose `UnmarshalJSON` migrates could never be written again: its old members were kept, and undid the change. For such a type a member is now kept only if the result decodes to the same value, which costs more decodings. So a struct with its own `MarshalJSON` keeps its unknown members too.
- Unknown fields were lost with a struct that `omitzero` left out, and under a name in another case. Two names that differed only in case made writes fail. A large integer in an `any` was rounded when its neighbour changed.
- When one of several elements that looked alike was removed, a survivor got its unknown fields. Nothing shows which one went, so all of those now lose theirs.

A nested struct that had unknown fields could still lose them, or hand them to another. [Such a call now fails](typed-state-loses-fields.md).
