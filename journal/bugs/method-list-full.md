# One bad host could fill its namespace's list of methods

**How it showed.** A host announced 256 KiB of method names once. Every method that its namespace deployed later failed as `unknown_method`, even after that host and its token were gone.

**Cause.** The list is bounded, and nothing was ever removed from it.

**Fix.** Each session keeps its methods in the list. When a host's new methods do not fit, those of its namespace that no session keeps make room, longest first, and only as many as are needed.
A leader removes none while a running host may still lack a session: for 3 s after an election, and 5 s after a rejoin.
A host whose methods did not fit has them tried again every 5 s, so it need not be restarted once the bad host has gone.

**Tests.** `TestANamespaceCanAddAMethodAfterABadHostHasGone` and `TestARunningHostGetsItsMethodsListedOnceThereIsRoom`, in `internal/shard`.

**Cost.** 16 bytes for each method of each session. In a namespace whose list is full, a method whose hosts are all down may be removed. Once a namespace's list has been full in a datacenter, a mistyped name or method fails there as `no_host` for good, after the request's whole time.

**What a review found.** A create, or a move, for a method that had been removed or left out got a final error, though its hosts were only down, or even running. The list now keeps a mark for a namespace that it has had no room for
(`shard/directory/catalog.go: overflowMark`), which is stored and sent to other datacenters as a method is. What is missing under a mark is refused as retryable. Calls, alarms and destroys of actors that exist go by sessions, and an orphan already got `no_host`.
`TestAMethodThatHasMadeRoomIsNotRefusedForGood` shows it. `TestARunningHostGetsItsMethodsListedOnceThereIsRoom` demanded the final error, and now demands the retryable one.

**Why the mark never leaves.** A mark that left a day after the list was last full was built, and not kept. A method that had been removed, and whose hosts were still down, then got a final error that was untrue.
A slow, retryable answer to a mistyped name is the lesser harm. To remember exactly which methods were removed would take the room that they were removed to make.
