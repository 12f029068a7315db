# A rollback in Go erased a longer array's elements, and read one field for another

**How it showed.** An outside test of actors' state found it, in a rollback done as documented. The older program's write to a `[2]string` erased the fourth element of the newer `[4]string`. It also read its field `t` from the newer `T`.

**Cause.** `encoding/json` drops extra elements, and matches names in any case. The merge that keeps unknown fields knew of neither.

**Fix.**

- Extra elements that are not zero count as unknown fields. They are kept, and a change to that array is refused.
- A member is left out of decoding, and kept, if its object also has the field's own spelling (`payload/twins.go`). That goes for calls' inputs too.
- A state is never saved with one such twin present and the other omitted, since an older program could not tell that from a field whose case a deploy had changed.

The property test found one more: an element that was changed to look like a later one took that one's unknown fields. It also covers a `float32` that would round the digits of a `float64` beside a change, which is now refused.

**What lost.** To match names only exactly, which would empty every field whose tag a deploy has put into lower case.

**Tests.** `TestARollbackOfARandomTypeLosesNothingOrIsRefused` draws 5,000 pairs of types, and failed at its first seed. `TestARollbackKeepsLongerArraysTwinsAndDigits` names the cases.

**Cost.** Each decoding first scans the JSON's names once. Only if one is like a field's in another case is it parsed again. To shorten an array, first clear its tail.
