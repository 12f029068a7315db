# An overloaded board can fill the kernel's memory for TCP

**Found by** `taskset -c 0-5 go run ./experiments/fanout -sockets 30000 -posts 5000 -length 4s`, which offers twelve times what its listeners can read. It takes all of a machine's memory for TCP, so run it on a machine of its own.
The kernel dropped 479,000 packets, and the nodes held two elections. Every post arrived, and no call failed.

**Cause.** Not traced. A node counts what waits in its own queues, but not what it has written to a socket, which may be megabytes for each. Its links to other nodes draw on the same memory of the kernel's.
The listeners were on the same machine, so their buffers took some of it.

**Still open,** with no test. `TCP_NOTSENT_LOWAT` on each socket would leave a backlog in [the shared log](../fan-out.md), where it counts once. It was not tried.
