# Deleting a namespace

<!-- topic: The protocol -->

A key's record may never just vanish: the shard would take the key for new, and vote again on versions that are decided. And any frame may still name one of the namespace's keys.

| Option | Verdict |
|---|---|
| Destroy each actor | Needs nothing new, but costs a consensus for each, and leaves every key on every disk as a tombstone. Keys are often the personal data. |
| Drop every claim, decision, page and copy under the prefix as it arrives, and close such versions | This was the design. Its review found a false report of lost data, two panics and a stuck barrier, each needing one more special case, and every new kind of frame would need another. |
| **Give all the keys one last version, and take a missing record to mean it** | Chosen. |

That version is a tombstone with the number 2^62. A shard saves the namespace's name, and then learns the tombstone for each key in turn, but deletes the record where it would have written it.
Everything else follows from rules that were there. The home evicts the actor and erases its state, a holder erases its copy, the version in flight closes and its mark goes. A late frame is about a version that is decided.
A shard that is behind and asks about a key is told that tombstone, and so begins too. None of the review's four faults needed code of its own.

The design also kept the namespace's record among each shard's bindings, so that old disks would get it from a survey. That is not needed: every node learns the records before it lets anyone in, and its leaders read them from it.

## The bytes

The design stopped at "unreadable through Berth". On a quiet node the state would then stay in the files for ever, in four places:

- **The feed and the change log** name keys until every datacenter has read them. A shard is done only once both are trimmed past its last erasure.
- **The Raft log** reuses its segments, so even the newest has an older one's end. A scrub begins a new file, flushes every shard, and deletes all earlier segments.
- **Tables** keep what was deleted until a compaction reaches it. A scrub compacts all of them.
- **Blob files** may be a quarter garbage. A scrub allows none, and waits until each file that had any after the compaction has been rewritten. At first it waited for a moment with no garbage at all, which never comes under steady overwrites (`TestAScrubEndsAmidOverwrites`). Only `DebugCurrentVersion` tells of single files, so check that at each upgrade of Pebble.

Most of that is what a node already did when its disk was nearly full. Encrypting each namespace under a key of its own would erase backups and lost disks too, but it would cost every Save, and the keys would need erasing in just this way.

## Measured

These are single runs of `experiments/growth.sh`, on three cores of a busy machine.

| `keys`, in two datacenters of one node | 1,000,000 actors | 10,000,000 |
|---|---|---|
| Adding the second datacenter | 25 s | 291 s. It served after 38 s, and the rest was the change of voters. |
| Deleting the namespace | 42 s | 611 s |

In `neighbours`, three nodes took 3,000 calls a second to states of 16 to 64 KiB while another namespace, which was empty, was deleted. That took 23 s, and no call failed.
Their p99 was 18 ms meanwhile, 21 ms in the warm-up, and 266 ms in between. So the machine's noise hides whatever the scrub costs. A large store has not been scrubbed.
