# A check that called base64 made a database unreadable

**How it showed.** Found by a new test for [another bug](language-change-locks-a-table.md). In Go, a table whose check called `base64` could be made and written.
On the next connection every statement failed with "malformed database schema (priced) - unsafe use of base64()". Nothing stored was damaged.

**Cause.** A connection set `trusted_schema` last, when its setup had read the schema already. Go's build does not mark `base64` as safe in a schema that is not trusted.

**Fix.** Both SDKs set it first. In Go, making it the first pragma was not enough: it must also precede the steps before those. It costs nothing, and such databases open again.

**Test.** The table `priced` in `actor/actorsql/testdata/statements.txt`, on which `TestStatements` failed before.
