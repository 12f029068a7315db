# A holder that is named after a failover confirms a write

**Open.**

**How it shows.** In seed 5496151897869853133 a failover did not take the newest copy. The home had been cut off together with another datacenter, and had copied a write there. It could name that holder to a majority only after the heal, when the actor had left.
Nobody was answered, so the older copy was the right one. But nothing in the home ensures that.

**Cause.** `Failover.Name` asks whether a majority knows the holder, and not whether it knew before the actor's lease ended. So a home that hears Grants before it hears of the failover confirms the copy to its host.
The host lets out no answer, since its own failover lease has run out. That rests on its clock, and a write was meant to need none. A host whose clock had stopped for the whole failover would answer a write that the next home lacks.

**A fix** would count a name only from a Grant for the actor's own lease, and have each datacenter learn of that lease's end before it answers a search. That has not been tried.

**Test.** `TestAHolderThatIsNamedAfterAFailoverCountsForNothing` shows the home's confirmation. No test or seed has shown an answer.
