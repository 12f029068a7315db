# Automatic failover

<!-- topic: The protocol -->

A replicated kind with `AutoFailover` goes on in another datacenter when its home falls silent, with no operator. [The guarantees](../docs/reference/failover.md#automatic-failover) have the promises.
A declaration of loss already made orphans, and had them adopted and recovered. A failover has to do without the two things that the operator vouches for: that the home has stopped, and that some loss is acceptable.

## The home has stopped: a numbered lease

A binding names the lease under which its actor runs. The lease rides on the `Renew` and `Grant` that leaders exchange anyway, lasts 2.8 s, and needs a majority of the voters. A leader passes on what is left of it in each host's lease.

**The end of lease N is version N of the key `/failover/<home>`.** A shard never has that version open while a grant of its own may be running. Two majorities meet, so the lease has run out before anyone learns of its end.

The first design had a protocol of its own, in which voters saved a refusal and an adopter counted them. It needed answers for a voter whose disks go back, for a refusal that only a minority has, and for a change of voters.
The consensus has all three already. The only addition is that the barrier in a change of voters also waits for these grants. The price is one round trip between the suspicion and the first adoption.

From the end on, `Orphan` is true of every binding with that number, and adoption is as after a declaration. Two things differ:

- The old home still owns the actor until the next binding. It has not been declared lost, and its other actors run on. If it is heard again first, the orphan only gets the next number, in place.
- The adopter starts its generations above any that the home's present life can have used. The decision names that life.

A host *pauses* such an actor when the lease runs out, and drops it only when the number has changed. So a cut of 3 s costs no wake.
The freshness lease is bounded by this one, or a home that returns would vouch for bindings whose successors are not in its feed yet.

## When to end it

None of this is needed for safety. A datacenter suspects a home after 3 s of silence, or after 6 s in which it is heard but has no lease, which covers a cut in one direction.
It says so only if the actors could then be recovered: someone else hosts the kind, and the holders are in reach. Otherwise a failover would only stop them for longer.
The end is proposed once every datacenter in reach agrees, so one bad link moves nothing.

## Nothing is lost: a complete copy

Such an actor has answered nothing that was not in a second datacenter, and a holder that has answered a search takes no more from the old home. So the newest copy has every answered write, *unless a copy has gone missing*.
`recovery/complete.go` decides that. A complete copy gets no mark, and no hook runs. Otherwise the search widens, in the end to the former home, and waits until that answers or is declared lost.

- **Doubts.** A datacenter that has rejoined, or seen another declared lost, doubts its copies until their home says that it has sent everything again.
- **Chains.** A new home may fall silent before it has recovered the actor. So an adoption lists the ones before it, and each must be vouched for, by its holders or by its home.
- **Named holders.** At first a search needed every other datacenter, since a home whose standby is silent copies to the next nearest. One datacenter that was switched off then turned failover off everywhere.
  Now a copy counts only once a majority has saved its holder's name, and a search needs a majority and the holders that those name. The home takes a name back when its standby has caught up, [but not for the actors of a lease that has ended](bugs/a-name-taken-back-hid-a-copy.md).
  A name counts only if it came with a grant of the lease, and whoever has answered a search grants that no more. [That is why a write needs no clock](bugs/late-name-confirms-a-write.md#why-that-is-safe).

Connections are copied for these actors, unlike others'. No hook for lost state tells the actor that they are gone, so its new home must run their close hooks.

## Turning it on and off

The binding decides, and not the host, since every datacenter must agree on which actors a lease covers. To *enrol* an actor is a move to its own home: stop it, wait for a copy, and propose a binding with the number.
That happens before a wake, and a pass finds the sleepers. Hosts without the option, such as those of 0.1.0, are never given an enrolled actor.

## What it costs

No frame is added, and a grant writes nothing. `32c9bc01` and `194ed451`, just before and after, ran side by side as idle `berth dev` clusters on the same three cores of a busy machine. The second hosts a kind that fails over.
Both used 0.53 of a core, within 1% of each other in each of three spells of 15 s, and wrote 1.5 MB/s. `BenchmarkCall`, `BenchmarkAwakeActor` and `BenchmarkLookup` allocate the same. Their times differ by less than that machine's noise, which was about 30%.
Throughput has not been compared on a quiet machine.

On `berth dev`, the first answer came 3.3 to 4.1 s after the home was destroyed, cut off, or cut off in one direction.

## What was left out

- A home whose hosts have all died keeps its lease. To fail over then needs a rule for how long a deploy may take.
- No actor goes back by itself.
- A change of voters to fewer than three is not refused. The status warns.

The simulator's findings are in [bugs/a-former-home-still-spoke](bugs/a-former-home-still-spoke.md) and [bugs/a-copy-passed-for-complete](bugs/a-copy-passed-for-complete.md).

## A second reading

The code was read against its promises, and over 5,000 fresh seeds were run, some with evacuation, growth, lazy keys, residency or the real store.

**Found:** [an empty start](bugs/failover-started-an-actor-empty.md), [steps that ran again](bugs/finished-steps-ran-again-after-two-losses.md), [uncopied posts and inspections](bugs/uncopied-state-left-as-its-actor-ended.md),
[false losses after a move](bugs/failover-after-a-move-reported-a-loss.md) and [an actor that `--afresh` missed](bugs/afresh-missed-an-actor-that-had-failed-over.md). The last 2,500 seeds still found one, so there may be more.

**Not found:** two copies, or a lease that outlived its end. A voter on old disks may grant a lease whose end it voted for, but that vote then no longer counts: `TestAVoteThatWasForgottenEndsNoLease`.

**Tried and dropped:** a former home that keeps its state even while the standby is off. That loses nothing if the standby is turned off in the midst of a failover. But operators rely on "off" to erase every copy, so the actor is told of its loss instead.

| The checks' exception | Verdict |
|---|---|
| A recovery was compared without connections, in all seeds. | Too wide. Now only state that is marked as older is, in failover seeds. |
| A refused repeat of a placement was no wake, in all seeds. | Too wide. Now only if that generation's lease has ended. `inspectGeneration` asks the same. |
| `comparable` left out the connections of an actor that had ever lacked a lease. | Too wide. Now only for that stay in that home. |
| P3 ignored the host's version of every read. | Too wide. Now only across a new range of generations. |
| `savesInVain`, and a Save that a failover dropped. | Right. In 955044631338994208 a cut-off home saved a call and answered nobody. The next home ran it on a later count, wrote nothing, and truly said so. |
| The home rules and P5, `serves`, `failoverSpares`, `outlivedLease`, `recoveryIsCutOff` and `drawVoters`. | They say what the guarantees do. |

Three mixtures are in no test, since the simulator cannot judge them yet. Its scheduled actors cannot read lazy keys. With residency, it expects a replicated kind to serve when only one datacenter of the list is in reach.
And with lazy keys, whose states are larger, three seeds took 11 to 12.5 s to fail over. Each had a sender's queue of 64 to 4,096 bytes, where a node gives at least 64 KiB. In the one that was traced, the called actor's copy waited while the others' went a page at a time.
