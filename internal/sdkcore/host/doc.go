// Package host decides what a host may run and what it may say. It is pure: frames,
// ticks and finished handlers go in; frames to send and calls to run come out.
//
// It guarantees that:
//
//   - A handler starts, and a result is released, only under a lease and only for a
//     generation whose state the home handed over and which has not stopped (P3, P4).
//   - No result is released before every earlier write of its actor is saved (P6).
//   - A running handler's parts and calls leave under the same two rules.
//   - A call's writes are saved once, however often the call arrives while its receipt lasts.
//   - An alarm is removed only together with its hook's writes, and runs only once two wall clocks say that it is due.
//   - A failed call leaves no trace, and an error lacks Maybe only if that attempt never will take effect.
//
// A frame comes in at shard.go. run.go queues a call, runs it and releases its result; state.go loads and saves;
// actor.go is one generation's life. receipts.go, slots.go and recall.go are how a repeat gets the first answer.
// overrun.go has handlers' deadlines, and those that run on past them. memory.go puts actors to sleep when memory is short.
// cache.go and pages.go load a lazy kind's keys on demand.
// journal.go saves writes that are too large for one Save.
// submit.go queues transactions from outside a handler, and tasks.go begins the tasks.
// trial.go runs, one at a time, the actors that may have killed their last host.
//
// docs/host-protocol.md gives the same rules in prose.
//
// # A stream, and a call by an actor
//
// A call that streams is an ordinary request until its turn comes. The host then answers it as opened (stream.go), and
// each gateway on the way keeps only a relay (gateway/stream.go). Parts go one way, and the reader's word of what it
// has taken goes the other. The first such word starts the handler, and the rest keep the stream alive. No limiter
// counts an open stream, and nothing retries it.
//
// A browser may resend a request by itself, so its stream carries a ticket from a shard's leader, which the node must
// use up before it says that first word (shard/ticket.go, node/httpapi/stream.go: useTicket).
//
// For a handler's call to another actor, the host is the client, and the node that leads the calling actor's shard is
// the gateway (outcall.go). The calls of work that Berth repeats name it (owed.go), and their receipts last as long (lasting.go).
//
// # A task
//
// A host runs a task outside its actor's turn, and saves its record, its steps' outcomes and its output among the
// actor's state (tasks.go). Only its transactions take a turn (submit.go). While it needs a host it is always due
// within a second, as an alarm might be, so the home finds a dead host and wakes the actor elsewhere. The reasons:
// journal/tasks.md.
//
// A reader's node asks the home's leader for the output every second (node/admin/output.go), and the leader pushes each
// batch as it commits (shard/home/tail.go). The node puts those in order (wire/stream/output.go).
package host
