package check

import "testing"

func TestP9(t *testing.T) {
	const replicated = WantsReplicated | Replicated
	recovered := func(count uint32) scripted { return read(60, a, count).gen(2).in(usWest).from(usWest).with(Lost) }
	lose := fault(Lose, 10, 20, usEast)
	before := script{write(1, a, 1), write(2, a, 2).with(replicated), write(3, a, 3)}

	before.and(lose, recovered(2)).holds(t, "only a local write is lost")
	before.and(lose, recovered(1)).breaks(t, "a replicated write is lost", P9)
	script{write(1, a, 1), read(2, a, 1).with(replicated), lose, recovered(0)}.breaks(t, "what a replicated read showed is lost", P9)
	script{write(1, a, 1).with(WantsReplicated)}.breaks(t, "a downgrade", P9)

	before.and(lose, fault(Lose, 12, 20, euWest), recovered(1)).holds(t, "two datacenters are lost")
	before.and(lose, fault(NoStandby, 5, 6), recovered(1)).holds(t, "the standby was turned off")

	rollback, older := fault(Rollback, 10, 20, usEast).nodes(3), read(60, a, 1).gen(2).with(Lost)
	before.and(rollback, older).breaks(t, "a rollback takes a replicated write", P9)
	before.and(rollback, fault(Cut, 5, 30, usWest), older).breaks(t, "its standby was out of reach", P9)
}

func TestAReplicatedCallMayFailOnlyWithNoStandbyInReach(t *testing.T) {
	refused := write(20, a, 0).fails(NotReplicated).with(WantsReplicated)
	own := script{write(1, a, 1), refused}
	own.and(fault(Cut, 10, 30, usEast)).holds(t, "its home is cut off")
	own.and(fault(Cut, 10, 30, usEast).to(usWest)).breaks(t, "only one link is cut", P5)
	script{write(1, a, 1), refused.fails(Overloaded), fault(Cut, 10, 30, usEast)}.breaks(t, "it fails for another reason", P5)
	script{write(1, a, 1), refused.hangs(), fault(Cut, 19, 30, usEast)}.holds(t, "it times out before the cut is noticed")
	script{write(1, a, 1), refused.hangs(), fault(Cut, 5, 30, usEast)}.breaks(t, "it times out long after that", P5)
}

func TestALocalCallWaitsForAHolderOnlyAfterARejoin(t *testing.T) {
	refused := script{write(120, a, 0).fails(NotReplicated), fault(Cut, 110, 130, usEast)}
	refused.and(write(1, a, 1), fault(Restart, 5, 10, usEast).nodes(3)).breaks(t, "no call of the actor was replicated", P5)
	cut := refused.and(write(1, a, 1).with(WantsReplicated | Replicated))
	cut.breaks(t, "no node has restarted", P5)
	cut.and(fault(Restart, 5, 10, usEast).nodes(3)).holds(t, "a call of the actor was replicated")
	cut.and(fault(Restart, 5, 10, usEast).nodes(1)).breaks(t, "one node of three has restarted", P5)
	cut.and(fault(Pause, 5, 10, usEast).nodes(3)).breaks(t, "all have been paused", P5)
	cut.and(fault(Restart, 5, 10, usEast).nodes(3), fault(Cut, 4, 130, usWest)).holds(t, "all have restarted while another datacenter was away")
}

func TestOnlyAFirstReplicatedAnswerNeedsAMajority(t *testing.T) {
	answered := func(at float64) scripted { return write(at, a, 1).with(WantsReplicated | Replicated) }
	refused := script{fault(Cut, 10, 130, usEast, usWest), write(120, a, 0).with(WantsReplicated).fails(NotReplicated)}
	refused.and(answered(1)).holds(t, "its holder may be beyond the cut")
	refused.and(answered(60)).breaks(t, "one was answered in this cut", P5)
}
