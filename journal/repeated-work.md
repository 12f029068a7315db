# Calls of work that Berth repeats

<!-- topic: The protocol -->

A call takes effect once because its target keeps a receipt, for 10 minutes of awake time. Berth repeats an alarm, a step and some hooks for any length of time.
[Renewing the receipt at each repeat](bugs/failing-alarm-charges-again.md) covers work that keeps getting to its call. It does not cover work whose host is away for an hour, that fails before its call for an hour, or a step that fails an hour after its call.

| Option | Verdict |
|---|---|
| Keep such receipts for a day | It only moves the limit. An actor that takes 1,000 calls a second would hold 86 million. |
| Refuse the calls of an alarm that is long overdue | Most such alarms have never run. |
| Save one time for each piece of work | An alarm that reads an actor, waits out an outage and then charges would never be allowed to charge. |
| Save a note of each call before it leaves | Built first, and taken out: see below. |
| Keep receipts until the caller releases them | The caller does not know whom its calls led to, since an actor in the middle may save nothing. A caller that is destroyed leaves its receipts for ever. |
| **Keep receipts until their actor has asked, and heard that the work is over** | Chosen. |

## The rule

Each call of such work names it, and passes the name down its chain. Its receipt goes in a slot that begins with that name. When the slot would expire, its actor asks the work's actor whether the work is still owed.
Only "no", or the tombstone of the work's actor, frees the slot. So a cut, a missing host, a hold, lost state and an older host all keep it, and nothing is ever in doubt.

The caller saves nothing. Its answer comes from its alarms, tasks and connections, and waits for its last Save as any read does. So no code has to know all the ways in which work ends.
The question goes by key and not by ID, so it follows a migration.

- **A slot for each piece of work.** With one for a whole Save, a single failing alarm would keep hundreds of others' replies.
- **The name stays in memory.** Reading the slot back when it is due would save about 100 bytes a call. But a home charges each such read 1 KiB of a budget of 1 to 3 MiB a second, and true repeats would have waited behind them.
- **The mark is a receipt** whose key is not UTF-8. Released homes and hosts count, copy and expire the slot as any other, so nothing waits for a cluster version.

## What failed: notes

The caller saved a note of each call before it left. A call whose note was over 9 minutes old said so, and a target that might have forgotten it refused to write. Outside tests and a reading found four faults.

- [A chain charged again](bugs/chain-charges-again.md), since one note stood for all the calls behind it.
- [No note was saved on a full disk](bugs/repeat-on-a-full-disk.md).
- [Work whose call was in doubt failed for good](bugs/long-doubt-fails-for-good.md).
- A TypeScript host of 0.2.0 did not count notes, so its home could distrust it.

We had passed over keeping receipts because of the second message, and because of callers that vanish. We had thought only of the caller sending it. Notes cost a commit for each call, which is more.

## Checked on real processes

In three datacenters, alarms and steps of both SDKs charged busy wallets of both, and their hosts were then killed for 11.5 minutes. With notes, all 8 that had to repeat their call stayed unfinished.
With this rule all ended, and each had charged once. In a run with no outage, the receipts of work that had ended, or whose actor was destroyed, were freed. Each was run once, with replies of 100 KB.

## The cost

- One question for each piece of work at each actor that it wrote to, in each Save, 10 minutes of awake time later. It saves nothing, but wakes the work's actor if that sleeps. No call waits for it.
- A Save has an entry for each piece of work, with its actor's key and its name. In memory a call counts as three receipts or so, against the host's bound.
  TypeScript loaded 500,000 such slots in 1.8 s, against 1.4 s for plain ones, and kept 155 bytes of heap for each, in one run.
- Work that never ends keeps its replies. If those fill the namespace's quota, the operator must raise that, or cancel the work.
- The protocol has `Request.work` and the method `$owed`.

## What it does not cover

A node or host of 0.2.0 drops the name, and such a host lets the slot expire. Only renewal helps then. Work that comes back with older state, after its actor has said that it was over, may find no receipt.
The hooks for waking and for lost state have no name, since each generation's are calls of their own.
