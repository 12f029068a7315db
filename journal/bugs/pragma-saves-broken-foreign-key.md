# Turning `defer_foreign_keys` off saved a broken foreign key

**How it showed.** An outside test of actors' state found it, in both SDKs. One `exec` turned the pragma on, deleted a row that another referred to, and turned it off. It succeeded, and saved the orphan.

**Cause.** SQLite forgets its count of violations when the pragma is turned off.

**Fix.** While SQLite counts any, the pragma may only be turned on. The usual pair of pragmas around an import still works, if the import leaves no key broken.

**What lost.** To ignore the values that mean "off". Go's authorizer cannot tell an empty value, which does, from none.

**Test.** The last lines of `actor/actorsql/testdata/statements.txt`, which both SDKs run.

**Cost.** None.
