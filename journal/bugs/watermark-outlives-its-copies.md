# A watermark outlived the copies that it stood for

The simulator found it before the code was released, in about one of 2,000 seeds that turn the standby on and off.

**How it showed.** An actor that had saved state was recovered as one that had none. It started empty, and its first write would have shut its backup out.

**The cause.** A watermark says that the standby has everything up to some time. So an actor of which nobody has a copy had saved nothing by then, and may start empty. That is the one conclusion that is drawn from an absence, and there were four ways for it to be false.

| How | Found by | Fix |
|---|---|---|
| The standby was turned off, and the holder erased its copies. The recovering home had yet to hear of that, and asked under the old setting. | The simulator | The holder saves under which setting it has erased, and no earlier watermark stands. |
| An actor had lost its state, and was being moved when the standby was turned on. It does not await recovery during a change, so the watermark passed it. The move then failed. | The simulator | The sender holds the watermark back during such a change too. |
| The same, but the move had begun to copy. The actor then had a placement and no number, so it was never sent, and started empty if its home was lost. | The first test of the row above, which still failed | A move gives a number to an actor that has lost its state and has none. |
| A former standby had released its copies, and passed its old watermark on after the home and the present standby were both lost. | Reading, after the first two | A release ends the holder's earlier watermarks. |

Comparing the setting with the holder's present one looked enough for the first. But the holder's next leader may be on a node that is behind as well.

**Tests.** `TestAWatermarkEndsWithTheCopiesThatAnOffErases`, `TestAnActorThatHasLostItsStateNeverPassesForOneThatSavedNothing` and `TestAFormerStandbyPassesNoWatermarkOn` each failed before their fix.
