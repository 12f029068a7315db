# A failover just after a move reported a loss that had not happened

Neither of these was released. Fresh seeds of the simulator found them, and no disk had lost anything.

| Cause | Fix |
|---|---|
| The new home fell silent before it heard of the move, and a bystander restarted (865254112769057109). The home vouched that it had written nothing, but only the holders could vouch for the state that arrived, and the restart put them in doubt. | The mover's copy names the generation that it was sent as. That shows it to be the state that arrived. |
| An actor that had saved nothing moved, and failed over twice (882987036301836597). An empty copy counts as a loss if the last binding had `StateLost`, and the first adoption had set that. | An adoption remembers that flag of the ones before it, and the binding under which the copy was made decides. |

**Tests.** `TestAFailoverJustAfterAMoveReportsNoLossBecauseOfARestart` and `TestAnActorThatHasSavedNothingFailsOverTwiceAfterAMove`.
