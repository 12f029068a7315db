# A replaced machine that booted again was a second copy of its node

**How it showed.** A new machine took over a node's address, and the old one was later repaired. The good node panicked every few seconds, and two majorities lost writes: a counter at 92 became 52.

**Cause.** A peer was known only by its certificate, and the newest connection won. The old machine needs no address to dial out. The store takes each process of a node for the successor of the last.

**Fix.** A node is the process that answers at its address (`node/occupant.go`). Each process draws a number. A node that is dialled by one that it does not know dials back, and gives it the link only if that same process answers.
A process that has been superseded is never linked again, and neighbours tell each other of those. It is told why, and exits with 8, which the shipped unit does not restart. A node also dials its own address before it opens its store.

Retiring disks by an identity lost. A copy of a disk has the same one. And a node that once started on an empty folder, because its volume was not mounted, would have retired a disk that may have the only copy of some commits.

**Tests.** `TestAReplacedMachineThatBootsAgainDoesNoHarm`, `TestAReplacedMachineIsToldToStop` and, in the soak, `TestAReplacedMachineMakesNoSecondMajority` and `TestAnOldNodeCostsTheReplacementNothing` in `e2e`; `occupant_test.go` in `internal/node`.

**Tests that were replaced.** The thieves in `TestAnOperatorsOwnCluster` and `hostile_callers_test.go` are now given the number of the process that they pose as, so that they still get as far as the checks that they test. The replacement was checked independently.

**Cost.** Every node must be able to dial every other, where the lower of each pair was enough. The first link from a new process takes three more round trips, and waits for any cache of its name to expire. A start takes up to 250 ms longer behind a firewall that drops, and up to 1.5 s longer if something at its address takes a connection and never answers.
If a name leads to both machines for a while, both may be told to stop, and an operator must start the right one. `Hello`, `Welcome` and `Origins` have a new field.
