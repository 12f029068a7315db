# A lone datacenter gives out the same generations again

**This bug is open.** A reading of the documents and the journal found it [written down as a limit](../voters.md). A lone datacenter whose disks go back while no host runs gives out the same generations again, so they fail as fencing tokens.

**Cause.** Only a peer or a running host can refuse it a life that it has had before.

**Why no design avoids it.** Take an image of the disks, and two runs. In the first the datacenter is off until a time T, and then starts on that image. In the second it runs on, gives out generations, loses all its processes, and starts on the image at T.
Its disks and all that it hears are the same in both, and so is its wall clock, which the guarantees let anyone set. It must serve in the first run, with some generation G, so it picks G in the second too.
Let the second run's earlier part be itself a start on that image with the clock at T. It has then given out G already. A random G would be the lower of the two half of the time.

**With a trusted clock.** That is a stronger assumption than Berth makes, and two ways to use it were worked out and not built.

| Option | Verdict |
|---|---|
| Skip one life for each 3 s that the disk has been out of use, since no life is shorter | An actor has nine million lives, so a cluster would be used up after 312 days of being switched off. |
| Skip fewer, such as one an hour | It fails whenever the lost history had more restarts than hours. |

**Test.** `TestALoneDatacenterRepeatsNoGenerationThoughItsHostsRestart` shows it, and is expected to fail.
