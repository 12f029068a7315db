# Writers that outrun a slow standby are refused during a cut too

**Open.** P5 has no exception for load. But a home whose standby answers late, and has fallen seconds behind, [refuses new writers](overload-starves-the-copy.md#a-starved-standby) as `overloaded`.
That goes on through a cut of other datacenters, and for up to a second of the home's own.

**How it showed.** In the simulator, with a queue of eight actors, 300 ms more on each round trip for 4 s, and pauses of the standby. Seeds 54 and 56 of 60 broke P5.
In the first the copy was 3.6 s behind, and the cut was of a third datacenter. The second was not traced. Both pass with the rules for a strained standby taken out, which let the lag grow without bound.

**What stands in the way.** To answer those writers is to lose their writes with the home. They could only be delayed, and would then time out in doubt.

`TestASlowCopyRefusesNoWriterDuringACut`, in the simulator, is expected to fail.
