# Three classes of frames on a link
<!-- topic: Speed -->

## The problem

Statuses, leases, votes, calls and replies shared one ordered connection, so a full link was taken for a dead one, and the remedy added traffic.

- Sixteen callers abroad each read a reply of 1 MB over 50 Mbit/s, which should take 2.6 s. Statuses waited behind the replies, the link was given up after 700 ms, and every call on it was repeated by another way.
  From 9 to 13 of the 16 timed out, the link carried over 90 MB, and nodes lost links 26 to 60 times, in each of three runs.
- A move of 48 MiB over 20 Mbit/s kept 12 MiB queued on the connection that the standby's copy needs. Meanwhile 41% of small replicated writes took over 1 s or failed.
- One large entry of Raft's log kept its leader's heartbeats waiting, and a Renew or a Grant could wait a second in a leader's inbox.

## The options

| Option | Verdict |
|---|---|
| A connection for each class | It would take five for each pair of nodes, each with its handshake and its pings. A status would then show that its own connection works, and not that of the calls. |
| Count any byte that arrives as a status | It needs no new frame, and ends the false alarms. But leases and small calls still wait for seconds. |
| Priorities in the sender's queue alone | The kernel takes megabytes, and those cannot be passed. |
| A window of our own, with acknowledgements | It would also bound the queue in a router. But it is a second congestion control, which a jittery path would shrink. |
| **Priorities, fragments, and a limit on what the kernel holds unsent** | Built. The others were rejected by reasoning, and not timed. |

## What was built

Each frame has a class (`wire/class.go`), and each connection between nodes has a queue for each (`net/transport/classes.go`). Both ends must say so in their greeting, so a link to an earlier release stays as it was.

| Class | Has | Waits for |
|---|---|---|
| Control | Statuses, Renews and Grants; Raft's heartbeats and votes while appends are on their way | Calls, for 20 ms at most |
| Calls | Everything else, including the standby's copy and pings | Each other |
| Background | Calls and replies of 64 KiB or more, and the pages of moves, surveys, listings, backups and restores | The others, but it gets a quarter of a busy link |

The driver encrypts only an *allowance* at a time, which is what the link has lately carried in 12 to 50 ms, and `TCP_NOTSENT_LOWAT` holds the kernel to the same. A frame that does not fit goes in fragments.
A fixed limit was not tried: one that suits 20 Mbit/s would cap a fast link at that many bytes for each retry of a full socket.

Letting one frame pass another broke four things that had rested on order.

- **The bound on a frame's age.** An echo proved that whatever followed it was fresh, and pings now pass background frames. So a fragment says how long its frame has waited, and the receiver drops one that may be 4 s old.
  A reply may be 10 s old, since it can only end a request that still waits.
- **Repeats.** A gateway repeats a call abroad after 2.5 s, and then ignores a late reply to a read. With a longer queue no read would ever end. So whoever holds a large call or reply tells its gateway, with `Delayed`, until that has left.
- **Freshness leases.** A Grant that passed the feed extended none. It is now kept until the feed has come. It also keeps its place for 20 ms, so that on a quiet link nothing is pulled in vain.
- **Raft's flow reports,** which count the appends before them. A packet of heartbeats has none, and is followed by one.

A move's window was 48 pages whatever the link, which at 20 Mbit/s is 5 s, and so more than a frame may live. After its first half second it is now 8 pages more than were answered in the last, up to 48.
Starting at 8 lost: a move that lost 40 pages in a row never ended, since a silence sends only one again. So on a link that narrow, part of the first burst is still dropped unsent, and repeated.
In a leader's inbox, Renews, Grants and hosts' heartbeats pass the calls after the same 20 ms, in the first half of each turn (`node/agenda.go`). A host's last heartbeat does not, since it ends the session that its Saves need.

## The result

One run of each, at the same time, on four cores of a shared machine. The parts were not timed apart. The move was run again with its window as it now is, while most of the machine's time was stolen: it took 28 s for 21, and writes took 148 and 362 ms, against 81 and 178.

| | Before | After |
|---|---|---|
| 16 replies of 1 MB together | 9 to 13 fail; over 90 MB | None fails; 2.7 s, 16 MB, no link lost |
| Small calls on that link, p99 | Repeated, and many over 1 s | 178 ms, against 60 with no large reply |
| Replicated writes during the move, p50 and p99 | 41% over 1 s | 102 and 172 ms, against 45 and 51 with no move |
| An entry that takes a link 3 s, in the store's simulator | An election | None |

## Hosts' and clients' connections

A lease lasts 1.2 s, so a second of large calls or replies on a host's connection stopped all of its actors. Now a `Lease` or a `Heartbeat` goes at the end of the frame that is leaving, and the kernel holds at most 512 KB unsent.
The simulator already delivered hosts' frames in any order. The TypeScript host does the same for its heartbeats, but cannot limit its kernel's buffer.

Fragments would spare the wait for that one frame. But hosts of earlier releases take none, and a node would have to charge a tenant for frames that are half assembled.
Without them a frame cannot say its age, so a ping may pass only a reply, which is harmless however late.

That is enough for clients. Large replies that kept a client's link 4 s behind held back its echoes, so it hung up and repeated every call. Now a backlog of them takes turns with the rest, one reply at a time, with any SDK.
An echo counts the wait of the replies that it has passed into its round trip, since a client limits its large calls by that.
All this was tested for order, and not timed on a narrow link.

## What is left

- A queue in a router, or in the receiver's socket, is beyond the classes' reach.
- A small call still waits behind large ones on its way from a client, and each way on a host's connection.
- Calls that are over 3 s behind on a link are dropped, though [the link stays](bugs/a-backlog-closed-its-link.md).
- The log has no classes. A Renew leaves only after its shard's commit, so commits that take 3 s still cause [a failover](bugs/flood-of-creates-caused-a-failover.md).
- The simulator of the whole system does not send `Delayed`.
