# A destroy skipped its hook just after its host's subject was reinstated

**How it showed.** A tester of the core revoked the only host's subject, reinstated it 7 s later, and at once destroyed 12 actors. All were destroyed.
No hook ran on a Go host, and 5 ran on a TypeScript one. The host was alive and allowed in, and between two attempts to connect.

**The cause.** A home gave hosts 3 s to return after [the end of a suspension](suspension-skips-destroy-hook.md), but none after a reinstatement.

**The fix.** A node also notes the time when a record drops a revoked subject (`tenant/namespace/namespace.go: liftsBlock`). It cannot tell whether that subject is a host's, so any counts.

**Test.** `TestHostsCountAsKeptOutUntilTheirSubjectIsReinstated`, with a mutant.

**Attacked.** For another tester 60 of 60 hooks ran, also with nodes restarted or frozen, and with a suspension as well.

**Cost.** If a kind has had the hook and has no host, a destroy waits until 3 s after its namespace's last reinstatement. No format changes.
