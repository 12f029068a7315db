# Actors fail over to hosts too old to run them

**This bug is open.** Found by an outside test of operations. A home was left with only an older host, and was then cut off. A caller's datacenter with that version adopted all 12 actors, which answered `no_host`, after the heal too.

**Cause,** by reading only. `homeForOrphan` takes the home's last announced version for an upper bound.

**Left to try.** Go by the newest version that the home has ever announced.

**Test.** `TestAnActorFailsOverToItsOwnVersionThoughItsHomeWasLeftWithAnOlder` shows it, and is expected to fail.

**To try.** Have `lastHosts` first try the newest version anywhere, and keep the fallback on the holder.
