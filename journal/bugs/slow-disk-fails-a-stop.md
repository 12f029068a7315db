# `berth dev` said that a process did not stop, when only its own disk was slow

**How it showed.** A tester of the fix for [huge pages](huge-pages-stall-nodes.md) stopped nodes while four clusters were starting, before that fix. Two stops failed with "it did not stop within 20s, and was killed".
In both, `berth dev` had spent 15 to 18 s on writing `cluster.json` after the node had ended (the tester had sent it SIGQUIT, for its stacks). Without huge pages that write still took up to 7 s on a busy machine.

**Cause.** A child counted as ended only once its end had been reported. The report syncs `cluster.json`, and waits for any other report that is doing so.

**Fix.** The 20 s end when the process does (`internal/ops/dev/child.go: stop`). A stop still returns only after the report.

**Test.** `TestASlowReportOfItsEndIsNotHeldAgainstAProcess`, in `internal/ops/dev`. It failed before. A node has the same 20 s as it had, which was checked independently.

**Cost.** None.
