# Boards, hosts and alarms against their targets
<!-- topic: Speed -->

These are the targets for [fan-out](fan-out.md), [spreading](spreading-busy-actors.md), [following callers](following-callers.md) and [alarms](pacing-alarms.md), on the last builds before 0.4.0. Each program is in `experiments/`.

| | Target | Measured | |
|---|---|---|---|
| 50,000 sockets and 20 posts a second on six cores: a delivery's p99 | 400 ms, no election | 258, 253 and 266 ms, and none | Met |
| Other shards' calls meanwhile, p99 | 25 ms | 19, 18 and 19 | Met |
| 100,000 sockets under TLS on 32 cores, 55 posts a second | 5 million deliveries a second | 5.35 million, with a p99 of 463 ms | Met in one run of three |
| An idle socket | 6 KB | 5.0 | Met |
| The same [under TLS](idle-sockets.md#under-tls) | 6 KB | 11.8 | Missed |
| [Four hosts join two](hosts-that-come-to-rest.md#on-real-processes) that are overloaded | Within a quarter of even in 60 s | 0.85 to 1.18 of the mean from 20 s on, in two runs | Met |
| 100,000 actors whose users change continent | 99% follow, none that is split moves, no call fails | 99.4, 98.5 and 96.2% when the runs ended at 142 s, still rising by over 1% a second. None, and none. | 99% in one run of three |
| [A million alarms](pacing-alarms.md#a-million) on one shard | 8,000 a second | 6,078, on three shared cores | Missed |
| An unrelated alarm amid them | 1 s late | 13 ms | Met |
| A board that posts twelve times what its sockets can read | No election | [Two in each of two runs](bugs/sockets-fill-kernel-memory.md), with the listeners on the nodes' machine | Missed |

The first two rows and the following are of `25b72019d`, on a machine of 32 cores that lost about 1% of its time to its host. The run of 100,000 sockets that ended lost 7%. The other two lost over 20%, and were stopped after 65 s, before they had posted.

## Seen on real processes

- `berth actor top` named the busiest of 300 Python actors with their hosts. The console's view passed its test in Chromium.
- An answer over HTTP had `Server-Timing`, and `berth_host_concurrency` was 3.9 for 250 calls a second of about 16 ms.
- Once the only host of version 2 had gone, `berth status` named the kind, the datacenter and the version, and exited with an error.
- After a node's restart 15,000 sockets lay 6,960, 1,123 and 6,917. Two minutes later they lay 5,853, 3,398 and 5,746, and none had skipped a post.
