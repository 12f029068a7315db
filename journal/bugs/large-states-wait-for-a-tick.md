# A shard seeded only 16 large states a second

**How it showed.** In a test, 80 states of 320 KiB were not seeded after 4 s, on a link that was idle for most of that time.

**Cause.** At most four states of more than a page are sent at once. An actor whose turn came while all four places were taken lost its place in the line, until the next tick listed it again. So four began every 250 ms, however soon they ended.

**Fix.** Such actors wait in a line of their own, and the first takes a place as soon as one is free.

**Test.** `TestStatesOfAFewPagesAreSeededAsFastAsTheyAreAnswered` in `internal/shard`.
