# A late send on one host cannot stop what another sends

A kind can now rule this out, and for the others it is a stated limit that no design avoids. It is what remained of [socket-drops-silently](socket-drops-silently.md).

**How it shows.** A program keeps a connection past its handler, and sends on it from a timer. The send is lost and logged, and the socket must close.
If the actor now runs on another host, the socket may first get what that host sends. If the sender's host is killed before the close is saved, or its grace ends, the socket may never close.

**Cause.** Only the sender's host knows of the send, until its report arrives.

**What was tried.** Two cases could be fixed, and were: an actor that wakes on the sender's own host closes the socket first, and a draining host waits for its reports.

**Why the rest stays.** Take two runs. In one, a host is killed just before its timer fires. In the other it is killed just after, before any packet has left. No other process can tell them apart.
The socket must stay open in the first, since it outlives its actor's host, so it stays open in the second. The same holds for a host that is only slow. These ways round that were weighed, and not built:

| Option | Why not |
|---|---|
| Close every socket when its actor leaves a host, or a host dies | A socket would no longer outlast a sleep, a move or a deploy, in any program. |
| Do that only if the program still holds a connection | Only a garbage collection can tell, and a host that is killed cannot say. |
| A new host asks every earlier one before each send | Any host that has ever run the actor may hold a connection, and a dead one never answers. |
| A late send returns only once its close is saved | TypeScript's `send` cannot wait. In Go, a library that sends under its own lock would block the handlers that the report is queued behind. |
| A late send throws, so that it was never accepted | In a loop over connections, all but the first would lose their message and stay open. In Go it would end the host. |

**The fix.** A socket cannot both outlive its host and take sends from outside a handler, so each kind chooses. With `BoundSockets` a socket ends with the generation that accepted it (`sdkcore/host/bound.go`, `core/sockets.ts`).
The next generation closes it before it sends or handles anything. An old host's send then comes after the socket's end, and needs no report. For other kinds, P8 now says that it covers what handlers send.

The first design read the option from the kind, and marked each inherited entry as closing. Three things were wrong with that:

- A deploy that dropped the option let bound sockets live on. Each entry now holds the generation that it is bound to, and every host obeys that.
- Rewriting 10,000 entries with attachments of 4 KiB needs a `Save` of 40 MB, which no frame holds. A host now writes no entry, and posts one close.
- An actor slept after 30 s of silence, so the next message closed every socket. It now stays awake while it has one, unless its host needs the memory.

**Tests.** `TestABoundSocketIsClosedAheadOfWhatAnotherHostSends`, with a mutant; `bound.test.ts`; and the conformance story `bound`, in which the next host's kind lacks the option.
`TestALostSendClosesASocketThatAnotherHostHasSentTo` shows exactly what is left for a socket that is not bound.

**What to do.** Send only from a handler. To send later, set an alarm. The host logs each late send with its stack.

**Attacked.** Both hosts were read for a bound socket under a move, a repeated connect and a change of language, and no fault was found. Generations only rise, and a repeated connect gets the position of its first run, which precedes the close.

**Built, and dropped.** Binding every socket, whatever its kind says, is one line in `newConnection`. The next host then closes the socket before it sends, so there is no gap.
But it closes the sockets of programs that never send late, too: `ExampleActor_Connect` failed with "the connection has been closed". That is worse than the bug.

**Still open.** A send from a timer can be lost while later messages arrive and the socket stays open. Use bound sockets. `TestNoSendOvertakesALostOne` shows it, and is expected to fail.
