# Go sent a struct without the fields that shared a name

**How it showed.** An outside test of what Berth assumes of its libraries found it, with no fault. A step returned `struct{Customer; Order}`, each with an `ID`. Its task got neither ID, and completed.

**Cause.** `encoding/json` leaves out all fields that share a name at one depth, and the deeper one otherwise. The check of what is sent took every exported field for sent.

**Fix.** It asks the encoder. A stand-in of the same shape, whose fields hold their numbers, is encoded once for each type (`payload/fields.go`). A value in a field that does not come out is refused.
So is one beside an embedded `time.Time` or its like, whose encoding the struct inherits. The typed state's merge had its own guess at the names, and now uses these.
A receiver also refuses elements for which its array has no room, where it used to drop them.

**What lost.** To copy the encoder's rules, which is another guess. To decode every value again, which doubles each call's cost and refuses types that only encode.
For an inherited encoding, to compare the struct's JSON with the embedded field's: that refuses the usual nullable time. The method's source file tells whether the struct declares it.

**Tests.** `TestARandomValueIsRefusedExactlyIfJSONWouldLoseAPart` draws 1,500 types, and failed at its first seed. `TestAValueIsSentWholeOrRefused` has the cases that need methods.

**Cost.** A program that hides an embedded field on purpose must now clear it. JSON for a type that has an array is parsed again, once for each level down to that.
