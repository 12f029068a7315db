# A fix that was deployed at once did not end a quarantine

Found by an outside test of unexplained failures. An alarm killed its host, a fixed and higher version was started, and the alarm still waited for its 72 s.

**Cause.** A quarantine notes the kind's highest version, and only a higher one ends it. That was read when the death was noticed, which is up to 3 s late. A fix that had joined meanwhile passed for a version that had been there all along.

**Fix.** The version is read with each word of the trial, so the last reading is from before the death (`home/quarantine.go: onTrial`).

**Cost.** If a version that starts in those seconds is no fix, the work kills one more host at once, as after any deploy. No format changed.

**Test.** `TestAVersionThatStartsBeforeADeathIsNoticedEndsItsQuarantine` failed before. It also shows that a version which ran during the trial ends nothing. The case was not run again on real processes.
