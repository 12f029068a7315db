# A long pattern for LIKE overflowed the stack in Node.js

**How it showed.** A pattern with 20,000 wildcards, which a user could type into a search, threw a `RangeError` from inside SQLite.
That skips SQLite's own cleaning up, in the one heap and stack that all of a host's actors share.

**Fix.** SQLite recurses for each wildcard. Both SDKs now limit a pattern to 1,000 bytes, where SQLite's default is 50,000.

**Test.** Two lines of `statements.txt`: the deepest pattern that is allowed, and the one that overflowed.
