# A sole voter repeats a life once its only peer is lost

**How it showed.** By reading. A second datacenter is declared lost before it has a vote, and the first one's disks then go back. It takes a life that it has had before, and so may give out that life's generations again.

**Cause.** A peer would refuse that life. With no peers a host's beat does so instead, but a lost peer counted as one.

**Fix.** The host's beat counts whenever every peer is lost.

**Test.** `TestALoneDatacenterTakesNoLifeThatAHostHasSeen`.
