# A release with `--afresh` never woke orphans that its datacenter heard of later

**How it showed.** A tester of the operator's tools cut c off while a created 20 actors with alarms and b created 8,000 others. The tester destroyed a, healed the cut, and at once declared the loss and released it with `--afresh` in c.
The command succeeded, and none of the 20 was ever told, so their alarms stayed lost (B9). Neither a second release nor a restart helped.

**Cause.** The datacenter of the release goes through its bindings once, and saves that it has. c ended that pass before the survey that follows a declaration had brought it the orphans. Only an actor that came to be homed in c began another pass.

**Fix.** A new binding begins another pass by the same rule by which a pass picks its actors, which covers orphans (`shard/home/home.go: OnBinding`). That is saved together with the binding.

**Tests.** `TestAnOrphanThatIsLearnedOfAfterTheReleaseIsWoken` in `internal/shard`. The mutant is `home_wakes_no_late_orphan`.

**Cost.** A shard that hears of an orphan late reads its bindings again. No format changes.

**Attacked.** On separate processes, the first case now tells all 20 actors. A tester found no way to endless passes by reading: only a new version of a binding, a new late loss or a new declaration begins another.
The tester did confirm a gap that the author had suspected. A release names the losses that any datacenter knows of, so a shard could end its pass before it heard of the declaration, and then woke no orphan.
That was shown only in a test, since every renewal of a lease that is sent to the shard meanwhile must be lost or late. A new declaration now begins another pass in the datacenter of the release (`shard/home/afresh.go: OnDeclared`), with no change of format.
The test is `TestAnOrphanIsWokenIfItsDeclarationIsLearnedOfAfterTheRelease`, and the mutant is `home_wakes_no_orphan_of_a_late_declaration`.

**Attacked.** Another tester found no fault in `OnDeclared`, by reading and with variants of that test, but did not try it on separate processes. Only a frame or an operator's declaration calls it, so never while the shard opens.
The orphan was told once, and the passes ended, when the shard heard of the declaration after a change of leader, a power cut, or a start from an older or an empty disk.
No hook ran under a hold that was set by hand until that was released, and none ran after a plain release. A later declaration of another datacenter woke none of its orphans until a release named it.
Such a declaration does cost a needless pass in the datacenter of the last release with `--afresh`, which reads the bindings once.
