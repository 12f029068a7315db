# The standby, failover and growth on separate machines
<!-- topic: Speed -->

One 32-core machine carries [0.35 of the peak](when-cores-are-short.md), and a process that is killed there keeps its unsynced writes. So it leaves these questions, which were written down before any machine was started.

1. At Tidewell's full size, with copying on, is the p99 overhead under 25 ms? It was [47 ms and more](full-size.md) before there was a standby.
2. Is the recovery time of `region-loss.json` under 10 s at that size? One machine showed 5.2 s at a quarter of the load and a fortieth of the actors.
3. At the 1.5 million operations a second of `nine.json`, does the CPU for an operation stay within 25% of Tidewell's? What breaks first?
4. Does a real loss of power lose anything, with the faster write path and the standby copies?

The first two need the 35 machines of eight cores that [carried the peak before](full-size.md#what-ran): fewer were limited by their network. The third needs about four times as many, for a few minutes. The fourth needs only small ones.
