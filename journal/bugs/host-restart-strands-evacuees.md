# A host's restart sent waiting actors to a datacenter with no host

**How it showed.** Found by an outside test of the operator's tools. An evacuation waited, since no other datacenter had a host. The home's host, of version 2, stopped for 8 s. All 12 actors left, and then answered `no_host`.

**Cause.** [`NeedFit`](../choosing-a-home.md) took a moment with no host anywhere for a retired kind, and skipped the check of versions too, which 0.2.0 made for every move.

**Fix.** An actor that has written on a host with a version moves only to a live host that is as new. Waiting some time before a kind counts as retired lost: any outage can be longer.

**Cost.** To evacuate such actors of a retired kind, start a host for it, or destroy them.

**With no version.** Such actors may leave while their kind runs nowhere, or a retired kind would stop every evacuation. But a kind whose actors were waiting to leave while it had a host is not retired. A leader now remembers those for ten minutes (`shard/residency/inuse.go`), and meanwhile demands a live host for them too.

**What is left.** A new leader has forgotten, and an outage may be longer. The actor then leaves, and needs a host in its new home. Nothing tells a retired kind from one that is down but an operator's word, for which there is no command.

**Tests.** `TestAnActorThatWaitsToLeaveStaysWhileItsHostRestarts` and `TestAnActorWithNoHostVersionStaysWhileItsHostRestarts`. `TestAnActorWithNoHostVersionStaysWhileItsHostAndItsLeaderRestart` is expected to fail.
