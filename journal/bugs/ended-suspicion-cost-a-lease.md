# A suspicion that had ended cost a home its failover lease

**How it showed.** Before any release, once the simulator asked why a backup had omitted an actor. In seed 900737552019883135 a home rejoined and got its lease. That ran out under 3 s later, with a majority in reach, and its actors stopped.

**Wrong guess.** The actor had just moved there, so the home seemed not to have asked for a lease yet. Its hosts had the option, and it had been asking all along.

**Cause.** The home got its lease just as the others agreed that it had been without one for 6 s. Each meant to propose the end, could not vote within its own grant, and so withheld further grants for two leases' time.
The home's next Renew ended the suspicion, and nobody proposed anything. They went on withholding.

**Fix.** A voter withholds for a proposal of its own only while it suspects the home (`directory/failover_end.go: reviewSuspects`). For another's proposal it withholds as before, since that one has voted.
Safety does not rest on this: nobody votes while its grant runs, or grants after voting.

A first fix had a flag with no time limit. Voters that suspect a home could then have withheld its lease for as long as one dissenter kept them from ending it, and so have gone on suspecting it.

**Test.** `TestASuspicionThatEndsBeforeAnyVoteCostsNoLease`, with the mutant `failover_withholds_after_a_suspicion`.
