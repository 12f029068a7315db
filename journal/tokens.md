# Tokens and namespaces
<!-- topic: Exposing it, and operating it -->

Until now whoever reached a node could call, destroy or host anything. The aim was to let no one in where they do not belong, at no cost to a call,
and with nothing that a cut-off datacenter would have to ask anyone for. [docs/security.md](../docs/security.md) has the result.

## Where a token is checked

`go test ./internal/tenant/auth -run XXX -bench Check -count 3`, on a very busy 32-core machine, so only the ratios mean much:

| Check | Time | Allocations |
|---|---|---|
| The signature, each time | 133 to 325 µs | 84 |
| A hash of the token, and a look in a table | 1.4 to 1.6 µs | 0 |
| Once for the connection; then the key against its bounds, and that the namespace exists | 0.1 to 0.3 µs | 0 |

So connections get the third, and HTTP the second. The table has one slot for each hash and no lock. It belongs to one version of the file of keys, so a withdrawn key needs no purge.
A sweep, [now twice a second](bugs/sweep-takes-whole-second.md), ends what has outlived its token. That keeps the clock off a frame's path.

## Hosts had been trusted with everything

We read each frame that a host may send, asking what a hostile one could do with it. `Load`, `Save`, `Recall` and `Stopped` were sound already: the home checks whose actor it is. Five things were not.

- **`Witness`** could erase a shard, for every namespace: see [bugs.md](bugs.md). Believing it only during a rejoin would not do, since a datacenter of one node rejoins at every start, and that is just where hosts are needed as witnesses.
  Folding a check into the beat's spare bits would have spared the SDKs a change, but leaves about 20 bits, which a host could simply try. So a beat has a seal of 64 bits, from a secret in the shard's own record.
  An old disk has that secret too. An empty one does not, and needs no witness.
- **`Reply`** was taken from anyone who knew the request's number. Random numbers would not have closed it for a host that had seen one, so the gateway remembers which host it asked.
  A late result from an earlier host is now dropped, as if it had been lost.
- **A rider** was a reply that the leader sent for a host, so the same forgery worked with a node as its sender. The gateway then checked the actor's ID in it. Riders have [since been removed](bugs/unwitnessed-rollback.md).
- **A host's address** was its own choice, and a second connection with the same address replaces the first. Nodes now hash it with the namespace.
- **The catalog** of methods only grows, and goes with every `Renew`. It now has a bound for each namespace. Since the review it is sent only to a peer whose last `Renew` showed another checksum. Each kind's newest version still goes every time.

## Idempotency keys

A hook's calls get keys that are derived from `ID/$destroy` and the like. A browser that sent that as its own key would cause the same inner keys, and the hook's calls would later be answered from receipts and never run.
Refusing keys of that shape stops this one case, but not a guess at a backend's `order-7`, or at another user's key. Hashing a narrowed token's keys with its subject stops all three, and reserves no syntax.
Only narrowed tokens pay for it.

## Namespaces

A datacenter's loss is decided once in each shard. We did not copy that: two operators' changes to one namespace could then be decided differently in different shards. One record in shard 0 has one order of versions.
The price is that a node learns its namespaces from one shard. Until it has, it takes any namespace that a good token names, so that trouble in shard 0 stops no other shard's actors.

A decision normally spreads only in its maker's feed, and a datacenter that missed it finds out when it next looks the key up. Nobody looks a namespace up, so every datacenter passes one on:
`TestANamespaceOutlivesTheDatacenterThatMadeIt`.

The public keys could have gone in the directory too, and would then need no copying. They are a file because a leaked key must be withdrawn in a datacenter that is cut off, and with no token.

## Refreshing a WebSocket

A request to refresh it would have to reach the node that holds it, which a load balancer does not promise. And if that named the old token, it would also prolong a thief's socket. So the next token goes in the socket itself, as a message with a reserved start.
