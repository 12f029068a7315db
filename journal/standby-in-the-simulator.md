# The standby in the simulator
<!-- topic: The standby copy -->

## The problem

The design's model followed one actor, and took consensus, a move and the reading of a state as single steps. Most faults were expected where the design meets the real code. A wrong copy is also silent: nobody reads it until a datacenter is lost, and then nothing is left to compare it with.
So a check of what callers see would find a wrong copy only in a run that also happened to recover from it.

## What is checked

Seeds with one more bit turn the standby on, and go with every other feature. One in six turns it on and off while nodes hear of that late, a restarted node does not know the setting for a while, and a third have up to fifteen keys.

- **After every commit** the simulator notes each state that a home has, under its revision, and fails if one revision ever names two states. Every copy on every disk must equal the state that its revision names, and no entry may lie under a number that no record names (`test/sim/copies.go`).
  That found a former home which kept an [empty copy that outranked real ones](bugs/blank-state-took-an-earlier-number.md), in runs that never recovered from it.
- **Once faults stop,** and before any call could prompt it, each standby must catch up, its watermark must move, and every spare copy must be released. A check that came after the final calls would miss an actor that the scan had skipped, since a call's Save repairs it.

## What the older checks had to learn

With copying on, 94 of the first 900 seeds failed, and none for a wrong copy. Each was an older check that did not know what a recovery may do. These apply only to seeds that have the standby.

| The check said | Why that no longer holds | What is required now |
|---|---|---|
| A quorum, or a datacenter that is cut off, serves its actors | An actor whose home has lost state waits for every datacenter that may have a newer copy. | It serves unless the disks show that it awaits recovery, and needs a datacenter that is still cut off. |
| Progress within 25 s | A copy is not used until 30 s after its last Save. | The 25 s run from when the holder's disk shows that wait to be over. |
| No call fails in a cut while a majority and the home are in reach | Both of those. | Such a failure counts as excused only if the home's disk showed the actor awaiting recovery during the call. |
| A hook is given the time of a backup or of a loss | It may be the time of a copy. | That time must be earlier than every answered write that the copy lacks. |
| Only an operator's release accepts older state, and only state that is marked as older is erased | A declaration accepts a copy, and a recovery replaces what old disks had. | The recovery must take the newest state that any datacenter has. |

The easy way was to excuse any error whose text speaks of a recovery. Then a recovery that never ended would have passed. `test/sim/delays.go` finds both delays from the disks.
The first row is a real cost. Without a standby such an actor would have gone on at once with older state, or none.

## Narrowing P5's excuses

Three of P5's excuses went further than the guarantees do, and could each have hidden a bug. They are now in `ops/check/excuses.go`.

| Excuse | It covered | It covers |
|---|---|---|
| A home outside the list | Any error, at any time, if any list of the run left that home out | Only `unknown_home`, from when such a list was set until every node had heard of the next |
| A recovery | Any refusal or timeout while the actor awaited one | Only while its copy lacked receipts that had yet to expire, or some datacenter was neither in its home's reach nor declared lost. A recovery that is merely slow is no excuse. |
| No standby | The caller's datacenter counted as a home, one dead node put a standby out of reach, every list of the run applied, and any fault explained a timeout | Only the actor's possible homes, only a standby that is down or cut off, only the lists in force, and only faults of links, nodes or the setting |

## Fresh seeds

The target is 50,000, and these are 17,600. All but the first row had the narrower checks.

| Code | Test | `-first` | `-seeds` | Failed |
|---|---|---|---|---|
| `b169a666` | `TestMixedFeatures` | 3000000 | 3,000 | 1 |
| As the excuses were narrowed | `TestStandbyWithMixedFeatures` | 3100000 | 800 | 0 |
| Just after that | `TestMixedFeatures` | 3200000 | 6,000 | 0 |
| `6449cce0`, before its last rebase | `TestMixedFeatures` | 3300000 | 6,000 | 0 |
| `9e55119e` | `TestStandbyWithMixedFeatures` | 3400000 | 1,800 | 0 |

Seed 1103809597876 failed with "a quest has not ended", and the check was wrong. A stream waited 9 s behind another, and its reader then took 25 s over it, which left 8 s of the check's 39. The client then repeated it as a plain call.
The first guess was that this call hung because it calls its own actor. The trace shows that it never got that far: its handler pauses 25 times, for up to 3.2 s each, and timed out on time. Berth had delayed nothing.
`dismissAgents` keeps its 39 s for every quest. A repeat, which begins only when its quest ends, must now end within one call's time of the last quest. With that, the seed passes at `b169a666`.

## A second look at the faster copy

The changes from `d367d6a2` to `ba91eb5b` were read against the guarantees, and each suspicion was tried in `internal/shard` or the hosts' transcripts.

| Tried | Found |
|---|---|
| Whether a reply, a repeat, a failure, an ephemeral message, an alarm or a task's step of a replicated kind leaves before its copy, in both hosts | None does. Fences, stream parts, inner calls, posts and output were only read, and go by the same count or wait at the home. |
| Whether Saves that run ahead are held up, or overrun a bound | Both: [a wait in TypeScript](bugs/replicated-save-waits-for-a-repeat.md), and [too many posts](bugs/saves-run-too-far-ahead.md) |
| The wait for receipts after a move, an election at the holder, and a kind's becoming replicated | It is kept. |
| A record's entries in pages of any size, and over older values | [A leak](bugs/inlined-entry-hides-a-large-one.md) |
| A nearer standby that takes nothing | [Ten minutes with no copy](bugs/nearer-standby-has-no-room.md) |

| Test that had changed | Verdict |
|---|---|
| `backupStage.write` adds a brief receipt | As strict. The old tests of the wait still wait, and a new one covers the Saves that do not. |
| `TestAnActorThatCannotMoveIntoAListGoesOnServing` drops every frame that names the list | As strict for the fault that it models, and it also requires the move afterwards. A path that passes probes and loses every page would still stop the actor, as the guarantees allow of a move that a cut catches. |
| `stores`, `isCopied`, `entries` and `copyContents` read a record's entries | As strict about what a copy says. None can see a value that a record hides, which is how the leak got past them. It now has a test of its own. |
| P5's excuses | All are narrower. But a datacenter that was yet to be added counted as down, and so excused any wait for a recovery. `ec1ee6c2` mends that. |
| `survival.test.js` waits for "Up to date" | That no longer showed that the strokes were copied, so a slow standby could fail the test by chance. It now asks only once they are older than the lag that those words allow. |
