# A takeover that changes no version
<!-- topic: The standby copy -->

**This design lost, and was never built.** [The takeover](takeover.md) says why. Its model is in `experiments/takeover`.

## The problem

Each of a lost home's actors pays for its own consensus, a search of every datacenter, a rewrite and a new copy. That is about a millisecond of CPU in all, and three wide-area round trips.
A failover can afford it, since [few actors are called in its first seconds](callers-first-after-a-loss.md). A declaration cannot. At a quarter of the peak its callers need several thousand adoptions a second, and are prompt only after 6 to 8 s.
If the lost datacenter's users reconnect elsewhere, some calls fail for 20 s.

A prototype for timing only, which kept none of the invariants below, took 230 µs for each actor in place of 960, and 0.06 commits in place of 0.62. With survivors short of cores it failed 2 operations where adoption failed 613 to 1,204.
That needed standbys that were spread over the datacenters. With one standby for all shards it failed 5,843, most of them the survivors' own. Each figure is of one run.

## The design

1. **A row.** The decision that ends a lease, or follows a declaration, adds a row to `/failover/<home>`. It maps key prefixes to *heirs*, which are normally their standbys. Every version of that key carries all rows.
2. **A binding's meaning** is what the rows make of it, applied in order: the heir as its home, with the next range of generations. Its version does not change, and nothing is sent.
3. **A survey.** After each row every shard asks a majority once. A voter saves the row, and then shows its versions in flight, and the marks and holders' names that it has saved for that home.
4. **Doubted keys** are those that are marked or in flight. The heir first claims a version that changes nothing. Without a majority of *sure* voters every key is doubted, which costs what an adoption does.
5. **Promotion.** At an actor's first use the heir takes its own copy as the state, if the survey shows that nobody can have a newer one. Otherwise it searches, as today. So safety never depends on who the heir is.

### Invariants

1. A home proposes a change only once a majority has saved its mark. A voter acknowledges no mark or name once it knows of the row.
2. A voter drops a mark only once it has applied the home's feed that far. The marks of an ended lease stay, even if the home returns.
3. A voter that has rejoined is not sure until it has had that home's marks, names and feed again.
4. No shard acts on a meaning before its own survey, which begins again with each row.
5. Only decided bindings are stored or sent, and never meanings.
6. A holder acknowledges only the home that the binding means.
7. A meaning depends on nothing but the binding and the rows.

### What four more cases add

The first model had none of these. Each rule here has a broken variant that the model catches.

| Case | Rule | Without it |
|---|---|---|
| A declaration | Ordinary kinds name no holders. So the heir promotes only once **every** survivor has reported what it has acknowledged, and none has more. | A replicated call's write is in a datacenter outside the majority. |
| | A report says whether its sender has rejoined. | The holder of the newest copy has lost it, and reports nothing. |
| A list of datacenters | An heir outside the list passes the actor on, and **marks it first,** like any move. | That heir is taken over too, its own heir runs the actor, and then the claim wins. |
| A change of voters | A voter is sure under a set of voters only once it has saved a Grant that **the home sent under that set.** | A mark is on old voters only, and the survey asks new ones. |
| | The record of the new voters carries every row that the old ones decided. | New voters acknowledge marks and names for a lease that has ended. |
| | A row names the voters that decided it. | An heir surveys the old voters, while the mark is on the new. |
| Old disks | A holder that has rejoined does not promote. | It promotes an older copy, or none. |
| | A rejoin relearns every row before the shard grants anything. | A voter answers a survey, forgets the row, and acknowledges a mark. |
| | A home that has rejoined lists again the marks that its own survey shows. | Its Grants erase them while its forgotten claim can still win. |

Two of those cost time. One silent survivor sends every ordinary actor to the search, which waits for it as it does today. And if the voters change while a home is silent, nobody is ever sure for it, so all its keys are doubted.

## The model

`go run ./experiments/takeover` follows one key through two takeovers, among three or five datacenters. It has no clock, and lets any claim that was ever made win.
**The design passes 400,000 random walks, and all 25 broken variants are caught:** 22 by walks and three by scripts. The rarest took 175,000 walks, so a bug as rare as that could well have been missed.
The first model was also searched to the end in six small cases. `-states` does that, and it has not been run since the extension.

**Our mistake.** The extended model first failed, in walk 294,116. An heir whose own lease had ended got a write through, after its successor had passed the actor on and before the next home had searched.
That loses nothing, since the search finds the write, and adoption allows the same. The check was too strict, and now applies only to a home whose lease has not ended. That walk had also passed for the catch of one broken variant, which now has a script.

**It leaves out** prefixes, `local` writes, receipts, the watermark itself, the home's own state going back, and the joint phase of a change of voters. Consensus, a rejoin's survey and the search are each one correct step.
It does not show that a list is ever met. Whoever wrote the rules also wrote the model, and nobody else has attacked either.

## What stands in the way

- **No `OnBinding` fires for an inherited key.** Eviction, quotas, alarms, posts and the holder's fence all rest on it. They would have to run at a key's first use.
- Seeding, backups, listings, salvage, residency and evacuation read bindings themselves, and must all use the meaning.
- Alarms need an index of copies by when they are due.
- An actor now follows its first caller. Under a takeover it goes to the heir, so standbys must be spread first, and the heir must refuse inherited actors' calls before its own.
- Invariants 1 to 3 are safe by themselves, but nothing reads what they keep until the survey exists, so no test of the product could show them broken. They belong in the simulator first.
