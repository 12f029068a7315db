# `Query` read text into a `[]int32` as its characters

**How it showed.** An outside test that built a product from the documents found it, in Go. The text `[10,20]` arrived as `[91,49,48,44,50,48,93]`.

**Cause.** `assign` took any slice to which Go converts the value, and a string converts to a `[]rune`.

**Fix.** It takes only slices of bytes.

**Test.** `TestAValueFillsAFieldExactlyOrIsRefused` tries each kind of value on each kind of field.

**Cost.** None.
