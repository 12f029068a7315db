# Calls of work that Berth repeats

<!-- topic: The protocol -->

A call takes effect once because its target keeps a receipt, for 10 minutes of awake time. Berth repeats an alarm, a step and some hooks for any length of time.
[Renewing the receipt at each repeat](bugs/failing-alarm-charges-again.md) covers work that keeps getting to its call. It does not cover work whose host is away for an hour, that fails before its call for an hour, or a step that fails an hour after its call.

| Option | Verdict |
|---|---|
| Keep such receipts for a day | It only moves the limit. An actor that takes 1,000 calls a second would hold 86 million. |
| Keep them until the caller releases them | Nothing is ever in doubt. But each call needs a second, and a caller that is destroyed or lost leaves its receipts for ever. |
| Refuse the calls of an alarm that is long overdue | Most such alarms have never run. |
| Save one time for each piece of work | An alarm that reads an actor, waits out an outage and then charges would never be allowed to charge. |
| **Save a note of each call before it leaves** | Chosen. |

A note that is over 9 minutes old makes its call say so. The target runs the handler all the same, and refuses only a write, so a read is never stuck. It passes the doubt on to its own calls.
It refuses only if receipts from since that time may have expired. Without that list, any long outage of all hosts would have stranded each call that was on its way, though no target had aged.

A note also keeps a short reply, so that most such work succeeds. That is written with whichever Save comes next, and a crash may lose it.
No code deletes a note when its work ends. There are too many ways to end, some on older hosts, so each Save asks whether the work is still owed.

Notes are entries under the prefix of receipts, in a slot's form. Released homes then count them as receipts, and do not take them for a write that shuts a backup out.

## The cost

Each call of such work waits for one more commit, and for a replicated kind for its copy. Each actor that such a call has written keeps 40 to 120 bytes for good.

Work whose call is in doubt for over 9 minutes, while its target stays busy, then fails until its program catches the error or replaces the alarm. A long cut does that to the calls that were on their way when it began.
Nobody can tell whether those took effect, and to go on would be to charge twice.

The hooks for waking and for lost state have no notes, since each generation's are calls of their own.
