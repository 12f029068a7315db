# Turning the standby off and on did not free a list of datacenters

**This bug is open.** Found by an outside test of the operator's tools. 0.2.0 does not have it, since its "off" erased every copy.

**How it showed.** A list failed for copies that were set aside. The standby was turned off and on, as the error advises, and the list failed again.

**Cause.** An "off" erases only the copies that a list has failed for while the standby was on (`shard/standby/hold_sweep.go`). So it misses a list that came together with an "off". And the sweep sees only the present setting, so an "on" that follows at once hides the "off".

**Why it stays.** Each remedy erases what may be an only copy in more cases, and the second needs the record to say under which setting its list failed. That was only reasoned about.

**Left to try.** Save that version with each copy, and erase at any later change of the setting.

**Test.** `TestAQuickOffAndOnErasesACopyThatAListHasFailedFor` shows the second form, and is expected to fail.
