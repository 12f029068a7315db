# A lost datacenter on 0.1.0 never stopped once the cluster had grown, or had retired it

**How it showed.** An outside test of the operator's tools declared a cut-off datacenter lost, upgraded the rest, and then retired it, or added another. 30 s after the heal it still took writes for an actor that ran elsewhere.

**Cause.** It stops when a Renew brings the declaration. After a retirement it had no link for that, and its release refuses the roster that says so. After an addition it ignored the declarations, as too many for its cluster.

**Fix.** A node that is greeted by such a retiree dials it for a few seconds, and sends it Renews. For that release they name only the founders (`node/outdated.go`).
A roster or a refusal that it would heed lost: it takes neither in a datacenter of three nodes.

**Test.** `TestALostDatacenterOfTheFirstReleaseStopsThoughAnotherHasItsPlace`.

**Cost.** None.
