# The cluster's admin could not export an actor of a suspended namespace

**How it showed.** An outside test of access got `namespace_suspended` from `berth actor export`, while `berth actor get` and `berth backup` worked.

**Cause.** An export begins with a lookup, which needs the right to call. A suspension takes that from everybody.

**Fix.** It then takes the ID from an inspection (`ops/cli/export.go: idOf`). A right of its own for lookups lost, as a change to every token for one command's sake.

**Test.** `TestAnActorOfASuspendedNamespaceIsExported`.

**Cost.** None.
