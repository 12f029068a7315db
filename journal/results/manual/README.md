# Results

All that [past-performance.md](../../past-performance.md) cites. Each names its commit, within or in its file's name. Waits are over the floor, but for etcd's, which are whole. `cpu_us` is that of nodes and hosts.
Other results are [one folder up](..).

| File | Made by | On |
|---|---|---|
| `baseline.jsonl` | `docs/measure.sh quarter`, with each build in turn | one machine |
| `fixes.jsonl` | `docs/measure.sh peak`, with each build in turn; `space_amplification` is from its last line | one machine |
| `creates.jsonl` | `bin/rivals creates`, in turn with five etcd members | one machine |
| `calls.jsonl` | `bin/rivals calls --systems chain,protoactor,berth,chain,protoactor,berth,chain,protoactor,berth --warm-up 1s --measure 5s` | one machine |
| `features.jsonl` | `bin/rivals calls --systems berth --warm-up 1s --measure 5s`, with each build in turn | one machine |
| `hot.jsonl` | `bin/rivals hot` | one machine |
| `board.jsonl` | `bin/berth bench board` | one machine |
| `runs.jsonl` | `docs/measure.sh NAME`, in the order in which they ran. Those with `"cores": 30` shared their machine with tests on its other two. | one machine |
| `machines-*.json` | `berth bench`, as in [the journal](../../full-size.md) | separate machines |
| `machines-heavy-writes.jsonl` | `berth bench machine`, as in [the journal](../../heavy-writes-on-machines.md); a summary of each report | separate machines |
| The other `.json` files | the command within | one machine |

[experiments/](../../../experiments/README.md) says how to build `rivals`.
