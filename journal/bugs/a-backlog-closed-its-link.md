# A backlog closed a link that was delivering it

**How it showed.** Before any release. On a busy machine `TestAClassPassesThoseBelowIt` failed with "22 of 26 frames came, and then: nothing fresh heard for 4s". With a seventh of a core and the race detector it failed each time.

**Cause.** Pings shared the queue of calls and Raft's appends, and joined it only when the driver had sent all that it took before. So a backlog that took 4 s kept back every echo, and both ends closed a link that was working.
Whatever was on it was then sent again, and the node's peers took it for dead.

**Fix.** Between nodes, pings pass everything. A call that they have passed goes as a fragment that says how long it has waited, as background frames already did (`net/transport/overtaken.go`).
One that is too old is dropped alone, by its sender where that can tell. Raft's packets have no such limit, since Raft is safe however late they are.

**What is left.** Pings cannot pass what is in the kernel's buffers or a router's.

**Tests.** `TestPingsPassABacklogOfCalls`, `TestACallThatPingsHavePassedSaysItsAge` and `TestOfABacklogThatIsTooOldOnlyRaftsPacketsArrive`, with the mutants `pings_wait_behind_calls` and `passed_calls_hide_their_age`.
The test that failed was also wrong: it wanted a request to arrive behind 24 MB, though no request may arrive after 4 s. It now puts a small append there.
