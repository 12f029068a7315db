# `berth dev` and `berth init` deleted a cluster's files

**How it showed.** `berth dev --dir cluster`, on the folder that `berth init` had made, deleted its `cluster.json`. `berth init --out X` emptied `X.draft`, even if that held an authority's key.

**Cause.** Each took a file with a known name for its own leftover.

**Fix.** `berth dev` refuses a folder whose manifest it did not write, before it makes anything there. A draft gets a new name each time, and only an empty folder is ever removed to make way for it.

**Tests.** `TestDevLeavesAnInitFolderAlone` and `TestInitDeletesNoOtherFolder`, in `e2e`.

**Cost.** A `berth init` that is killed leaves its draft behind.
