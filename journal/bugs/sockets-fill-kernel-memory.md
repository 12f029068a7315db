# An overloaded board can fill the kernel's memory for TCP

**Open in part:** the same run still has elections.

**Found by** `taskset -c 0-5 go run ./experiments/fanout -sockets 30000 -posts 5000 -length 4s`, which offers twelve times what its listeners can read. It takes all of a machine's memory for TCP, so run it on a machine of its own.
The kernel dropped 479,000 packets, and the nodes held two elections. Every post arrived, and no call failed.

**Cause.** Not traced. A node counts what waits in its own queues, but not what it has written to a socket, which may be megabytes for each. Its links to other nodes draw on the same memory of the kernel's.
The listeners were on the same machine, so their buffers took some of it.

**Fix.** Each WebSocket has `TCP_NOTSENT_LOWAT` of 16 KiB, so a backlog stays in [the shared log](../fan-out.md) and the sockets' queues, where it counts once. A socket that is not read keeps 48 KB in the kernel, where it kept 3.8 MB.

With 6,000 sockets and 10,000 posts in one second, the nodes' send queues peaked at 293 MB in place of 1,122, in one run each. The backlog drained a tenth more slowly. Neither had an election.
The bound is for each socket, so a node with 65,000 that have all stalled has 3 GB there.

**What is left.** The first run was repeated twice on a machine of its own. Each time TCP had about 10 GB, where the kernel turns frugal at 8, and there were two elections. No call failed, and other shards' p99 was 25 and 77 ms. Both were stopped before the backlog had drained.
With 6,000 sockets TCP had 2.1 GB, and there was no election. That is 350 KB for each socket in all three, of which a node has about 48. So the rest should be the listeners' own buffers, which a real audience keeps on its own machines.
That is not proven: no run has had its listeners elsewhere. Nor does a node bound the sum of its own, which is 3 GB for 65,000 stalled sockets.

**Test.** `TestTheKernelKeepsLittleForAClientThatDoesNotRead`.
