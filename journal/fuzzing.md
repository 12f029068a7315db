# Fuzzing
<!-- topic: Knowing that it is right -->

Generated protobuf code parses anything safely. The risk is what Berth then does with a message that is well formed and hostile,
and worst of all a record that a tenant can have stored, which then stops each leader in turn.

Random bytes hardly ever name a live actor in the present term. So `internal/wire/wiretest` starts from the message that an honest peer would send, and
the fuzzer's input says which fields to change: to an edge number, a word that means something, a string of megabytes, a list of thousands.
`test/hostile` plays up to 24 such moves against three real gateways and leaders while a neighbour has a call under way. Then it elects new leaders from the disks and runs 13 s more.
Every request must get one reply, the neighbour's calls and state must be intact and unseen, no batch may be too big for the store, and no half second may take over 131,072 events or 128 MB.
`FuzzInterleavings` plays up to 260 moves from a seed, with several hosts, quotas and the longest keys, and makes each while the frames of the last may still be on their way.

    make fuzz                      # 600,000 inputs for each target; 30,000 for those that run a cluster
    go test ./test/hostile -run '^$' -fuzz FuzzTenant -fuzztime 3m

## What was run

On six cores of a busy 32-core machine, in half an hour, in runs of 15 to 170 s with fixes between. The counts are Go's own, and include its replay of the corpus at the start of each run.

| Package | Target | Inputs | Besides not crashing |
|---|---|--:|---|
| `hostile` | `FuzzTenant` | 369,946 | See above. |
| | `FuzzOperator` | 58,997 | Restores, backups, listings and roster changes, at a home that has lost its disks. |
| `node` | `FuzzGuest` | 24,171 | Frames of 23 kinds to a real node, over TLS. It answers or hangs up. |
| `httpapi` | `FuzzHandler` | 415,129 | A narrow token reaches only its keys, a stranger nothing. Errors are problems. |
| `host` | `FuzzHost` | 477,405 | No reply that nobody asked for. Nothing is held after Close. |
| `attempt` | `FuzzReplies` | 323,781 | A client ends in time, keeps its pin, and shows no internal code. |
| `transport`, `wire` | `FuzzDecoder` | 499,099 | The buffer grows only with what arrives. Cuts change nothing. |
| | `FuzzFrame`, `FuzzKey` | 621,490; 581,205 | Round trips. A frame shares no memory with its buffer. |
| `auth` | `FuzzToken` | 606,252 | No changed token passes. |
| | `FuzzClaims` | 502,143 | Whatever a customer's key signs stays in its namespace. |
| | `FuzzKeys` | 768,577 | A round trip. |
| `pki` | `FuzzFiles`, `FuzzSeal` | 226,965; 521,537 | A node stays itself. No changed message is believed. |
| `cluster` | `FuzzConfig`, `FuzzRoster` | 567,007; 126,312 | What is taken can be run. A merge forgets nothing. |
| `provision` | `FuzzPlan` | 325,831 | Nodes take the files that a plan gives. |
| `store/raftlog` | `FuzzDamage` | 74,879 | It is found corrupt, or entries are as written and only a tail is lost. |
| | `FuzzRecords` | 257,614 | Records behind a good checksum. |
| `store/disk` | `FuzzLabel` | 327,847 | It opens only for its owner. |
| `store`, `kv` | `FuzzRaftMessage`, `FuzzBatch` | 244,012; 2,041,665 | Round trips. |
| `backup` | `FuzzFile`, `FuzzBundle` | 1,074,679; 868,407 | No damaged file passes for whole. Each actor gets one verdict. |
| `bench/workload` | `FuzzParse` | 1,031,386 | What is taken can be scheduled. |
| | In all | 12,936,336 | |

The TypeScript SDK had 300,000 damaged streams of frames and 30,000 damaged states, at random with no guidance.
The two targets that matter most are the slowest, at a few hundred inputs a second. Partway through, their corpus covered 80% of the statements of `gateway`, `sockets`, `shard`, `home` and `outbox`.

Of some 7,000 inputs that Go kept, `testdata/fuzz` has 185: those that failed, and from a sample of the rest, those that added most statements.

## What was found

By the fuzzer:

1. **A host could crash its shard's leader, and then the next.** A Save's parties are written twice, so one of 7.5 MB made a batch of 15.7 MB, and the store panics past 14 MiB. It took 58,000 inputs. Parties are now at most 4,096 of 20 bytes.
2. **One garbled alarm crashed every Go host that was given its actor**, as would a slot, a connection or an outbox. Now that actor's calls fail with `actor_error`, and it can be destroyed.
   Skipping the entry would have been simpler, but a skipped receipt runs a call twice. The TypeScript host parsed the same entries with no guard, and now does as Go's does.
3. The Go client panicked at a `confirm_actor` that said "maybe" and named no actor, and took an error with a generation for an inquest's receipt. No honest node sends either.
4. A WebSocket handshake that lacked a header was refused in plain text, and only after the actor had been told of the connection. (A seed showed this, before any fuzzing.)
5. A plan's file could go on after its closing brace, and the rest was ignored.

By reading the code in order to write the targets. Each was then shown by a test or a measurement, before its fix. `TestAttacks` has those of a host:

6. **Eighty hosts with 1,900 actor names each made `Renew` too long to send**, which would end the freshness leases of every namespace. The catalog had a bound, and the list of versions beside it had none. It now keeps to the catalog.
7. **262,144 parties in one Save had every later leader send as many frames every 2 s.** Besides the bound, an actor now has 16 swept at a time.
8. A million riders of no length each got a reply, and each reply repeated the host's name, which could be 200 KB. Now 32,768, and 256 bytes.
9. A host could store keys of 4 MB, and methods of 200 KB as keys.
10. **A host's frame of 16 MB of empty entries parsed into 832 MB**, in 1.9 s. A guest's frame of 2 MB or more now has its fields counted first.
11. A restore of half a million one-byte entries made a batch of 17.3 MB. That needs an admin's token.
12. `rebuild_after_s: 1e10` overflowed to a negative time. A node's file could have negative sizes, or go on after its end.

Fixed from reading alone: a session's actor names were compared each with every other, by every new leader; names of departed hosts stayed in memory; a client made room for as many shards as a `Welcome` said.

False alarms: a token with a line break in its signature passes, since base64 skips those, and the target now allows it. Two hangs were `wiretest`'s own, from repeating one element by pointer.

## What is left

- Nodes trust each other. Nothing fuzzes what one leader says to another, or what Raft does with a peer's message, or a leader opening records that no leader wrote: `lead.Decode` panics at those by design.
- Pebble's files have Pebble's checksums, and are not fuzzed here.
- Each frame of a host is bounded, but not their rate. A frame within the bounds may still parse into about 100 MB, and a host that says "gone" and comes back has its methods written again. What waits at a leader has [since been bounded](limits.md#what-hosts-have-waiting).
- `test/hostile` imitates the node's check of a guest's namespace. Only `FuzzGuest` runs the real one, and it checks no more than that the node lives.
