# A first call picked a home that had just been cut off

**How it showed.** The simulator found it, in 5 seeds of 200 [with lists of datacenters](../residency.md). A first call from outside a list made an actor whose home was cut off, though another listed datacenter was in reach. The key then failed until the heal.

**Cause.** A datacenter counts as heard for 2.5 s after its last frame, and a claim needs no vote from the home that it names.

**Fix.** If a leader chooses another datacenter for a new actor, because of a list or an evacuation, it first reads the key from a majority that includes that one. With no answer it claims nothing, and the gateway's repeat chooses again once the cut is noticed.
A shorter silence for this choice was rejected. Renews are 0.5 s apart, so a quarter of the window would have stayed.

**Cost.** Such a create takes a round trip to its home before its claim. One whose home is the caller's own, or is named, takes none.

**Test.** `TestAFirstCallPicksNoHomeThatHasJustBeenCutOff`.

**Still open.** That cost breaks the promise that a claim with no conflict takes one round trip. So does a create in a datacenter with no vote, which goes by way of a voter. `TestACreateWhoseHomeIsChosenTakesOneRoundTrip` is expected to fail.
