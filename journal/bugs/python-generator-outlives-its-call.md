# A Python stream's `finally` ran after its call had ended

**Found by** reading. If a part could not be sent, as when the caller had hung up, the method's generator was left suspended. Its cleanup ran whenever it was collected, and could no longer use the context.

**Fix.** The generator is closed before the call fails (`sdk/python/berth/_runs.py`).

**Test.** `test_a_generator_is_closed_before_its_call_fails`.
