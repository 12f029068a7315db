# A destroyed actor ran, because a survey outlived the life that had answered it

**How it showed.** It was found by reading, while the invariants for adding a datacenter were being written down, and then shown in the real code.
A home proposed a destroy that reached nobody. A rejoining datacenter read that vote in its survey of the home. The home went back to older disks, and surveyed everyone.
The rejoining one then saved the vote and got the destroy decided, while the home, now cut off, ran the actor. No usual seed of the simulator had met this.

**Cause.** A survey's votes stay in memory until the rejoin ends, so the shard's own answers to surveys do not show them. That is safe only while the life that sent them still shows them itself.
On meeting a peer's new life, `meet` dropped an unfinished survey of the old one, but kept a finished one.

**Its sibling.** A life also ends when it is declared lost, and nobody surveys it after that. A survey of such a life was kept too, and a page from it that was still on its way was taken.
In a test with five datacenters, a vote that only the lost one held came back after its home had rejoined, and the destroy was decided behind the running actor.

**Fix.** One rule: when a life ends, in either way, all that it said in a survey is forgotten (`directory/survey.go: dropSurvey`), and no page from a lost life is taken.
The rejoining home cannot finish before the others have applied the rule. Its surveys tell them of declarations, and `torn` makes it ask again until they agree on everyone's life.

**What else was looked at.**

| Kept from an earlier life | Why it is harmless |
|---|---|
| A page that is on its way when a new life is met | The next survey has another round, so the page matches nothing. |
| A page from old disks that do not suspect themselves | We first refused these too. But a life that has served is known to a quorum, so `torn` already sees the difference. No test could fail without the refusal, and it was taken out. |
| Bindings that were learned | They were decided, and stay true. |
| A freshness lease, and its marks | The next life waits for the longest lease before it serves. |
| A report that a declaration was saved | It is good for 2.5 s, and the disks could as well go back just after the operator's answer. |
| Positions in a feed or a change log | Each life has its own range, and a position from an earlier one leads to a survey. |

**Tests.** `TestASurveyOfAnEndedLifeIsDropped` and `TestASurveyOfALostLifeIsDropped` in `internal/shard`, and `TestAVoteThatItsHomeForgotIsNotRevived` in the simulator.
The first try at the last one passed with the bug in place. It cut the home off from all but the reader, and the reader relayed the home's claim to the others. Now the home is cut off from everyone until it stops repeating its claim.

**Attacked.** In vain, by reading only. A life ends for a shard by its own survey, by a third datacenter's word, or by a declaration, and each of these drops the survey, also between two pages.
