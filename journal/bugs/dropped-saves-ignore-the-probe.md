# A large actor whose Saves were all dropped was never copied

A reading of the sender found it. When a large actor's Save finds no room in the queue, a probe asks what the standby has. Each drop also began a new attempt, and refusals of earlier attempts are ignored. With a drop in every round trip, no answer counted.

Now a drop begins no attempt, though a replaced state still does. That costs nothing.

`TestALargeActorWhoseSavesAreAllDroppedIsCopied`, in `internal/shard`, fails without the fix.
