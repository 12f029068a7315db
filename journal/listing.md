# Listing actors
<!-- topic: What an actor can do, and how it is seen -->

## The problem

Keys hash to shards, so the next hundred keys in order lie on every shard. A destroyed key keeps its tombstone for good, so any number
of those may lie between two actors. And a shard's leader runs on the thread that carries its calls. Times are from a busy 32-core machine.

## No index

Every datacenter already has every binding, in key order within each shard. An index in one global order would add a write to each
create and destroy, across shards, for something that most actors never need. It was not built. A page asks every local leader for its next few bindings,
and merges them as far as the leader that got least far. The cursor is just the next key, so it holds nothing on any node and never expires.

So a listing is as fresh as a routine lookup, and works in a datacenter that is cut off. If one shard does not answer, the page fails: a list with a silent hole is worse than none.

## How much to ask of each shard

Records read for each actor listed, and rounds of questions for each page, over 50,000 keys (`go test ./internal/node/admin -run LittleMore -v`, with `share` changed):

| Each shard is asked for | 12 shards, pages of 100 | 12, of 1,000 | 48, of 100 | 48, of 1,000 |
|---|---|---|---|---|
| the whole page | 11.9 in 1 | 10.7 in 1 | 45.7 in 1 | 25.4 in 1 |
| an even share, and one more | 1.9 in 4.7 | 1.3 in 6.2 | 4.5 in 6.4 | 2.1 in 7.8 |
| **one and a half shares, and eight more** | 2.4 in 1.00 | 1.6 in 1.00 | 5.3 in 1.00 | 1.8 in 1.00 |

## Tombstones

A leader reads at most 1,024 records for one question, and says where it stopped. A node asks at most eight times for one page, and then
returns what it has with a cursor, even if that is nothing. So only the lack of a cursor ends a list. The Go client and the command line hide that.

## A wrong guess: that bounding the records bounds the work

On a running cluster with 15,000 actors, a page of 100 cost the three nodes 14 ms of CPU, and one of 1,000 only twice that. The cause is in the store.
Its write buffer is not kept in order ([state-engine.md](state-engine.md)), so a scan first sorts all that is buffered in its range, and a listing's range is all of a name's keys.
Reading 20 bindings of one shard took:

| Bindings | In the buffer | Once flushed |
|---|---|---|
| 1,000 | 0.2 ms | 0.008 ms |
| 30,000 | 10.7 ms | 0.011 ms |

After a burst of creates, each page would have stopped a node's calls for that long, once for each shard that it leads. Keeping the buffer sorted would
tax every write. But the store can be read from any goroutine, so the leader now only waits until what it has learned is durable, and hands the scan
to one other goroutine (`node/aside.go`). The sorting remains, but takes at most one core of each node, and never the thread of the calls.
