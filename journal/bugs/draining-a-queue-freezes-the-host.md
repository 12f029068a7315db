# A handler that drained a queue stopped its host

**How it showed.** Found by an outside test of size and time. A handler took the first of 10,000 keys, deleted it, and repeated. A Node.js host blocked for 24 to 45 s and lost its leases. In Go the call overran.

**Cause.** A scan stepped over the call's own deletions one at a time, so the nth cost n steps.

**Fix.** A call remembers the ranges that its scans have found empty, joins those that touch, and skips each in one step. A put splits its range.
One range for each direction would do for one queue, but a handler that takes from two in turn would stay quadratic.

**Cost.** A few more searches for each deletion that a scan meets, once. A call that scans over none has no such table.

**Tests.** `emptied_test.go` in `internal/sdkcore/host`, and `emptied.test.ts`. Each also compares random scans and writes with a plain set.
