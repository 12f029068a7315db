# WebSockets and broadcast
<!-- topic: What an actor can do, and how it is seen -->

A socket must stay open while its actor sleeps, restarts, moves or loses its host, and must never skip a message in silence.
The promise is [P8](../docs/reference/sockets.md#p8-a-socket-skips-nothing), and the design is in [the package comment](../internal/gateway/sockets/doc.go).
Only that design was built. The alternatives below were rejected by argument, and have no numbers.

## Choices

**Inbound messages are calls,** so routing, retries and the generation check come as they are. They leave no receipts: the connection's entry holds the number of its last message,
which gives order as well as exactly-once, and never expires. The price is that every message is a write. Up to 256 are under way at once, and after a failure
the gateway goes back to the oldest. Batches would save frames, but make a second kind of call with partial failures, in every host.

**Sending is a write.** Had hosts sent straight to gateways, a host that died between its Save and its sending would leave nobody knowing what was lost, and every socket would have to close.

**The host numbers posts, and the home keeps them.** With the home numbering, a connect's reply could not say where the socket starts, and it would take more round trips.
With the host keeping them, each wake would load them, and each SDK would trim them.

**One ping for each channel, not each actor.** The frames between a gateway and a leader are numbered both ways, so a lost follow, unfollow or last push shows within a ping.
The one cure for every doubt is a new channel.

**Connections are named by party, not by node.** A gateway that gives up on an actor and later comes back has a new party, so the home can close the old one's connections
without asking anyone. A wrong guess costs a reconnect.

**A second route ends with the key,** since `y-websocket` appends its room. It connected, unmodified, with the base `/v1/namespaces/default/connect/NAME`.

## What the simulator found

The first 300 seeds broke no safety rule, and four closed a socket in a healthy cluster.

- Two gave up on a home that was there. In the one that was traced, a channel restarted at any gap. The simulated network reorders frames that leave together, so the restart's own burst was reordered too,
  until the party gave up. Frames are now put back in order, and a gap counts after 100 ms. Restarts fell from 9,429 to 5,595.
- In the other two, a follower got 64 KiB in each round trip and the outbox was trimmed faster. A page is now 4 MiB.

After that 800 seeds passed. Two mutants got past the simulator: posts left behind by a move, and a new leader that forgets who has connections. Both now have a test in `internal/shard`.

## The benchmark

```sh
go run ./cmd/berth bench board   # 5,000 listeners in four datacenters, 20 edits/s
```

Twice, for 15 s on a busy 32-core machine, all 1,500,000 deliveries were right. An edit cost at most one push to each of the nine gateways abroad (8.76 and 4.20, since late edits share one).
On a quiet 32-core machine, for 30 s, p50 was 5.7 ms over the floor and p99 10.3 ([board.json](results/board.json)). Busy ones say little: with load averages of 114 and 172, p99 was 391 and 2,260 ms over the floor, and in the second case it was 304 ms with only 12 listeners.
The nodes spent about 25 µs of CPU on each delivery, connects included.

## What a review found

Each has a test that failed first.

- **A connection could be listed for ever.** A gateway gave up on a close after 20 s, and left it to the sweep. But a party is swept only when nobody follows for it,
  so one other socket at that node kept the ghost. A close is now repeated for as long as its party has an open socket.
- **A follower could go deaf.** A sweep's Save leaves no party, so the home forgot the outbox while the close was committing. A party that came back just then
  followed a new one, missed that post, and so ignored all later ones, with its pings still answered.
- **A connect's idempotency key was its connection's ID,** and the next ID is easy to guess from one that an actor has shown. A caller's receipt under that key
  would have answered the connect in place of the hook. The key is now random.
- **A host could make every leader panic** by saving an entry whose key starts with `o`. Such a Save is ignored.
- **A close hook that hung was tried for ever,** if its kind allowed a handler more time than a call has: its overrun then counted as the caller's timeout. It now has 5 s at most.
- **The checker took Berth's word that a message was handled.** A host that dropped every message passed 20 seeds, and so did a close that overtook the last messages.
  Opening, handling and both kinds of close are now held against the actor's saved deeds, and both are mutants.

**One is not mended: nothing holds pushes back.** They share a connection with votes and calls, so an actor that posts faster than a link can carry would fill its queue of 48 MiB.
That was read in the code, and not seen on a real link. We tried having a follower ask again after each 4 MiB, which needs no new frame. It passed 300 seeds, and one of the next 500 closed
a socket in a healthy cluster: a burst had the outbox trimmed twice within the round trip. It was taken out. What is left to try is to keep posts for a follower that is waiting,
which makes moves larger, or to push on the bulk connection, where posts would wait behind moves.
