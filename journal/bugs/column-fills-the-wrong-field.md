# A column filled a field of its name, and not the one that was tagged with it

**How it showed.** An outside test of what Berth assumes of its libraries found it, in Go. `Query` put the column `name` into `Name`, and left the later `Login`, which was tagged `sql:"name"`, empty.

**Cause.** It took the first field that matched in either way.

**Fix.** A tag comes first, then the exact name, then the name in any case, and of each the least deeply embedded. If two fields are equally good, the query fails.

**Test.** `TestAColumnFillsTheFieldThatNamesItBest`.

**Cost.** A struct with two such fields needs a tag.
