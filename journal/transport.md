# Connections: batching, pings and the age of a frame
<!-- topic: The protocol -->

All figures are from a busy 32-core virtual machine, with the benchmark held to four cores, TLS on, and every end in one
process. Variants ran alternately, three times each; the tables give the range.

    GOGC=1000 go test ./internal/net/transport -run '^$' -bench Relay -cpu 4
    go test ./internal/net/transport -run '^$' -bench Idle -benchtime 4x -cpu 4

`GOGC` is raised because the benchmark's heap is tiny, so the collector runs all the time. One run at the default gave
15 µs where the table has 9.5 to 10.5.

## Writing

Senders append encoded frames to one buffer while a writer goroutine drains the other. There is no batching timer: a
batch is whatever arrived during the last write. Two things were tried on top, each removed by changing one line of `write.go`.

CPU per call in µs, over client, relay and worker together:

| Callers, body | As it is | The writer does not yield first | No buffer beneath TLS |
|---|---|---|---|
| 1, 100 B | 145 to 193 | 137 to 190 | |
| 16, 100 B | 14 to 18 | 35 to 40 | |
| 256, 100 B | 9.5 to 10.5 | 10.9 to 12.2 | |
| 16, 64 KB | 588 to 653 | | 783 to 837 |

- **Yielding once** before taking the batch lets other ready goroutines add to it. It more than halves the cost at
  moderate load, and the lone caller shows no difference above the noise.
- **A buffer beneath TLS.** `crypto/tls` makes a system call for each 16 KB record. Gathering up to 256 KB of records
  saves about a quarter on large bodies. The buffers come from a shared pool, so an idle connection holds none.

The first row is the one to remember: a call that shares nothing costs over ten times one that does. Cheap calls need
busy connections, and spreading the same load over more of them will cost more. That has not been attacked yet.

## Idle connections

Each side pings four times a second. At first every connection kept its own time, which looked harmless. It cost
2 ms of CPU per connection per second, or about half a core for the couple of hundred connections of `berth dev`.
Most of that was waking the process, not the ping:

| Pings are sent | CPU per idle connection, µs/s |
|---|---|
| every 250 ms from when each connection began | 1,936 to 2,192 |
| at one of five instants in each 250 ms | 579 to 624 |
| all at the same instant | 458 to 471 |

The five instants won: they give nearly all of the saving, and a node with a thousand connections does not ping them
in one burst ahead of its calls. The benchmark has 100 connections in one process; a process with fewer shares less.

An echo waits for the next ping and shares its write. That makes the bound below looser by 250 ms, and no less safe.

## How old is this frame?

A frame must never be delivered more than `wire.MaxFrameAge` after it was sent, and clocks are not synchronised. A read
timeout cannot give that: a process that thaws finds old bytes in its socket, and reads them at once. So each side
stamps its pings with its own clock, and the peer echoes them in the same stream. Whatever follows an echo was sent
after that ping. After every read, and before decoding any of it, the reader compares the clock with the newest echo,
and closes if that is too old. Hello and Welcome serve as the first pings, so this adds no round trip.

The price is that a link which stalls in either direction for a little over 3 s loses its connection.
