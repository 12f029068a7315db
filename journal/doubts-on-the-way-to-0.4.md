# Doubts on the way to 0.4.0
<!-- topic: Knowing that it is right -->

The links, the placing of leaders and of actors, the standby's sender, a leader's reads, recovery from a declared loss, fan-out and the pacing of background work were all redesigned after 0.3.0, and the archive is new. This page has what is unproven about them, each target's result, and what is not built.
[Where the time goes](where-the-time-goes.md) has the figures at full size, and [the last outside test](outside-tests-of-starved-machines.md) its verdicts.

## Open, the worst first

- **[A home that is starved of CPU can leave writes uncopied for minutes,](bugs/overload-starves-the-copy.md#a-starved-home-with-many-elections)** and they are lost with it. One audit lost writes that were 105 s old. Having background work stand aside for calls probably made that worse.
  Two fixes followed, which only the shards' model shows. The audit's `throttled 4` still breaks Y3 with them, and that is untraced. They give a backlog more room again, and have not met a heal at full size.
- **The bound on a starved standby's lag has a price.** It refuses most writers meanwhile, and [so breaks P5](bugs/slow-copy-refuses-in-a-cut.md) in 2 of 60 seeds that passed without it.
- **Two of the last twenty audits failed,** since a restarted home refused local calls [while its standby was away](bugs/one-replicated-call-stops-its-kind.md).
- **Recovery at full size takes 48 s from a declaration,** even on good machines. No survivor's call fails there, but bouts of calls that take over a second are untraced.
- **The clean runs at full size had 3 to 5% of their time stolen.** With 20%, calls were refused, and P5 was broken 53,823 times. That run lacked the last fixes, and was not repeated.
- **At 1.5 million operations a second, [load alone failed shards over](eight-datacenters.md),** which the check counted as 470 violations of P3. Only three of those records were read. The fix has not run at that size.
- **An operation costs 12% more CPU than in 0.3.0 at full size,** and writes 12% more, in one pair of runs. At a quarter of the peak on one machine, [the p99 before a loss](orphans-take-turns.md#against-030-at-a-quarter-of-the-peak) was over twice 0.3.0's, untraced.
- **A board that posts far faster than its sockets read [still causes elections](boards-and-hosts-measured.md).** So does a lasting overload. Equal hosts that are 95% full trade actors.
- **Several changes were timed only in a model, or only together:** the handing back of shards, the margin for moving a leader, turns without the log's buffer, and hosts' capacity. A returning node showed no gain on real processes.
- **Sweeps and feeds can pause for 10 s** whenever calls queue. A backup's `--rate` no longer has a default, so against nodes of 0.3.0 it has no pace.
- **An undo destroys the actors that its restore made,** and keeps none of what they write between being archived and that. A restore to a time may also put back an actor that has only dropped its receipts. One slow run of a test suggests that.
- **One audit found a wrong state after a restore to a time, and its record was deleted unread.** [A fault of the checker](bugs/archive-wrong-once-after-old-disks.md) gives the same verdict, and is the likely cause. That is not proven.
- **Never tried:** a slow disk under reads beside the leader, real losses of power since [flushes went in pieces](records-on-every-replica.md), the audit with over 60 shards, the roll from 0.3.0 at size, an archive in the simulator, and Python's install by `pip`.
  The balancer's older tests have four shards a node, and not the default of 20. Releases ask for Go 1.26.12, and nothing has been built with it.

## The targets

Most figures are single runs. [The page on performance](../docs/performance.md#missed-targets) has the misses' figures and links.

| Work | Met | Missed | Not measured again |
|---|---|---|---|
| [Uneven machines](load-and-leases.md) | The peak with none failed, and twice the limit at p50. The brief's faults. The four grey failures. | Twice the limit at p99. All of those, with 20% stolen. `uneven-steady.json`. Awake calls beside 40,000 wakes a second. | |
| [The standby](two-streams.md) | Catching up, with no older write lost. No failure after a heal. New actors. A restart. | The lag when either end is starved. The p99 after a heal. | A slow standby's replacement |
| [Load](twice-the-load.md) | Packets. A lone caller. | The whole peak on one machine. Twice 0.3.0's load. Bytes. Cheap shards. Eight times the best rival. | A write's CPU, and `surge.json` |
| [Recovery](orphans-take-turns.md) | No survivor's call fails on good machines. No replicated write is lost. `declared_recovery_s` at a quarter of the peak. | Both times at full size. `recovery_s` at a quarter, in one run of three, and those had a tenth of the actors. The survivors' p99. | Users who reconnect; an old home's return to actors that failed over |
| [Boards and hosts](boards-and-hosts-measured.md) | Fan-out. Hosts that join. An unrelated alarm. Actors that follow, in one run of three. | An idle socket under TLS. A million alarms. | |
| [The archive](archive.md#measurements) | A small pass. One row. One old state. 100,000 put back. The p99 over a minute. | The p99 during a pass. The first pass after a restart. | |
| The code | `Directory` has 274 methods, and `host.Shard` 227. The README has under 1,300 words. | `make test` takes [29 minutes](ci-in-lanes.md#eight-clusters-at-once), against 20. | |

## Not built

One way to install state. Moves on the budget. A copy without its replies. The end of `like-index-misses-blobs`, for tables over 16 MiB. Adoption behind one interface, since failovers need it too.
