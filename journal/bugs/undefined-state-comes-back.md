# In TypeScript, a state that was set to `undefined` came back, and -0 lost its sign

**How it showed.** A tester of the clients found both. `c.state = undefined` succeeded, and the next call found the initial state. `attach(undefined)` did the same. A -0 read back as 0.

**Cause.** `undefined` is saved as no value, and no value means the initial one. Only properties were checked for that. `JSON.stringify` writes -0 as `0`.

**Fix.** A state or an attachment that has an initial value cannot be set to `undefined`: the call fails with a `TypeError`, as for a property.
`stringifyStored` writes `-0`, which is valid JSON and is what Go writes. Refusing it would fail calls for ordinary arithmetic, such as `Math.round(-0.2)`.

**Tests.** The tests of `undefined` and of -0 in `sdk/typescript/test/storable.test.ts`. Go has no initial value that differs from no value, and its JSON keeps the sign of a float.

**Cost.** Each value that is saved is walked once more. A Go host cannot decode a `-0` into an unsigned field, as it cannot any other negative number, and fails the call.

**Attacked by a tester,** on a cluster. Calls that set the state to `undefined` failed and saved nothing, and a -0 in `c.kv` kept its sign through sleep. Nothing was found.
