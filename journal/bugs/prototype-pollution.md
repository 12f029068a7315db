# A dictionary with no prototype came back with one

**How it showed.** A kind kept `Object.create(null)` in its state, to take keys from callers. It was read back as a plain object, so the key `__proto__` changed every object of the host.

**Cause.** The check of what may be saved accepted an object with no prototype, which JSON does not keep.

**Fix.** Such an object is refused, when the kind is defined or the call ends, with the advice to use `c.kv`.

**Tests.** "A dictionary with no prototype does not come back with one", in `storable.test.ts`.

**Cost.** A program that saves such an object, as `querystring.parse` and `Object.groupBy` make them, must copy it first.

A review found that a dictionary which inherits from an empty one with no prototype still passed. It is now refused too, and the same file tests that.
