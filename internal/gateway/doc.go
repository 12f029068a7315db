// Package gateway takes a request for a key to wherever it must go, and keeps at it
// until it has a right answer or the time is up. It is pure; a node has one for each shard.
//
// A call follows a cached route: to a host if the actor is homed here, else to a gateway
// of its home, which does the same. Routes are only guesses. A host refuses a call for
// a generation that it does not run, and then the gateway asks the shard and tries again.
//
// A request starts here, and retry.go makes each attempt at it. call.go sends a call by a route, resolve.go asks the shard,
// and change.go asks a home for a destroy, move or reschedule. stream.go relays the parts of a streamed reply.
// early.go sends a call on while its key is still being claimed. large.go holds back the repeats of large calls.
// replicated.go holds a reply until a second datacenter has its state.
//
// It limits what it has under way while a queue stands on the path (admit.go). The excess waits in a queue for each
// namespace, or is refused (queue.go, tenant.go). It keeps a hot actor's callers in a line (line.go),
// and has large calls take turns (room.go). So do the requests for a lost home's actors (turns.go).
//
// # Overload
//
// One limit carries pressure back to the caller. Each gateway limits the cost of the requests that it has under way:
// their bytes, plus 4 KiB each.
//
//  1. Signal. The gateway adds up the queues on a request's path (admit.go: sharedWait): the wait before the node read
//     the request, the trip to the host and back, and the wait at the shard's leader. The leader reports its inbox, how
//     long Saves take to commit, and the age of its uncommitted writes once they fill a batch (shard/backlog.go), so a
//     slow disk or follower shows too. It reports between turns, and a turn ends by the clock, after a few
//     milliseconds (node/leader.go: handle). The wait for a processor counts as well (base/loop/turnstile.go). Time
//     in a handler does not.
//  2. Limit. A limiter has no limit until that sum has stood over 180 ms. It then moves the limit so as to keep it near
//     80 ms (base/limiter/limiter.go). It doubles a limit that is filled by calls which wait for something else.
//  3. Queue. What is over the limit waits in an admission queue for its namespace, and the namespace with least under
//     way goes first (queue.go, tenant.go). The queue holds about two seconds of work, so a burst or a stall fails
//     nothing. It holds less the longer it has been growing (patience.go). If it overflows, the overload is lasting: the queue
//     is then kept to about one round trip, and the rest is refused on arrival.
//     Callers with no window are then also refused while work waits over 150 ms for a processor, since their
//     refusals wait there too. A modest namespace whose own calls meet no queue is never held back.
//  4. Client. Before it has to refuse, the gateway marks its replies as congested. The Go client then shrinks its
//     window for that shard and namespace, and refuses the excess itself (sdkcore/throttle/window.go). It stops
//     retrying refusals once its budget is spent (sdkcore/throttle/budget.go).
//
// A crowd of large calls can outlast its deadlines before any reply has shut a limiter. So a client also limits their
// bytes from the start, and raises that limit while the nodes echo its pings promptly (base/limiter/large.go,
// client/large.go). A gateway does the same for each namespace's large calls to its own datacenter's hosts, whoever
// sent them (room.go). While a large call waits behind others, its gateway tells the home each second that it is
// unanswered, but does not send the body again (large.go).
//
// Background work gives way first. While a gateway has a queue, or its shard's leader is far behind, it has the node's budget
// all but stop that work for some seconds (queue.go: askBackgroundToYield).
//
// Nothing may add load meanwhile. A gateway does not repeat an attempt that is probably still queued
// (admit.go: queued), and a host doubles its wait before each repeat of a Save (sdkcore/host/actor.go: ask). HTTP
// requests take turns with the event loop, so that refusing them cannot starve Raft or leases
// (base/loop/turnstile.go: AwaitTurn).
//
// A queue that only one destination has must not hold back calls to the others. So each host and each remote home has a
// limiter of its own, and these refuse at once. They let the backlog of a stall drain. Creates have one too, which the leader
// applies, since only it knows whether a key has an actor (admit.go: noRoomToCreate).
// A host whose large states have waited 2 s for their turn
// to load counts as full, and gets no more actors until it has caught up (shard/home/loadline.go). Each namespace may
// also have limits (docs/operations/limits.md) of its own.
//
// Before any of that, a connection pays for what it makes the node read (net/transport/meter.go,
// node/httpapi/meter.go): from the strangers' budget until it shows a token (net/limit/preauthpool.go), and then from
// its namespace's account (net/limit/account.go). A leader's inbox holds only so much from one namespace's hosts, and
// with a backlog they take turns with other namespaces' and with the nodes (node/inbox.go).
//
// Namespaces share a shard's limits on requests, streams, sockets, changes, suspects and alarms by one rule
// (base/limiter/shares.go: Weigh). Each namespace also has a budget for the small frames that cost a leader much
// (shard/home/budget.go). A hot actor's callers wait at the gateway in a line of their own, and not ahead of other
// actors' calls (line.go). A single burst of calls to a quick actor gets extra places from a token bucket.
//
// Each gateway sees only its own calls, so the host also refuses those that its actor cannot start in time
// (sdkcore/host/pace.go), and the gateway then withdraws its doubt (retry.go: onLateRefusal).
//
// # Deadlines
//
// A request's timeout counts from a reading of the clock that travels with it. For HTTP that is when its first byte may
// have arrived: now, unless the process has stalled since the socket was last empty (net/arrival/stall.go). The time
// that the node then waits for the caller to send the rest is moved out of the timeout, so the deadline stays the same
// and a slow upload does not look like a queue (wire/deadline.go: DeductUpload). So is the wait for the rest of a frame.
//
// Between Berth's own processes the sender gives the reading, and the connection translates it to the receiver's clock,
// using the offset that pings show (net/transport/peerclock.go). The gateway, the leader and the host each start
// nothing after the deadline.
//
// # A cut
//
// A decision spreads by the feed of the datacenter that made it. While any feed is silent, a shard reads its other
// peers' change logs instead (shard/directory/changelog.go: followLogs).
//
// For three seconds a gateway holds the requests that need a datacenter which it cannot reach. They count as no load,
// so that they shut no limiter on local calls. After that it refuses at once, and says that there is a cut. It does the
// same for a shard that has had no leader for three seconds (cluster/mesh/mesh.go: timeWithoutLeader), or whose leader
// says that it cannot serve soon (retry.go: passOnRefusal).
//
// The client then tries only twice more, at set times after the request began, so those that waited come back after a
// heal at the pace at which they came (sdkcore/attempt/decide.go).
package gateway
