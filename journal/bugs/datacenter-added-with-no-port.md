# The API added a datacenter whose address had no port

**How it showed.** An outside test of access added one over HTTP at `127.0.0.1`. That succeeded, and the mended request was refused, since a name is never used again.

**Cause.** Only the command line checked addresses. Adding a node had the same gap.

**Fix.** The node that is asked checks every address and URL of a node before it adds one (`cluster/address.go: CheckAddresses`). Rosters and files are not checked anew, so what is stored still opens.
The check was first in the shard, where it refused the simulator's nodes, which have only names.

**Test.** `TestANodeThatCouldNeverBeReachedIsNotAdded`.

**Cost.** None.
