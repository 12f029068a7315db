package status

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"berth.dev/berth/internal/cluster/quorum"
	"berth.dev/berth/internal/wire"
)

// slowLinkMS is longer than any round trip on Earth should be.
const slowLinkMS = 500

const passes = "This should pass by itself. If it lasts, read the nodes' logs."

// diagnose reports each cause once, and not everything that follows from it.
func (a *assembly) diagnose() {
	a.diagnoseReach()
	for dc := range wire.DC(len(a.Datacenters)) {
		if a.reached(dc) {
			a.diagnoseShards(dc)
			a.diagnoseVouched(dc)
			a.diagnoseNodes(dc)
			a.diagnoseSuspensions(dc)
			a.diagnoseMoves(dc)
			a.diagnoseHosts(dc)
			a.diagnoseWarnings(dc)
			a.diagnoseStandby(dc)
			a.diagnoseQuarantines(dc)
			a.diagnoseArchive(dc)
		}
	}
	a.diagnoseChangeOfVoters()
	a.diagnoseEvacuations()
	a.diagnoseFailovers()
	a.diagnoseVersions()
	for dc := range a.cluster.Those(a.reached).All() { // what is past comes after what is wrong now
		a.diagnoseLosses(dc)
		a.diagnoseDoubts(dc)
	}
	a.diagnoseHold()
	slices.SortStableFunc(a.Problems, func(p, q Problem) int { return cmp.Compare(p.Severity, q.Severity) }) // "error" sorts first
	noMajority := !a.cluster.Voters().Quorum(a.cluster.Those(a.reached))                                     // reported once, but true of all that are reached
	for i, d := range a.Datacenters {
		if d.State == OK && (noMajority || slices.ContainsFunc(a.Problems, func(p Problem) bool { return p.DC == d.Name })) {
			a.Datacenters[i].State = Degraded
		}
	}
}

func (a *assembly) report(severity, dc, summary, advice string) {
	a.Problems = append(a.Problems, Problem{Severity: severity, DC: dc, Summary: summary, Advice: advice})
}

func (a *assembly) diagnoseReach() {
	inState := map[string][]string{}
	for dc, d := range a.Datacenters {
		if !a.cluster.Retired(wire.DC(dc)) {
			inState[d.State] = append(inState[d.State], d.Name)
		}
	}
	if voters, reached := a.cluster.Voters(), a.cluster.Those(a.reached); !voters.Quorum(reached) {
		a.report(Error, a.DC,
			fmt.Sprintf("%s reaches %s, and that is no majority. From here, no actor can be created, "+
				"destroyed or moved, and only those homed in %s can be called.", a.Node, a.cluster.Tally(voters, reached, "its own"), list(inState[OK])),
			fmt.Sprintf("Mend the links to %s. A node there can say whether they are running.%s",
				list(slices.Concat(inState[Unreachable], inState[Lost])), a.adviceForHalf(reached)))
	} else {
		for _, dc := range inState[Unreachable] {
			if a.Named(dc).Joining {
				a.reportUnstarted(dc)
				continue
			}
			if trip := a.nearest(dc); trip > slowLinkMS { // it is heard, so it must not be declared lost
				a.report(Error, dc, fmt.Sprintf("%s is running, but too slow to answer: a round trip takes %.0f ms. Requests that need it are slow, or time out.", dc, trip),
					"Look for a congested or rerouted link, or for nodes there that are out of CPU.")
				continue
			}
			a.report(Error, dc,
				fmt.Sprintf("No node of %s answers: it is cut off, or down. The actors that are homed there cannot be called from elsewhere%s.", dc, a.Named(dc).Failover.exception()),
				fmt.Sprintf("Mend its links, or start its nodes. Only if it is off for good, run `berth dc declare-lost %s`. %s", dc, a.Named(dc).Outlook()))
		}
		a.diagnoseVoters()
	}
	for _, dc := range inState[Lost] {
		summary := dc + " has been declared lost."
		if a.Named(dc).Voter {
			summary = dc + " has been declared lost, so the cluster has one voter fewer to spare."
		}
		a.report(Warning, dc, summary,
			"Replace it: start nodes under the same names, on empty disks. Never start one on its old disk. To do without it, run `berth dc retire "+dc+"`.")
	}
	for _, l := range a.Links {
		if l.State == Cut && slices.Contains(inState[OK], l.A) && slices.Contains(inState[OK], l.B) {
			a.report(Warning, "", fmt.Sprintf("The link between %s and %s is cut. Their traffic goes round by another datacenter, which is slower.", l.A, l.B),
				"Mend the link.")
		}
	}
}

// adviceForHalf is for a node that reaches exactly half of the voters. Those cannot declare a loss, but they know of every decision.
func (a *assembly) adviceForHalf(reached quorum.Set) string {
	if voters := a.cluster.Voters().All(); 2*(reached&voters).Len() != voters.Len() {
		return ""
	}
	return " If a voter is gone for good, start new nodes under its nodes' names, on empty disks. It then takes its actors back from their copies."
}

// nearest returns the shortest round trip to a datacenter in milliseconds, or 0 if no link to it is up.
func (a *assembly) nearest(dc string) (trip float64) {
	for _, l := range a.Links {
		if l.State == Up && (l.A == dc || l.B == dc) && l.RoundTripMS > 0 && (trip == 0 || l.RoundTripMS < trip) {
			trip = l.RoundTripMS
		}
	}
	return trip
}

// diagnoseVoters is for when most voters answer. A shard that does not serve in one has no vote there.
func (a *assembly) diagnoseVoters() {
	serving := make([]quorum.Set, a.cluster.Shards)
	for _, s := range a.Shards {
		if s.State == Serving && !s.Vouched {
			dc, _ := a.cluster.DC(s.DC)
			serving[s.Shard] = serving[s.Shard].With(dc)
		}
	}
	if short := slices.DeleteFunc(serving, a.cluster.Voters().Quorum); len(short) > 0 {
		a.report(Error, "", fmt.Sprintf("%d of the %d shards serve in no majority of the voters. Their keys' actors cannot be created, destroyed or moved anywhere.",
			len(short), a.cluster.Shards), "Mend the other errors.")
	}
}

// diagnoseShards speaks once of all the shards that wait for the same thing.
func (a *assembly) diagnoseShards(dc wire.DC) {
	type wait struct{ why, advice string }
	var waits []wait
	shards := map[wait][]string{}
	for _, s := range a.Shards {
		if s.DC != a.dcName(dc) || s.State == Serving {
			continue
		}
		w := wait{s.Waiting, a.waitingAdvice(dc, s.Waiting)}
		if s.State == Leaderless {
			w.why, w.advice = a.whyLeaderless(dc, a.voters(dc, wire.Shard(s.Shard)))
		}
		if shards[w] == nil {
			waits = append(waits, w)
		}
		shards[w] = append(shards[w], strconv.Itoa(s.Shard))
	}
	for _, w := range waits {
		var subject string
		switch numbers := shards[w]; len(numbers) {
		case a.cluster.Shards:
			subject = fmt.Sprintf("No shard of %s serves: each", a.dcName(dc))
		case 1:
			subject = fmt.Sprintf("Shard %s of %s does not serve: it", numbers[0], a.dcName(dc))
		default:
			subject = fmt.Sprintf("Shards %s of %s do not serve: each", list(numbers), a.dcName(dc))
		}
		a.report(Error, a.dcName(dc), subject+" "+w.why+".", w.advice)
	}
}

// diagnoseVouched reminds the operator that nothing has yet confirmed their word.
func (a *assembly) diagnoseVouched(dc wire.DC) {
	name := a.dcName(dc)
	if slices.ContainsFunc(a.Shards, func(s Shard) bool { return s.DC == name && s.Vouched }) {
		a.report(Warning, name, name+" serves its own actors on an operator's word. The other datacenters have yet to confirm that its disks are current.",
			"Bring the other datacenters back in reach. Until then, a restart may need another vouch.")
	}
}

// waitingAdvice is for a shard that has a leader, which says why it does not serve.
func (a *assembly) waitingAdvice(dc wire.DC, why string) string {
	if strings.Contains(why, "was declared lost") {
		return "This does not pass. What it had not copied can come back only from a backup, or from a salvage of these disks."
	}
	if strings.Contains(why, "served as the whole cluster") {
		return "This does not pass. On empty disks it learns every binding from the others, and takes its actors back from their copies."
	}
	if strings.Contains(why, "must be created explicitly") {
		return "This does not pass while they are empty. If the cluster is new, stop every node, empty its data folder, and run `berth node --create` on each before you start it. " +
			"If it is not, empty nothing, and bring back the disks that are missing."
	}
	var awaited []string
	for _, d := range a.Datacenters {
		if d.State == Unreachable && mentions(why, d.Name) {
			awaited = append(awaited, d.Name)
		}
	}
	if len(awaited) == 0 {
		return passes
	}
	advice := fmt.Sprintf("Bring %s back. Only a datacenter that is off for good may be declared lost instead.", list(awaited))
	if strings.HasPrefix(why, "may have lost data") { // nobody can vouch for disks that are known to have
		advice += " If that must wait, " + a.vouchAdvice(dc, nil, true)
	}
	return advice
}

func mentions(sentence, name string) bool {
	return slices.Contains(strings.FieldsFunc(sentence, func(c rune) bool { return c == ' ' || c == ',' }), name)
}

// whyLeaderless says what a shard with no leader waits for, as the rest of a sentence about it.
func (a *assembly) whyLeaderless(dc wire.DC, replicas []wire.Addr) (why, advice string) {
	missing, nodes := a.names(a.missing(replicas)), a.cluster.NodesOf(dc)
	if len(missing) > len(replicas)/2 {
		a.blame(missing...)
		advice = fmt.Sprintf("Start %s, each on its own disk if it has one, or mend the network in between. Wipe no disk.", list(missing))
		if off := a.names(a.missing(nodes)); len(nodes)-len(off) >= 2 { // one node cannot go on alone, whoever vouches for it
			// With most of its voters missing, a shard needs the other datacenters whatever the operator says.
			advice += " If that must wait, " + a.vouchAdvice(dc, off, false) + " Writes that only they have are lost, and the actors are told so."
		}
		return fmt.Sprintf("waits for %s, which %s down, frozen or cut off, since a leader needs most of the %d replicas", list(missing), are(missing), len(replicas)), advice
	}
	if full := slices.DeleteFunc(slices.Sorted(slices.Values(replicas)), func(node wire.Addr) bool { return !a.reports[node].GetDiskFull() }); len(full)+len(missing) > len(replicas)/2 {
		return "waits for room on the disk of " + list(a.names(full)), "Make room there."
	}
	for _, node := range slices.Sorted(slices.Values(replicas)) {
		if why := a.whyUnvouched(node); why != "" {
			a.blame(a.names(a.missing(nodes))...)
			a.blame(a.cluster.Node(node).Name)
			return why, a.unvouchedAdvice(dc, why)
		}
	}
	return "is electing a leader", passes
}

// unvouched matches what a store says while nothing vouches for one of its replicas, and captures the part that fits any shard.
var unvouched = regexp.MustCompile(`^shard \d+ (waits\b.*, since [^(]*[^( ])`)

// whyUnvouched returns the reason that a node's store gives for not trusting its disk, or nothing.
func (a *assembly) whyUnvouched(node wire.Addr) string {
	report := a.reports[node]
	match := unvouched.FindStringSubmatch(report.GetWaiting())
	if match == nil || !report.StoreWaits {
		return ""
	}
	return match[1]
}

// unvouchedAdvice is for shards whose disks nothing vouches for. It names the remedies that risk nothing first.
func (a *assembly) unvouchedAdvice(dc wire.DC, why string) string {
	var remedies []string
	missing := a.names(a.missing(a.cluster.NodesOf(dc)))
	if len(missing) > 0 {
		remedies = append(remedies, fmt.Sprintf("Start %s, on the same disk if there still is one.", list(missing)))
	}
	cutOff := !a.cluster.Voters().Quorum(a.cluster.Those(a.reached))
	if cutOff {
		remedies = append(remedies, "Restore the links to the other datacenters, which can vouch for the disks.")
	}
	if len(remedies) == 0 {
		return passes
	}
	switch {
	case !cutOff || !strings.Contains(why, "may lack commits"):
		remedies = append(remedies, "If that must wait, "+a.vouchAdvice(dc, missing, cutOff))
	case len(missing) > 0: // no operator's word can stand in for the other datacenters
		remedies = append(remedies, "Once those are in reach, "+a.vouchAdvice(dc, missing, false))
	}
	return strings.Join(remedies, " ")
}

// vouchAdvice gives the one command that ends a wait, and says what the operator promises by it.
func (a *assembly) vouchAdvice(dc wire.DC, off []string, cutOff bool) string {
	command, outcome := "berth dc vouch "+a.dcName(dc), "go on from the disks that are there"
	var promises []string
	if len(off) > 0 {
		command += " --off " + strings.Join(off, ",")
		promises = append(promises, fmt.Sprintf("%s %s off", list(off), are(off)))
	}
	if cutOff {
		command, outcome = command+" --cut-off", "serve its own actors from the disks that are there"
		promises = append(promises, "no disk is an old copy")
	}
	return fmt.Sprintf("`%s` lets %s %s. It is safe only if %s.", command, a.dcName(dc), outcome, strings.Join(promises, ", and "))
}

func (a *assembly) blame(nodes ...string) {
	for _, name := range nodes {
		a.blamed[name] = true
	}
}

func (a *assembly) diagnoseNodes(dc wire.DC) {
	nodes := a.cluster.NodesOf(dc)
	for i, node := range nodes {
		name, report := a.cluster.Node(node).Name, a.reports[node]
		notReady := fmt.Sprintf("%s is not ready: %s.", name, report.GetWaiting())
		switch {
		case report == nil && a.blamed[name]:
			continue
		case report == nil:
			a.reportMissing(node)
			continue
		case report.DiskFull || report.NoRoomForSnapshot:
			a.report(Error, a.dcName(dc), notReady, roomAdvice(report.Omens))
		case report.Slow:
			a.report(Warning, a.dcName(dc), notReady,
				"See what else uses its machine's CPU, memory, disk or network. The other nodes lead its shards until it has been well for a while.")
		case a.blamed[name]:
		case report.StoreWaits && !a.anyLeaderless(dc):
			a.report(Warning, a.dcName(dc), notReady, passes)
		}
		for _, other := range nodes[i+1:] {
			if a.answered(other) && !a.linked(node, other) && !a.linked(other, node) {
				a.report(Warning, a.dcName(dc), fmt.Sprintf("%s and %s do not hear each other.", name, a.cluster.Node(other).Name),
					"Check the network between them, and each one's address in the other's configuration.")
			}
		}
	}
}

func (a *assembly) anyLeaderless(dc wire.DC) bool {
	return slices.ContainsFunc(a.Shards, func(s Shard) bool { return s.DC == a.dcName(dc) && s.State == Leaderless })
}

func (a *assembly) linked(from, to wire.Addr) bool {
	return slices.ContainsFunc(a.reports[from].Links, func(l *wire.LinkReport) bool { return wire.Addr(l.Node) == to })
}

// list joins words as a sentence would.
func list(words []string) string {
	last := len(words) - 1
	if last < 1 {
		return strings.Join(words, "")
	}
	return strings.Join(words[:last], ", ") + " and " + words[last]
}

func are(subjects []string) string {
	if len(subjects) == 1 {
		return "is"
	}
	return "are"
}
