# A table whose check uses one build's extension takes no insert in the other language

**Open.** The statement fails with SQLite's error, which names the function, and nothing is lost. A migration can rebuild the table.

**How it shows.** An outside test that followed other testers' leads found it. Go made tables whose checks use `decimal` and `base64`. After a change to TypeScript, each insert failed.

**Cause.** The builds have extensions that [the guide](../../docs/sql.md) does not list. Only Go's has `base64`, `decimal*`, `ieee754*`, `regexpi` and the collations `decimal` and `time`. Only TypeScript's has `percentile*`, `rtree*` and `sqlite_offset`.

**What was tried.** Both SDKs refused those functions. That was undone: a stored trigger or view that uses one stopped working in its own language, and a new actor could not pass a migration that had been deployed with one.
To spare migrations would spare the usual way of making a table. What is left is to give both builds the same extensions.

**Test.** `TestATableCannotNeedAFunctionThatTypeScriptLacks` is expected to fail.
