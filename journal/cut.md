# What a cut costs those who are not cut off
<!-- topic: Speed -->

With a datacenter cut off, its local calls had a p99 of 631 ms [on separate machines](full-size.md), and 1.8 s on one. A seventh of its calls cannot succeed, and each has ten seconds.

**Every run here was on 16 cores of a busy 32-core machine,** whose host took 77 to 1,061 s of CPU time in a run. So compare a cut with the phase before it, and not with the target.

    jq '.population=500000 | .awake=300000 | .faults[0] += {at_s: 7, for_s: 18} | .phases |= [., [3,4,18,9,1]] | .phases |= (transpose | map(.[0] + {duration_s: .[1]}))' workloads/cutoff.json > short.json
    bin/berth bench short.json --scale 0.15 --concurrency 1024

## Four causes

- **The client's sweep** looked at every request every 50 ms, for its deadline and its context. With 35,000 waiting it was 22% of the generator's profile.
  It also held each stripe's lock meanwhile, and requests take the stripes in turn, so any sender or reader soon waits for it.
- **About twenty attempts** for each doomed call, each a question to the shard's leader. At the cut-off datacenter that is three more requests for each that it serves.
- **The heal.** No backoff was longer than a second, so ten seconds of calls came back in one. Valves shut, and refused local calls too.
- **The first seconds.** A gateway holds calls abroad for 3.7 s before it calls it a cut, and counted them against the valves that local calls pass. We found this by reading, and a test shows it.

The generator was not at fault: it has no limit on what is under way, and it was late because the client was.

## What to do with a doomed call

| | Attempts | After a heal, calls abroad come at | Cuts that fail no call |
|---|---|---|---|
| As it was | about 20 | ten times their rate, for 1 s | up to about 8 s |
| Fail it at the gateway's first refusal | 1 | their rate | up to 3.7 s |
| Park it until a node tells of the heal | 1 or 2 | all at once, unless paced | as before |
| **Try again after about 2 s, and with a fifth of its time left** | 3 | three times their rate for 2 s, then twice for 6 s | up to about 6 s |

That table is arithmetic, and only the last was built. It needs one flag on an error, works over HTTP too, and paces itself: each attempt comes a set time after its call began.
The price is that a call which met the cut may be answered six seconds after the heal. At first the last attempt had an eighth of the time. We gave it more, since a move or a stall could use that up.

Between attempts a request now rests on its own timer, outside the sweep. The sweep holds a lock only to copy pointers. A gateway leaves out of its load whatever waits for another datacenter.

| eu-west's local calls, p50 and p99 in ms | Before the cut | In it | The 9 s after | Generator late in the cut, p99 | Refused as overloaded | Last failure after the heal |
|---|---|---|---|---|---|---|
| Old | 22, 234 | 663, 1,667 | 46, a failure | 1,479 | 6,457, **which broke P5** | 2.2 s |
| New | 22, 176 | 36, 411 | 24, 470 | 135 | 0 | 0.9 s |
| Old | 6.8, 28 | 27, 380 | 9.5, 649 | 304 | 5 | 1.6 s |
| New | 8.8, 102 | 8.1, 136 | 9.7, 58 | 15 | 0 | 0.5 s |
| New | 7.7, 67 | 11, 228 | 14, 146 | 106 | 0 | 0.4 s |

The other four datacenters' local calls went the same way, but here they share the generator. The lapse of freshness leases showed in no profile, and the first seconds do not stand out of this noise.
More calls fail than before (31,000 against 26,700 in the quieter pair), since the last attempt is earlier. A whole 90 s cut at scale 0.01 had its last failure 0.4 s after the heal.

Short runs of `peak.json` and `failover.json` at scale 0.1, old and new alternately, had no failure. The peak's differed by less than the noise.
The one pair of failovers was uneven: the slowest call took 4.1 s for a lost host and 1.5 s for a frozen node, against the old 3.6 and 1.1, with five times the stolen time.
