# Reading the core as a newcomer
<!-- topic: Knowing that it is right -->

We followed one call and one create from the socket to the disk, and read the packages on that way and beside it.

**What made it hard.** The way itself was short, but nothing named it. A client's frames came in at `node/admit.go`, the node's HTTP backend lay in seven files, and the keys of an actor's state
were defined in six. Many comments gave a reason without saying what the code did, or used a word (seat, beat, rider) that only a `.proto` file explained.
The map of packages lacked seven of them, and a blank line broke its table.

**Keeping the page true.** The [architecture](../docs/architecture.md) now names each step's files and functions, which would soon rot. A test in `test/layers` fails if one has gone,
if a package is missing from the map, or if the map is wrong about its being pure. It cannot tell whether the sentences are still true.

**Showing that nothing changed.** A seed's digest covers every frame and commit, and its time. We compared those of 480 seeds, of every kind, before and after the moves and merges, and all were the same.
That says nothing of `node`, `httpapi` and `limit`, which the simulator does not run. The one [bug](bugs.md#found-by-reading-the-core-as-a-newcomer) that we found did change some.

**Little was dead.** `deadcode -test ./...` found no function. A search for fields that are written and never read found one, `BackedUp.offset`. `Welcome.protocol` is not read either, but a second version of the protocol will need it.

**Left as it is.**

- Small packages with two users or more: `kv`, `timer`, `namespace`, `balance` and `stream/inbox`. Only `seeds` went, into `transport`, which both of its users import. Its name suggested the simulator.
- `test/sim/node.go` and `test/sim/leader.go` wire a node a second time. Sharing that would put the real node's locks and threads behind an interface, on the path of every call.
- Some words have more than one meaning: a beat in `loop` and in `lead`, a party in `limit` and in `sockets`, a seal in `lead`, `node` and `transport`.
