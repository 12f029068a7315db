# A revoked subject is still served

**Open.** A node that was down during a revocation serves that subject for a moment after it starts. A revoked subject also keeps its idle connections, which count against its namespace.

**Cause.** A node checks tokens against its old records until it has caught up, and does not close idle connections.

**Fix.** None has been tried yet.

**Tests,** which are expected to fail. `TestARevokedSubjectIsRefusedByANodeThatWasDown` in `e2e`, and two more in its soak.
