# Guides that are tests
<!-- topic: What an actor can do, and how it is seen -->

A guide rots when its snippets are copies of tested code, or are only compiled. Most of what stops a newcomer is between the snippets: a command, a folder, a port.
So `TestGuides` reads each page as a reader does. It writes the files that the page shows, types its commands into a shell, and compares what they print.
A block that is neither a file nor commands fails the test.

Two commands are not run as written. `berth dev` is one cluster that all the pages share, and `go install` is run for one page only: from a copy of the checkout,
Go compiles all of Berth again each time, and the first version of the test ran past three minutes on a busy 32-core machine.

## What following the pages found

- **A host said "hosting" too soon.** Both SDKs logged it at the first node's welcome, before any shard had heard of their methods. A call made at once got
  `unknown_actor_name`, which is not retryable. It happened in the test's second run. They now wait for a lease from every shard.
  Other datacenters learn a new name with the next renewal, up to about half a second later, so the test repeats a move that is refused for that reason, and nothing else.
- **`new Client({ url: "localhost:7710" })`** was accepted, as a URL whose scheme is `localhost`, and retried until it timed out. It now throws at once.

## The README, from a fresh clone

On `130a9a9`, once: a new clone, empty `GOCACHE` and `GOMODCACHE`, no Node.js or C compiler on the `PATH`, and `taskset` to two cores of a busy 32-core machine. The clone and the caches were in memory, and modules came from close by.
Every command worked as written.

| Step | Seconds |
|---|---|
| `go run ./cmd/berth dev`, until it serves | 103: about 5 to download, 95 to compile and 3.6 to start |
| The first call; the one from Tokyo | 0.1; 0.2 |
| `fault cut`, `fault heal`, `status`, `actor list` | 0.6 to 1.1 each, with `go run` |
| The call across the cut, until its 503 | 3.7 |
| The move, typed at once after the heal | 1.6. `curl` shows one 503 and then tries again. |
| `dev run -- go run ./examples/hello`, until all five host | 6.2 |
| Ctrl-C | 1.5 |
| The same `dev` again | 5.3. The counter went on from 3, and the five hosts came back by themselves. |
| `bench workloads/peak.json --scale 0.01`, with a `--port` of our choosing | 291, of which 78 is setup. Nothing failed, but two cores are barely enough: the worst p99 was 279 ms over the floor. |

The caches took 840 MB, and `.berth` 241 MB, nearly all of it room for logs. What puzzled, and was changed:

- The hosts of `dev run -- go run ./examples/hello` were named `us-east-go`. They are now named for the first file or folder in the command.
- A bare `berth` was an error, which listed five of its commands. It shows the help.
- Setup in `berth bench` printed thirteen lines of `overloaded` in five seconds, though it only means that setup sends as fast as it can. It now says so, and less often.
- A Go host that reached no node said nothing, for ever. It warns after 10 s.

## Yjs

The `y-websocket` client repeats every awareness update that it hears, and drops a socket that is silent for 30 s. So the actor ignores what is not newer than it has,
and sends a client's own updates back to it. Awareness is saved, though it is fleeting, because sockets outlive the actor's memory.

The first version let a document grow without limit. But a new client gets it in one message of at most 1 MiB, so it could have been edited into a state in which
nobody could open it. The edit that would do so is now refused. Larger documents need the first sync in pieces, which was not built.

## `make test` on two cores

From a fresh clone of `37d57c0`, with empty caches, it installed its tools, and lint, the TypeScript tests and the unit tests with the short audit passed in 18 minutes. Then **19 tests of `e2e` failed,** over an hour.
In all but one the cluster never began to serve: built with the race detector, its 25 processes starve each other on two cores, and no datacenter hears another in time. The rest of the machine was busy.
Built without it, the same cluster starts there in seconds. So under 8 cores `e2e` now runs without the detector, with the same assertions and limits; `.ci/run` insists on it.
On `a8ac31c` every test of `e2e` then passed, shared out over sixteen pairs of cores, each confined to its pair. So did the simulator and the mutants, on two cores each. `make test` has not been run again from end to end on two.

## The guides, the examples and two runbooks, followed again

On `cbd8aa3`, a tester who had not written them typed the README's quick start, both tutorials and the pages of the Yjs and agent examples, from a new clone with warm caches.
Each page had a cluster of its own on the default ports. Every command printed what its page says. The README's `bench` and `make test` were not run.

Twice, three whiteboards in Chromium, Yjs editors and agents then worked through killed hosts, killed nodes, moves, a deploy, its rollback and the death of all the home's nodes at once.
All 5,311 marks and 3,144 words were saved once, as were all 875 answers that an agent finished, and an alarm's countdown skipped and repeated no step.

The runbooks for [certificates](../docs/operations/certificates.md) and [tokens](../docs/operations/tokens.md) were followed on nine nodes, under calls and sockets from both SDKs. No acknowledged call was lost or doubled. Three steps were wrong:

- **Replacing the authority shut out the clients under Node.js,** and only at their next connection, nearly a minute later here. They read the roots once, and the steps did not say to restart them.
- **The steps for a leaked key left out signing with the new one,** so the operator's own commands were refused, and `berth token` printed tokens that no node took.
- **"An SDK takes up to a minute to read a new token" was not true of the TypeScript client,** which takes up to an hour. Withdrawing the key sooner closes its sockets. It then asks for a token and reconnects.

With the corrected steps, only the revoked subject and the holder of a withdrawn token had a call fail.
