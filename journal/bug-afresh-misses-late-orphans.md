# A release with `--afresh` never woke orphans that its datacenter heard of later

**How it showed.** A tester of the operator's tools cut c off while a created 20 actors with alarms and b created 8,000 others. The tester destroyed a, healed the cut, and at once declared the loss and released it with `--afresh` in c.
The command succeeded, and none of the 20 was ever told, so their alarms stayed lost (B9). Neither a second release nor a restart helped.

**Cause.** The datacenter of the release goes through its bindings once, and saves that it has. c ended that pass before the survey that follows a declaration had brought it the orphans. Only an actor that came to be homed in c began another pass.

**Fix.** A new binding begins another pass by the same rule by which a pass picks its actors, which covers orphans (`home/home.go: OnBinding`). That is saved together with the binding.

**Tests.** `TestAnOrphanThatIsLearnedOfAfterTheReleaseIsWoken` in `internal/shard`. The mutant is `home_wakes_no_late_orphan`.

**Cost.** A shard that hears of an orphan late reads its bindings again. No format changes.
