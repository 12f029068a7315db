# A number in place of a name ended a Python host

**Found by** reading. `ctx.actor(kind, 7)`, `task.step(3, ...)` or `ephemeral=1` ended the whole host, and the retry ended the next.

**Cause.** The package passed such fields on as they were. The Go side takes a header that does not decode for a broken link.

**Fix.** The package checks those fields' types, and raises `TypeError` where the mistake is (`sdk/python/berth/_link.py: checked`).

**Test.** `test_a_name_of_the_wrong_type_fails_its_call_and_not_its_host`.
