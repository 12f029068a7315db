# A release with `--afresh` misses an actor that failed over and then moved

**Open.**

**How it shows.** In mixed seed 1040912644474592388 nothing woke an actor whose state was marked as older. A call wakes it, and it is then told.

**Cause.** A release names losses by datacenter and life. If an actor's former home was never declared lost, only the binding's adoption says which loss is the actor's, and a move clears that.

**A fix** would keep that life in the binding. `past_losses` looks right for it, but it also keeps backups until a release, which may never come for a home that lost nothing itself.

**Test.** `TestAReleaseAfreshWakesAnActorThatLostStateInAFailover`, whose other case shows that an actor which stays is woken.
