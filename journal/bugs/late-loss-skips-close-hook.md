# A late loss left a connection that was never closed

**How it showed.** In the audit's `late-disk`, seed 935072818, an actor was created and a socket opened after `berth dc vouch --off`. The missing disk returned and showed a loss, so the shard rejoined, and the socket closed with 1012.
The actor had lost nothing, and was rightly not told. But its close hook never ran, and it still listed the connection two minutes later.

**Cause.** A shard that found a loss cleared its whole list of the actors that have connections. That is right if the loss affects every actor, since each has its connections erased when its state is marked as older.
A [late](../late-witnesses.md) loss spares the actors that were created or moved in after it. Those kept their connections, and were no longer on the list from which a home sweeps.

**Fix.** The list is cleared only if the loss reaches up to the present life (`shard/home/loss.go: recordLoss`). Otherwise it stays, and each actor is judged when its sweep is due (`shard/outbox/outbox.go: sweep`).
One that awaits its mark is taken off the list, and is not woken. Any other has its close hooks run, with 1012. The rejoin's batch still does not grow with the number of actors, and a new leader carries on from the list.

**Test.** `TestALateLossLeavesNoConnectionBehind`, in `internal/shard`, for three kinds of witness, with and without a change of leader. All six failed before.
The mutants are `home_forgets_connections_that_a_late_loss_spares` and `outbox_wakes_an_actor_that_lost_state`.

**Cost.** A sweep reads the actor's binding. The hook runs about 12 s after the rejoin, as for any socket whose node has vanished.

**Rerun.** The audit's scenario passed with the same seed. Its timing varies, so the test is the proof.
