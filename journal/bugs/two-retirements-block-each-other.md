# Two voters that were being retired blocked each other

**How it showed.** An outside test retired two of five at once. Each command failed, however often it was repeated, since the other datacenter "is being retired, and cannot vote".

**Cause.** Each command's new set kept the other's datacenter.

**Fix.** The new set leaves out every datacenter that is being retired (`ops/cli/retire.go: votersWithout`). If it is refused all the same, the command chooses again from a newer status.

**Test.** `TestTwoVotersAreRetiredAtOnce`.

**Cost.** A field `retiring` in the status.
