# An import gave an actor with tasks to hosts of 0.1.0

**How it showed.** Found by an outside test of upgrades. An actor with a sleeping task was imported into a datacenter whose only host was of 0.1.0. The import succeeded, and calls got `no_host`. Nothing was lost.

**Cause.** An import makes its actors before it sends any state, so [the test of a home](../choosing-a-home.md) was never told of tasks.

**Fix.** The piece that makes an actor keeps one entry that shows a task or a journal, and the home refuses it as `no_host` unless a host can load that.

**Cost.** The first pass reads a large actor's parts as far as its tasks.

**Test.** `TestAnActorWithTasksIsNotImportedToHostsThatKnowNone`.
