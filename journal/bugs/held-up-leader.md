# A leader whose turn was held up read its successor's commits

**How it showed.** In three ways, each after a turn that outlasted a handover. The old leader started a reservation that its successor had made and then replaced, so one generation ran on two hosts.
An inspection showed a live actor as empty, since the successor had moved it. Or the directory read a binding that did not follow its claim, and the node panicked.

**The cause.** A leader hears that it is deposed only between turns, and its reader showed whatever its node's replica had applied.

**The fix.** Each term has its own reader, which comes with the event `Elected`. The store marks the term as over in `depose`, before it takes anything from another leader or drops the replica.
Every read checks that mark afterwards. If it is set, the read returns nothing, and the turn is unwound and its core dropped (`internal/base/kv/term.go`). The same goes for listings and backups, which read on another goroutine.

Two rules in the pure code do not depend on the store for this. A reservation of a later term counts as none. An inspection reads first and proves the lead afterwards, and not the other way round.

**Tests.** `TestATermsReaderShowsNothingOfALaterTerm` in `internal/store`. `TestAHeldUpLeaderStartsNoReservationOfItsSuccessor` and `TestAHeldUpLeaderShowsNoActorAsEmpty` in `internal/shard`.
The mutants are `store_lets_a_deposed_leader_read_on` and `home_starts_a_later_leaders_reservation`.

**The cost.** One atomic load for each record that is read. A listing or a part of a backup that is being read during a handover is not answered, and is asked of the next leader.

A second reader found that this fix changed no existing test but to remove its mark.
`TestATermThatEndsAtAnyReadLeavesNothingBehind` in `internal/node` ends a term at each read of a turn, and has the mutant `node_keeps_a_core_that_was_unwound`.
