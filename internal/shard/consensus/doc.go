// Package consensus decides one version of one key among up to six voting
// datacenters, with no leader. It is pure: events go in, and what to save, send
// and announce comes out.
//
// # The protocol
//
// A proposer votes for its own claim and sends it to the others, who each give
// their one first-round vote to the first claim they see. With the votes of a
// majority the proposer decides, one round trip after it began. Only the
// proposer may decide this way, and only while it has promised no ballot.
//
// Everything else is Paxos. A claim doubles as the prepare of its proposer's
// first ballot, so a proposer that hears from a majority and lacks the votes
// asks for acceptances at once. Anyone may finish a hung version with a higher
// ballot. [canvass.choose] says why a ballot never contradicts the fast path.
//
// # Datacenters that do not vote
//
// Every majority here is one of the voters. Any other datacenter may run a ballot, but
// neither asks for first-round votes nor gives one. To get the fast path it offers its
// claim to a voter, which proposes it as its own. A sole voter needs [Instance.DecideAlone].
//
// While the voters change, every quorum needs a majority of both sets, and nobody
// who knows that takes the fast path. The caller sees to it that a version which
// anyone began under the old set alone is decided before anyone uses the new alone.
//
// # What it guarantees
//
// However messages are lost, repeated or reordered, and whoever restarts:
//
//   - All who decide, decide the same claim, and someone proposed it.
//   - Once anyone has decided, every majority has a member that has decided or
//     whose [Instance.Claim] is not nil. Authoritative lookups rest on this.
//
// A conflict needs no timer, even with a minority down. Only a lost message or a
// crash in the middle does.
//
// # What the caller owes it
//
//   - No message leaves before every Save so far is durable.
//   - A decision is made durable, in place of the Vote, before anyone is told.
//     The instance is then dropped, and every message that [WantsAnswer] is
//     answered with the decision.
//   - Every instance with a claim gets [Instance.Recover] from time to time until
//     it is decided. Nothing is sent twice and an outbid ballot is not told so:
//     whoever promised the higher one will finish the version.
//
// # Lost data
//
// A datacenter that may have lost data takes a new life, surveys all who are not
// declared lost, and comes back through [Rejoin]. The guarantees then cover even
// decisions that nobody remembers, provided that:
//
//   - Only a minority lose data during one version, those declared lost included.
//     Any number may suspect it.
//   - Whoever answers a survey admits nothing more from or to the earlier life.
//   - No answer is older than the life that gave another, or than the declared loss
//     of one who gave none. Otherwise a decision can slip between two answers.
//   - Where two lose data, it is noticed if one goes back to the disk of an earlier
//     life, or forgets that its own claim won on the fast path. The second matters
//     only if the proposer of a rival claim is unsure too.
//
// # Rejoining without everyone
//
// A datacenter that is not known to have lost data may come back once
// enough others that are serving have answered: see [quorum.Voters.VouchFor]. Those that stayed
// silent may hold things that it has forgotten, and three rules make them harmless:
//
//   - Its votes and promises. Each answer lists the lives that its sender has met,
//     and a ballot does not count an answer from a life that it knows to have ended.
//     Every majority includes one who answered the survey. Either that one's part
//     came first, and the survey showed the version, or its answer shows the new life.
//   - Its claim. [canvass.choose] assumes that a proposer makes one claim and votes
//     for no other. So it sets [Config.SkipsFastPath] until all have answered.
//   - Before it clears that, it calls [Instance.Recover] for every version that a
//     late answer shows in flight, which ends its first round there.
package consensus
