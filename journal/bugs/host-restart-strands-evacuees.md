# A host's restart sent waiting actors to a datacenter with no host

**How it showed.** Found by an outside test of the operator's tools. An evacuation waited, since no other datacenter had a host. The home's host, of version 2, stopped for 8 s. All 12 actors left, and then answered `no_host`.

**Cause.** [`NeedFit`](../choosing-a-home.md) took a moment with no host anywhere for a retired kind, and skipped the check of versions too, which 0.2.0 made for every move.

**Fix.** An actor that has written on a host with a version moves only to a live host that is as new. Waiting some time before a kind counts as retired lost: any outage can be longer.

**Cost.** To evacuate such actors of a retired kind, start a host for it, or destroy them.

**What is left.** An actor whose hosts have no version still leaves while its kind runs nowhere, and then needs a host in its new home.

**Test.** `TestAnActorThatWaitsToLeaveStaysWhileItsHostRestarts`.
