# A wake repeated a daily run

Found by an outside test that built a product from the documents.

**How it showed.** A schedule billed at 02:30 in Berlin. On the night when summer time ended, an actor that was read at the second 02:10 billed twice.

**The cause.** A wake asked for the next time after now, and took any earlier answer for a deploy's wish. Asked afresh, the cron library gave the second 02:30. A function with jitter, or one that adds a month, gives earlier answers too.

**The fix.** The alarm saves what was asked (`counted_from`), and a wake first asks that again. Only an earlier answer shows a deploy. With jitter, 32 answers must all fall short by more than they differ.
To go by the host's version lost, since that is 0 unless a program sets it.

**The tests.** `TestOnlyADeployBringsASchedulesRunForward` and `repeated-work.test.ts`.

**The cost.** 8 bytes of a schedule's last error. For an alarm that an earlier release set, the question is taken to be the time of its last run.
