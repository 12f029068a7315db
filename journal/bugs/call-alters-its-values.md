# A call could carry something other than what was sent

**How it showed.** In TypeScript, with `--strict`, a method that took a `Set` compiled, got an empty object, and succeeded. A `Uint8Array` that a method returned arrived as `{"0":1,"1":2}`, typed as bytes.
A `Date` arrived as a string, and passing that to `c.alarms.set` failed with "NaN cannot be converted to a BigInt". In Go, `{"id":637831257272814405}` for a `map[string]any` was saved as `…814500`, with a 200.

**Cause.** The typed state was guarded against what JSON changes, and calls were not.

**Others of the kind,** found by listing what each language's JSON changes without an error:

- TypeScript sent `NaN` and an `undefined` element as `null`, `-0` as `0`, and an `Error` as `{}`. It rounded a large integer from another language, and took `1e999` for `Infinity`.
- Go sent U+FFFD for each byte that was not UTF-8, and left out unexported fields, so an `error` in a map was `{}`. It turned half of a surrogate pair from JavaScript into U+FFFD.
- Both hosts took a body that was not UTF-8, and replaced its bytes.

**The fix.** Each is refused, where it is encoded or decoded, with the path of the value and what to do. TypeScript uses the state's own check (`storable.ts`), and Go has `sdkcore/payload`. Clients, hosts and test kits all go through those.
[What a call carries](../what-a-call-carries.md) has the options and the cost.

A chain of calls through 18 actors failed as `call_cycle`, and only the host protocol gave that limit. It is now in the limits and the guarantees.

**Tests.** `payload.test.ts`; the tests of `sdkcore/payload`, with a fuzz target and a mutant; `TestWhatACallCarriesArrivesAsItWasSentOrIsRefused` in `actor/actortest`; `TestCallJSONRefusesWhatJSONWouldAlter` in `client`; and the conformance story `carry`.

**Attacked.** One value still arrived changed, and two ordinary ones were refused.

- A struct with a `big.Int`, returned by value, was sent as `{}`. `encoding/json` calls a pointer's method only on a value that has an address, and the check assumed that it always does. It is now refused.
- A message of Protocol Buffers that was generated in the program's own module was refused once it had been used, for unexported fields that nobody can tag. Those are now let go.
- TypeScript refused an object with no prototype, which `Object.groupBy` and a regular expression's groups are. That rule protects the typed state, and a call has no need of it.

A method that declares bytes and is not `raw` no longer compiles. [The rest was closed later](bytes-pass-for-json.md).
