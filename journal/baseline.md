# The baseline
<!-- topic: Speed -->

The tag `baseline` is commit `8bd95ad83a3b7bd939a15555dbf3c6925415cb8b`: the first whole Berth, before any work on speed.
Later versions are measured against it. It is not one to run: [bugs.md](bugs.md) lists bugs found in it since, some of
which give wrong answers. The runs below showed no violation all the same.

    git checkout baseline && go build -o bin/berth ./cmd/berth
    bin/berth bench workloads/peak.json   --scale 0.01 --json peak.json
    bin/berth bench workloads/storm.json  --scale 0.01 --json storm.json
    bin/berth bench workloads/cutoff.json --scale 0.01 --json cutoff.json
    go test ./test/e2e -run TestFourDatacentersRace -v

The benchmarks ran on a quiet 32-core machine (virtual, AMD EPYC, 125 GiB), which held 15 nodes, 10 hosts, the delay proxy
and the generator, with TLS and fsync on. **Each figure is from one run,** so its spread is unknown. During `peak.json` the
machine's cores waited 368 s in all for physical ones, against 26 s at most in the other runs, so its tails may be too long.
Times are in ms. "The number" is the worst p99 over the floor: see [bench.md](bench.md).

## 1. New keys near their floor, known keys local: met

The whole wait for a get-or-create in `peak.json` at scale 0.01. A new key's p50 had to be within 15 ms of the floor, and is about 5 ms over.

| From | Floor | New, p50 / p99 | Known and awake, p50 / p99 | Known and cold, p50 / p99 |
|---|---|---|---|---|
| us-east | 75 | 79.9 / 93.4 | 0.6 / 2.1 | 0.7 / 1.9 |
| us-west | 100 | 105.0 / 113.0 | 0.7 / 2.2 | 0.7 / 1.9 |
| eu-west | 75 | 80.1 / 92.6 | 0.7 / 2.1 | 0.7 / 2.0 |
| eu-central | 90 | 94.7 / 101.6 | 0.7 / 2.2 | 0.7 / 2.4 |
| ap-northeast | 150 | 155.0 / 164.2 | 0.7 / 2.3 | 0.7 / 1.9 |

Each origin sent 154 to 199 for new keys, about 8,100 for awake ones and about 700 for cold ones. The shortest wide-area round trip is
40 ms, so up to p99 a known key took none. These figures say nothing of the last 1%.

## 2. Races: met

`TestFourDatacentersRace` passed, on a busy 32-core machine. Four datacenters raced for each of 500 keys within 200 ms: one actor each, and no error.
Each was destroyed and raced for again: one new ID each, and the old one was refused everywhere. One run logged 1,006 fast
decisions, and 2,497 slow ones, counted at each datacenter that made them.

## 3. Three workloads at scale 0.01: met

400,000 actors, 20,000 of them awake.

| | Operations/s | Violations | Failed | The number | CPU per operation | Cores: nodes, hosts | Setup |
|---|---|---|---|---|---|---|---|
| `peak.json` | 3,275 | 0 | 0 | 15.0 | 1,628 µs | 4.35, 0.99 | 31 s |
| `storm.json` | 3,720 | 0 | 0 | 6.9 | 1,397 µs | 4.24, 0.96 | 27 s |
| `cutoff.json` | 3,178 | 0 | 15,528, all excused | 10000 (a failure) | 1,820 µs | 4.87, 0.91 | 27 s |

**Storms,** of 5,000 get-or-creates each. The slowest took 188, 181, 165, 189 and 187 ms in the five on a new key, and 5.1, 2.6 and 1.9 ms in the three on a cold one.

**The cut** isolates eu-west from 40 s to 130 s. No failure was unexcused or forbidden.

| Excuse | Failures |
|---|---|
| Its datacenter had no majority, and the actor was not known to be its own | 8,270 |
| The key's home, or a datacenter claiming it, was cut off | 7,202 |
| A destroy or move was under way | 30 |
| A destroy or move from a datacenter with no majority | 23 |
| The target of the move was cut off | 3 |

In the cut, eu-west's 45,667 local calls took 1.0 ms at p50 and 3.6 ms at p99, like everyone else's. 93 of them failed, with an excuse, as did 47 in the other
four datacenters together. (A failed call counts as local if its origin was ever the key's home.)

Nothing that fell due after the heal failed. The last failure fell due between 120 s and 121 s, and an operation is given up after 10 s, so it
came by 131 s. Of the failures, 21 fell due before the cut began. The number was 59.5 ms in the 20 s before the cut, 19.6 ms in the 10 s after the heal, and 76.0 ms in the 40 s after that.
Those tails were not looked into.

## Under more load

A shortened `peak.json`, with far fewer actors and 24 timed seconds. It cannot stand in for the real one.

    jq '.population=1000000 | .awake=400000 | .phases[0].duration_s=6 | .phases[1].duration_s=24' workloads/peak.json > short.json
    bin/berth bench short.json --scale 0.1  --concurrency 4096 --json short-0.1.json
    bin/berth bench short.json --scale 0.25 --concurrency 4096 --json short-0.25.json

| | Scale 0.1 | Scale 0.25 |
|---|---|---|
| Actors, and those awake | 100,000; 40,000 | 250,000; 100,000 |
| Operations/s | 32,752 | 81,881 |
| Failed, violations | 0, 0 | 0, 0 |
| **The number** | **27.8** | **68.4** |
| Call, awake (p50 / p99 over the floor) | 1.5 / 8.4 | 5.5 / 36.0 |
| Call, cold | 4.9 / 17.5 | 16.9 / 64.3 |
| Get-or-create, awake | 0.6 / 3.5 | 1.7 / 14.8 |
| Get-or-create, cold | 0.6 / 3.2 | 1.7 / 15.2 |
| Get-or-create, new | 6.8 / 27.8 | 23.1 / 68.4 |
| The generator's lateness, which those include | 0.1 / 1.4 | 0.1 / 7.4 |
| **CPU per operation** | **609 µs** | **275 µs** |
| Cores: nodes, hosts, generator, proxy | 14.6, 5.4, 2.8, 1.0 | 16.7, 5.8, 3.3, 0.8 |
| Largest node, largest host | 112 MiB, 97 MiB | 166 MiB, 201 MiB |
| Setup | 2.8 s | 6.7 s |

All fifteen nodes share one disk. With `dd bs=1M conv=fdatasync` it wrote 2 GiB at 1.6 GB/s, and at 2.0 GB/s from four writers with `oflag=direct`.
Overwriting 8 KiB and calling `fdatasync`, 1,000 times in each Python thread, took 0.14 ms at p50 and 0.24 ms at p99 from one thread, and 0.97 and 3.2 ms from fifteen.

## What is missed

- **The number** should be under 25 ms at scale 1. It is over that at a tenth of the rate, and nearly three times that at a quarter, even with so few actors. New keys are the worst in both.
- **CPU** should be 50 µs an operation. The best here is 275 µs, and 3,275 operations a second keep more than five cores busy. From scale 0.1 to 0.25, two and a half times the
  load took only 13% more CPU, which suggests that the cost is mostly per batch or per wake-up and not per operation. These runs were not profiled.
- **Not measured here:** the whole population above scale 0.01, any rate above scale 0.25, separate machines, load over HTTP, and any fault but the cut.
