# The consensus against its rivals
<!-- topic: The protocol -->

[consensus.md](consensus.md) chose a fast quorum of 3 with no dependency graph, on figures from different programs, and for Fast Paxos on its floor alone.
Here all three run in one event simulator, on the same clients: `go run ./experiments/quorums`.

**Berth's is not the fastest everywhere. A well-tuned Fast Paxos beats it whenever claims collide.** Berth's wins when they do not, which is nearly always.

## What was built

A durable write takes 1 ms, and up to 0.5 ms of jitter is added to each write and message. Nothing leaves before the writes behind it are done.
Computing is free, nothing is lost, and nobody dies within a trial. Each trial checks that every client is answered once and all with the same owner,
and that EPaxos's voters execute in one order. `go test ./experiments/quorums` repeats that with 300 ms of jitter.

- **Berth** is the real `internal/shard/consensus`.
- **Fast Paxos** sends votes and acceptances to everyone, and takes votes as promises, so its second round needs no prepare and no timer.
  Either the most central datacenter picks that round's value (coordinated), or all pick it from the votes of the three most central (uncoordinated).
- **EPaxos** commits on two matching replies, sends acceptances to everyone, and executes by strongly connected components.
  *Per client*, every request is a command, answered when it executes. *Per datacenter*, it has Berth's rule: whoever knows of a claim waits for it.

All but per-client EPaxos answer locally once they know the owner. In Berth that takes a freshness lease, which is not modelled, and the rivals would need one too.

## Results, in ms

Pairs are the median and the worst, over trials, of the slowest client. The storm is 5,000 clients in 200 ms, from any four datacenters or all that are up.
A race has one client in each datacenter that takes part, within 100 ms. The hot key gets 500 clients a second for 10 s.

| | Berth | Fast Paxos, uncoordinated | Fast Paxos, coordinated | EPaxos, per datacenter | EPaxos, per client |
|---|---|---|---|---|---|
| New key: us-east | **79** | 93 | 93 | **79** | **79** |
| us-west | **104** | 133 | 133 | **104** | **104** |
| eu-west | **79** | 133 | 133 | **79** | **79** |
| eu-central | **94** | 148 | 148 | **94** | **94** |
| ap-northeast | 154 | **153** | **153** | 154 | 154 |
| Messages for a new key | 12 | 20 | 20 | 12, or **8** if thrifty | 12, or **8** |
| Race of two | 154 / 266 | **135 / 200** | 147 / 211 | 154 / 308 | 158 / 308 |
| Race of five | 174 / 267 | **133 / 189** | 146 / 211 | 258 / 315 | 307 / 320 |
| Storm | 184 / 185 | **123 / 139** | 145 / 152 | 306 / 307 | 508 / 508 |
| Hot key, p99 / max | 56 / 196 | **6 / 123** | 21 / 152 | 160 / 307 | 10,146 / 10,299 |
| One down: new key | **105** / 155 | 153 / 154 | 153 / 154 | **105** / 155 | **105** / 155 |
| One down: storm | 210 / 275 | **133 / 148** | 162 / 208 | 306 / 307 | 508 / 508 |
| Two down: new key | **150 / 155** | 163 / 203 | 247 / 307 | **150 / 155** | **150 / 155** |
| Two down: storm | 307 / 308 | **153 / 154** | 229 / 230 | 307 / 308 | 508 / 509 |

Thrifty EPaxos, which asks only its two nearest, was no faster in any row, and slower in races (306 at the median for five).
With `-disk 5 -jitter 5 -seed 2 -repeats 2` the winners stay the same. Berth's lead on a new key narrows by up to 7 ms, because it must save
its decision before it answers, and Fast Paxos need not.

## Reading them

- **Fast Paxos wins collisions:** by 60 ms in the storm, and by half with two down. When all propose at once it takes two one-way trips, votes and then acceptances.
  Berth takes four, because its votes go back to the proposer, who alone may act on them. That same rule is what makes a quorum of 3 safe.
- **A wrong guess:** consensus.md holds against Fast Paxos that it has no fast path with two down. That is true, but tuned this way it costs only 13 ms at the median, and 48 at worst.
- **Those figures flatter it.** Both of its recoveries assume that everyone already knows who is up. The uncoordinated one needs three particular datacenters;
  when one of them dies, collisions wait for a timeout and a prepare, which are not modelled. Berth's figures need no such knowledge.
- **EPaxos ties on new keys and never wins a collision.** Even with one claim from each datacenter, the winner cannot be named until its rivals have committed too, the farthest among them.
  With a command for each client, the median wait on the hot key is 5.2 s and the longest is the whole run: every command reaches a later one, so hardly any executes until the load stops.
  That is the plain algorithm. Later work on EPaxos shortens such chains, and was not built here.

## The choice

Berth keeps its consensus. A new key is the common case, 500 a second at Tidewell's peak, and it counts toward the number. There Fast Paxos is
18 to 58 ms over the floor in four datacenters of five, and over the whole allowance of 25 ms in three. A collision is rare, and Berth's storm, at 185 ms, is inside its aim of 200.
It is not with a datacenter down. Where collisions were common, Fast Paxos would be the better choice.
