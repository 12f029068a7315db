# A table whose check uses one build's extension takes no insert in the other language

**Open in part.** The statement fails with SQLite's error, which names the function, and nothing is lost. A migration can rebuild the table.

**How it shows.** An outside test that followed other testers' leads found it. Go made tables whose checks use `decimal` and `base64`. After a change to TypeScript, each insert failed.

**Cause.** The builds have extensions that [the guide](../../docs/sql.md) does not list. Only Go's had `base64`, `decimal*`, `ieee754*`, `regexpi` and the collations `decimal` and `time`. Only TypeScript's has `percentile*`, `rtree*` and `sqlite_offset`.

**What was tried.** Both SDKs refused those functions. That was undone: a stored trigger or view that uses one stopped working in its own language, and a new actor could not pass a migration that had been deployed with one.
To spare migrations would spare the usual way of making a table.

**Fix, for the functions that were met.** TypeScript now has `base64`, `decimal`, `decimal_add`, `decimal_sub`, `decimal_mul` and `decimal_cmp` (`sqlite/extensions.ts`). They agreed with Go's build on 101,202 generated calls.
Another answer would make an index miss rows, so they fail for what was not compared: a `REAL`, text that is no plain number, and loose base64. Our first `base64` broke its lines, and Go's does not.
It also has `ieee754` of one number, `ieee754_mantissa` and `ieee754_exponent`, which agreed on 98,236 generated floats, and fail for text, blobs and -0.0. Each new connection registers nine functions.

**What is left.** `regexpi`, the other `ieee754` and `decimal` functions, the collations, the arguments above, and all that only TypeScript has.

**Found on the way.** In Go, [SQL read past the end of `base64`'s text](base64-reads-past-its-text.md).

**Tests.** The last lines of `statements.txt`, which both SDKs run, failed in TypeScript before. `TestATableCannotNeedAFunctionThatTypeScriptLacks` now uses `regexpi`, and is expected to fail.
