# Actors did not fail over if only their home's hosts died

**Found by** a reading of the documents, where it was written down as a limit.

**Cause.** The home's nodes go on renewing its lease, so no other datacenter may take its actors.

**Fix.** The home has the state, so it moves the actor itself. When a call or an alarm cannot wake an actor that fails over, and its kind has had no host there for 30 s, the actor goes to the nearest datacenter that has one (`home/stranded.go`, `residency/rescue.go`).

| Other option | Why not |
|---|---|
| Give up the lease | All of the home's kinds share it, so those that still have hosts would stop too. And a recovery from a copy does more work than a move, and can vouch for less. |
| Move every actor of the kind, in the background | Nothing brings an actor back. An outage of a minute would empty the datacenter for good. |
| Count from an actor's first failed wake | The first caller of each would wait the whole 30 s, however long the hosts had been gone. |

**What it costs.** The time is in the leader's memory, so an election starts it again. A datacenter whose hosts are only too old for an actor keeps it.
The checker lets such an actor change its home 30 s after a fault has taken all of that home's hosts, and no sooner.

**Tests.** `stranded_test.go` in `internal/shard`, with the mutants `actors_leave_during_a_deploy` and `stranded_actor_goes_to_no_host`.
