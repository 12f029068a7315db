# A refusal for a full disk can leave its call in doubt

**Open.**

**How it showed.** In the audit's `fulldisk` and `fulllocks`, eight refusals as `disk_full` said `"executed": "maybe"`, during or just after a fault. Promise R11 says `"no"`. Nothing wrong was saved.

**Cause.** An earlier attempt at the request had got no answer. It may still arrive, and save if there is room by then, so "maybe" is the true answer. The audit does not record a gateway's attempts, so for the eight this is inferred.

**Fix.** None has been tried. To say "no" without more would be a wrong answer. The host would have to put a fence behind its refusal, as it does behind a repeated read, and a create would need the like from its shard.

**Test.** `TestARepeatThatFindsTheDiskFullIsNotLeftInDoubt`, in `internal/gateway`, is expected to fail.
