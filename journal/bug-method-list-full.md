# One bad host could fill its namespace's list of methods

**How it showed.** A host announced 256 KiB of method names once. Every method that its namespace deployed later failed as `unknown_method`, even after that host and its token were gone.

**Cause.** The list is bounded, and nothing was ever removed from it.

**Fix.** Each session keeps its methods in the list. When a host's new methods do not fit, those of its namespace that no session keeps make room, longest first, and only as many as are needed.
A leader removes none while a running host may still lack a session: for 3 s after an election, and 5 s after a rejoin.
A host whose methods did not fit has them tried again every 5 s, so it need not be restarted once the bad host has gone.

**Tests.** `TestANamespaceCanAddAMethodAfterABadHostHasGone` and `TestARunningHostGetsItsMethodsListedOnceThereIsRoom`, in `internal/shard`.

**Cost.** 16 bytes for each method of each session. In a namespace whose list is full, a method whose hosts are all down may be removed. Until one is back, its calls then fail as `unknown_method` or `unknown_name`, and not as `no_host`.
