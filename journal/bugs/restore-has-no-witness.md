# A host that had loaded restored state was no witness of its loss

**How it showed.** By reading, and then in a test. An actor was restored and its host loaded the state. The disks went back to before the restore, sooner than another datacenter heard a beat or the host saved. No loss was reported.

**Cause.** The beat that a host gets with a state was raised only by a Save, and a restore is none.

**Fix.** A restore's last page raises the beat as a Save does. State that has moved in needs no host: its binding is a witness, as `TestAMoveThatLostItsCopyIsALoss` shows.

**Test.** `TestAHostWitnessesRestoredStateThatItHasOnlyLoaded`, with a mutant.

**Cost.** One more write of 24 bytes in a batch that ends a restore.
