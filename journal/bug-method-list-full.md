# One bad host can fill its namespace's list of methods

**Open.** A host that announces 256 KiB of method names stops its namespace from ever adding another.

**Cause.** The list is bounded, and nothing is ever removed from it.

**Fix.** None has been tried yet.

**Tests,** which are expected to fail. `TestANamespaceCanAddAMethodAfterABadHostHasGone` in `internal/shard`.
