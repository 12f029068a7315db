# After a failover, an old or empty state passed for complete

None of these was released. `TestFailover` in the simulator found them, and each needs a second fault beside the silent home.

| Cause | Fix |
|---|---|
| The new home fell silent before it had recovered the actor. The second failover asked only about that home's copies, found none and no doubt, and started the actor empty. | An adoption lists the ones before it. `TestASecondFailoverDoesNotForgetTheFirst`. |
| A holder was declared lost during a search. The others had answered before that, and so without a doubt. | The searcher adds its own doubts when it chooses. |
| A former home took an adoption for a move that it had seen, and so vouched for its own copy up to then. | Only a move counts. |
| The home and its standby were both wiped. The home came back without the actor, and its new watermarks passed for proof that the actor had never saved. | A watermark from after the adoption says nothing of it. That first [compared two wall clocks](failover-started-an-actor-empty.md). |

The same runs found four smaller faults:

- A release with `--afresh` did not wake an actor that had failed over to an older copy, since its binding names no loss. A later loss at its former home now counts.
- Close hooks never ran after a failover, since connections were not copied. They now are, for these actors.
- An actor that was being enrolled had its connections copied only after its new binding, so a failover in between lacked them.
- A home could take back a holder's name before the copy there was confirmed, and so name it again, for ever.

**A wrong guess.** It seemed that a datacenter which had rejoined must hear from every other before it grants a lease. It need not: the consensus already keeps it from forgetting a vote.

**A fault of the first fix.** It made `Adoption` contain itself, and `wire.layoutOf` overflowed its stack in every node. The simulator does not use that code. No message may be recursive.
