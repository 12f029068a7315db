# Numbers that are given out on an operator's word
<!-- topic: The protocol -->

## The problem

A cut-off shard that an operator had vouched for served in the new life that it was trying to rejoin with. No other datacenter had heard of that life. If the disks then went back, the next rejoin took the same life,
and gave out the same generations, terms and sessions again. Three special cases let hosts prevent that: a beat in each lease, a branch in `Witness`, and unproven hints for when the shard's secret had gone too.
All three failed if the hosts restarted as well. `TestNumbersFromAVouchAreNotRepeatedThoughNobodyRemembersThem` showed generation 1,000,000,001 after 1,000,000,003, in each of its three cases.

## The rule

**A vouched shard takes its numbers from the last life in which it was a voter.** Call that life V. The life that it tries to rejoin with is used only in surveys until the rejoin ends.

- **No rejoin can repeat them.** A quorum met V before the shard finished rejoining in it, or V is 0. Every later rejoin asks a quorum that overlaps that one, and is refused unless its life is above V. Its ranges of generations,
  terms and sessions are therefore above all of V's. An adoption starts above V too. This needs no host, no clock, and nothing on the shard's own disks.
- **They rise if the operator is right.** The disks then have every placement, the count of sessions and the store's term, and the shard goes on from those, as after an election.
- **They stay below 2^53,** since V's ceiling still applies. A vouch uses up no incarnation of its own.

An actor whose binding names a life above V has no range in V, and is refused until the heal. It was created for this home during the unfinished rejoin, and has never run.

At the heal the actors keep running, so hosts keep their sessions and their term. `Progress.host_base` holds the high part of those until the next rejoin. Other datacenters see terms of the new life (`NumberInLife`).

The three special cases are gone, and so is `beat_before_vouch`: the beat stays in V, so a lost datacenter cannot use a vouch to get past its declaration.

## Two vouches for the same disk

If the disks forget one vouch and an operator vouches again, the second operator is wrong, which the guarantees assume away. We still wanted different numbers.
The two starts have the same disks and the same messages, so only an input from outside can tell them apart, and only a clock can put them in order.

So a vouch skips ahead in V's ranges by 100 million plus the wall clock's milliseconds, modulo 800 million. The first part clears what V gave out ordinarily. The second grows faster than an actor can wake.
After a wrong vouch the numbers can fail to rise only if the clock was set back, the modulus wrapped in between (once in nine days), the actor had woken 100 million times in V, or the disk is from before V.
Even then a repeat needs the two ranges to meet. After a right vouch the clock does not matter (`TestNumbersRiseFromVouchToVouchThoughTheClockGoesBack`). At least 99 million wakes are left until the heal.

## Options that lost, on paper

| Option | Why not |
|---|---|
| Odd lives for vouches, and even ones for rejoins | Two vouches for one disk take the same life, and the heal would have to change the life under running actors. |
| A life from the clock | Each life costs a billion generations. At one a second, 2^53 is 104 days away. |
| A random offset | Half of all second vouches would lower the term, and hosts ignore a lower term. |
| The time since the disk's date | An operator who tries an old copy and then a newer one would get a lower offset. |

## What changed for hosts as witnesses

A lease no longer carries a beat. So if the disks forget a vouch under which actors were woken but nothing was saved, no loss is reported. None occurred. A host that saved is a witness as always.

## The beat's cost

Each batch with a Save used to encode and write all of `Progress`, about 250 bytes with five datacenters. It now writes 24 bytes under a key of its own: the beat, and the two dates of the disk.
A new leader takes that record if its beat is above the one in `Progress`. The beat is still in the same batch as the Save, so the witness is as strong as before. In a loop by itself that write took 53 ns and 29 bytes of the batch with no allocation, against 1,070 ns and 271 bytes. We have not measured a whole node. `raiseBeat` and `BeatFor` now save `Progress` once.
