# Fresh seeds with every feature mixed
<!-- topic: Knowing that it is right -->

Each feature's tests mix it with the older ones. `TestEveryFeatureMixed` also mixes the newer ones with each other. Of its seeds, five in six have copies, half have failover, three in five add datacenters and change the voters, two in five may retire one, and a third have lazy keys.
Any of them may lose a datacenter. None has SQL.

```sh
go test ./test/sim -run TestEveryFeatureMixed -first 2000000 -seeds 200 -failures 200
```

They ran in such batches, each number once, on whichever build was the latest. An earlier sweep led to [three](bugs/restarts-passed-for-a-loss.md) [other](bugs/a-name-taken-back-hid-a-copy.md) [fixes](bugs/reader-got-an-empty-result.md), but its counts were not kept.

| Build | Seeds | Failed |
|---|---|---|
| `812aeadd` | 22,400 | 25 |
| `75342da2` | 6,600 | 4 |
| `1e504945` | 3,400 | 1 |
| `24ae7d65` | 9,600 | 9 |
| `9e02f885` | 11,200 | 5 |
| All | 53,200 | 44 |

## Fixed in Berth

- [An actor with half of a state started empty](bugs/half-a-state-passed-for-none.md), in one seed, and its number was sent, in three.
- [A datacenter was retired with a copy](bugs/retired-with-the-only-second-copy.md) that it had taken after its last search.
- [A late reply crashed a gateway](bugs/late-reply-crashed-a-gateway.md).
- [A former home took a restore](bugs/former-home-took-a-restore.md).

## Checks that were wrong

Each change had a second reader.

| Seeds | The check |
|---|---|
| 2621113266807413532, 5494972263627150901 | Took a Save that changed an actor's size for a wake under a hold. The actor had woken before the hold. |
| 5494954495347435600, 5476940096837960180 | Wanted a second copy for a replicated kind's read, 10 s after the standby was destroyed. An awake actor answers reads in a cut, which it cannot tell from that. The reference now says so. |
| 865308200293474035 | Took a backup with only a staged write for one with state. |

That reader also found that earlier changes to the surge had hidden a bug. Its wait for journals is gone again, and the credit for pages and journals is capped at the number of answers.

## Still failing

Three are known issues, each with a test: [large writes outlast a surge](bugs/large-writes-outlast-a-surge.md), which fits all 12 of the 16 failed surges whose settings were read, [a release misses a moved actor](bugs/afresh-misses-a-moved-failover.md), and [an interrupted recovery erases older state](bugs/interrupted-recovery-erases-older-state.md).

These led to four more. Each has a test that needs no seed.

| Seed | What fails | Known issue |
|---|---|---|
| 878219695619000074 | A replicated write is in only one datacenter. | [An interrupted restore leaves one copy](bugs/interrupted-restore-leaves-one-copy.md). |
| 5496151897869853133 | A failover does not take the newest copy, whose write was never answered. | [A holder that is named after a failover confirms a write](bugs/late-name-confirms-a-write.md), though not in this seed. |
| 5477011707827699311 | Just after a cut, replicated calls are refused as `overloaded`. | [A slow copy looks like overload](bugs/slow-copy-looks-like-overload.md). |
| 3197839649953222470 | An evacuated datacenter keeps a copy. | [Half of a state pins its copy](bugs/half-a-state-pins-its-copy.md). |

The first two were also run on past the check that fails, and passed every other.

In the rest, [the simulator asked for more than Berth promises](settling-the-last-seeds.md).
