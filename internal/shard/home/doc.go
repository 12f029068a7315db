// Package home answers "which host runs this actor, at which generation, with what
// state?" for the actors of one shard that are homed in one datacenter. It is pure,
// and lives for one leader's term. Only a destroy or a move makes it look abroad.
//
// It guarantees that an actor gets a new generation only after the last one's host
// has said that it stopped, or its lease has run out, and never on a host of a lower version;
// and that only the current generation's writes are kept. It holds nothing in memory for a sleeping actor,
// unless that has an alarm that is due.
//
//   - session.go keeps hosts' sessions, and lease.go their leases. revoke.go takes actors from a host that has fallen silent.
//   - choose.go picks a host for an actor that wakes. generation.go bounds its generations.
//   - reserve.go places an actor's next generation while it sleeps, so that waking it waits for no commit.
//   - budget.go bounds the work that a namespace's hosts can cause with small frames.
//   - load.go sends an actor its state, and state.go takes its Saves, each only after the last (sequence.go).
//     pages.go serves the keys that are loaded on demand.
//     witness.go shows no write before its host has heard of the commit.
//   - change.go takes a destroy, move or reschedule through its stages. move.go and arrival.go are the two ends of a move's
//     copy, which precopy.go begins early for a large actor. history.go knows a repeat.
//   - remains.go keeps a destroyed actor's receipts for a while.
//   - alarm.go lists alarms by time, and ring.go rings those that are due.
//   - loss.go keeps the state that a loss of data leaves, and has each actor told how old that may be.
//     late.go does that for an actor that had moved away when the loss showed. afresh.go wakes such actors on an operator's word.
//     recovered.go writes the state that package recovery has found in another datacenter.
//   - quota.go keeps the actors' sizes, and audit.go checks what hosts say of them.
//   - working.go holds back the rings of actors whose tasks are at work, and schedules.go starts a new actor's schedules.
//   - quarantine.go finds the actor that is killing hosts, and keeps it from waking for a while.
//   - inspect.go, backup.go and restore.go are for operators.
//
// # A lost host
//
// A host runs actors only under a lease of 1.2 s, which each heartbeat renews (lease.go). A gateway tells the home when
// a host leaves a call unanswered, or cannot be reached. Once the lease has run out as well, the host is silent: the
// home revokes the generation of each of its actors that is needed, and wakes that actor elsewhere (revoke.go). A host
// that was only paused gets its lease back when it has stopped those generations, and keeps all its other actors. After
// about 3 s its session ends, and they are all asleep (session.go).
//
// A host that has been late, because it paused or its heartbeats are slow, gets leases of 3 s for the next 10 s, so
// overload does not keep moving its actors. The design and its measurements: journal/silent-hosts.md.
//
// # An alarm
//
// A host saves alarms among the actor's state, with one entry that says when the earliest is due
// (sdkcore/host/alarm.go). The home lists that time in an index, in the same commit (alarm.go). It reads the index as
// the wall clock reaches it, wakes each actor, and rings its host until a Save changes or removes that time (ring.go).
// From there on it is a call with nobody to answer. An actor with a task at work is always due, but is rung only when
// it asks or its host is gone (working.go).
//
// # An actor that kills its hosts
//
// A gateway's question for a route says which generation left its call unanswered, and it also reports a stream that a
// host left unfinished. If that generation is revoked or its host is declared dead, the home records the actor as a
// suspect. Its next host runs the repeated work in a trial: it tells the home first, and holds one trial at a time
// (sdkcore/host/trial.go). If that host dies during the trial, the home quarantines the actor (quarantine.go).
//
// # A disk that fills
//
// Each node keeps a reserve of free space, and tells its peers what it has. A shard's space is that of the fullest
// replica that a commit needs (store/space.go). Its leader refuses creates without space, and allows each namespace a
// rate of writes in proportion to it. Hosts refuse the calls, as for a quota (space.go, sdkcore/host/quota.go). A
// repeat is refused only behind a fence, so that its caller can be told "no": a host's for a call
// (sdkcore/host/fence.go: canEndDoubt), and the shard's for a create (shard/directory/createfence.go).
//
// Old disks may lack that fence, so for 23 s after a rejoin a get-or-create creates only if it names a number that the
// shard has drawn since (shard/directory/createfence.go: needPassed). The store refuses nothing until the reserve
// is nearly gone, so leases, wakes and deletes still commit. It flushes and compacts on a timer while space is short
// (store/reclaim.go).
package home
