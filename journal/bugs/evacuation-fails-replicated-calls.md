# An evacuation failed replicated calls when one more datacenter was cut off

**How it showed.** Two of the first 3,000 seeds with an evacuation broke P5. Of three datacenters one was closed and one was cut off, and a replicated call in the third got `not_replicated`.

**Cause.** A sender left closed datacenters out of everything, unless all others were lost. One that is only silent is not lost.

**Fix.** A closed datacenter is still no standby, but a call that waits may go round a silent standby to it, if no open one answers. The copy is released as any spare one is.

**Test.** Both seeds are in `TestSeedsThatOnceFailed`.
