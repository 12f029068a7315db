# In Go, SQL read past the end of `base64`'s text

Found while [comparing the two builds' functions](language-change-locks-a-table.md), as stray bytes after `quote(base64(x))`.

**How it showed.** `length(base64(x'faa96467'))` was 14 and not 8, and `like '%=='` was false. What followed the text was whatever that connection's memory had held. It was wrong for 155 of 200 lengths.

**The cause.** The library's `base64` tells SQLite that its text has a terminator, and writes none. Its other text, and bound parameters, have one.

**The fix.** Each connection replaces the function (`actorsql/base64.go`). The new one gave the library's bytes for 400,000 generated arguments, so an index on it stays right.

**The test.** The last line of `statements.txt`, which both SDKs run.

**The cost.** None. A value or an index that was made of such a `length` or `quote` is not mended.
