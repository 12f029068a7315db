# A lost datacenter that returned with 0.2.0 never stopped

## How it showed

It showed when the upgrade tests first ran against 0.2.0, and an outside test of the operator's tools found it too. A datacenter was cut off and declared lost, and the others finished their upgrade.
After the heal it went on running its actors beside the adopted ones.

## The cause

Such a node gets a connection only to hear the declaration. The greeting had the cluster's floor. Release 0.1.0 reads none, but 0.2.0 tries to save it, finds it too high, and hangs up.

## The fix

`versionsFor` keeps the floor from an outdated node of a lost datacenter. A dialler learns that its peer is outdated from one answer, and leaves the floor out of its next greeting.
If the peer has been upgraded meanwhile, that connection is dropped, as any is whose peer has not heard the floor.

## The test

`TestADatacenterThatWasWronglyDeclaredLostStopsAfterAnUpgrade/0.2.0`, in `test/e2e`, which failed without the fix.
