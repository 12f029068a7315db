# One deeply nested value made an actor impossible to inspect

**How it showed.** Found by an outside test of bad input. With a stored value nested 9,999 deep, `berth actor get` said that the answer was not a node's. At 9,990, `--json` printed 200 MB for 20 KB.

**Cause.** Any valid JSON was put into the answer as it was, which adds levels of its own.

**Fix.** A value with over 64 levels is shown as text. It costs one more pass over each value.

**Test.** `TestDeeplyNestedJSONIsShownAsText`.
