# In Go, a typed state can still lose fields with no error

**Open.** It is what [read-erases-fields](bug-read-erases-fields.md) and [state-does-not-read-back](bug-state-does-not-read-back.md) left.

**How it shows.** In each case the call succeeds.

- After a deploy is rolled back, the older program changes an element of a slice. The element loses the fields that this program does not know. So does one that it cannot tell from an element that it removed.
- The older program puts another value in a field, or under a map's key. The new value gets the unknown fields of the old one: Bob is saved with Ada's email.
- A type has its own JSON encoding, perhaps only because it embeds `time.Time`. An unexported field that the encoding leaves out is never saved.

**The cause.** The SDK sees only the state before and after a handler, and so cannot tell a changed value from a new one. And it compares a type that has its own encoding by that encoding and its exported fields, since unexported ones are often caches.

**What a fix needs.** The call could fail wherever unknown fields are in doubt, which would stop such writes for as long as a rollback lasts. A type that only inherits its encoding could be refused if it has other fields. Neither has been tried.

**Tests.** The three in `actor/lost_fields_test.go` are expected to fail.
