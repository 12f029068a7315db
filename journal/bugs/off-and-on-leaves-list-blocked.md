# Turning the standby off and on did not free a list of datacenters

Found by an outside test of the operator's tools. 0.2.0 does not have it, since its "off" erased every copy.

**How it showed.** A list failed for copies that were set aside. The standby was turned off and on, as the error advises, and the list failed again.

**Cause.** An "off" erased only the copies that a list had failed for while the standby was on (`shard/standby/hold_sweep.go`). So it missed a list that came together with an "off". And the sweep saw only the present setting, so an "on" that followed at once hid the "off".

**Fix.** A namespace's record keeps the version of its last "off", and a copy keeps the version at which it was found in the way of the present list. It is erased once the first is the later.
`--standby off` counts though the standby is off already, unless the same command gives a list: that may be a repeat, which is only to wait again. A client that merely sends the record back erases nothing, since the command says so in a field of its own, `off_again`.

**Why that erases nothing else.** The mark is above every version in the record that the holder had, and it takes one only from settings that a majority has confirmed in its term. So the "off" came after that list, and not in the same command. A change of the list voids the mark, which it did not do before.

**Rejected.** To erase at any later change of the setting needs no field in the record. But a plain "on" would then erase what may be an only copy.

**Cost.** A field in the namespace's record, which is set only after `berth upgrade finish`. Until then only an "off" that changes the setting, and lasts a few seconds, counts. A node of 0.2.0 refuses `off_again`, where the command would have changed nothing.

**Tests.** `TestAnOffErasesACopyThatAListHasFailedForThoughTheSettingEndsAsItWas` and `TestARecordKeepsTheVersionOfTheLastOff`.
