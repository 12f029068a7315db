# Turning the standby off erased the copies that were set aside

Found by a review of the fix for [turning the standby off](../turning-the-standby-off.md).

**How it showed.** A copy was set aside because it had writes that its actor lacked. `--standby off`, for any reason, erased it and said nothing.

**Cause.** That was the only way to be rid of such a copy when it kept a namespace's list of datacenters from being met.

**Fix.** An "off" erases only the copies that were already in the way of a list while the standby was on (`shard/standby/hold_sweep.go`). The command that set the list has then failed, and has said what the copy may hold, how to salvage it, and that an "off" erases it.
Any other is kept for its 7 days, even if one command sets the list and the "off".

To erase none would leave a list unmet for a week, with no way out.

**Cost.** Disk space, for up to 7 days. `CopySetAside` has a new field.

**Test.** `TestOffErasesACopyThatIsSetAsideOnlyOnceAListHasFailedForIt`.
