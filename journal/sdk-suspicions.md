# Three suspicions about the SDKs

A review of the SDKs ended with three things that it had only read. All three were real.

**A pause of a host drops a close hook's writes, so the whiteboard's count of people drifts upwards.** The first half is [pause-counts-as-overrun](bug-pause-counts-as-overrun.md).
The second does not need it: a close hook that fails in any way saves nothing, and its connection goes all the same. After 200 of those a board would have let nobody in.
The whiteboard now counts its connections at each join and leave, which costs a walk over at most 200. `TestAFailedCloseHookDoesNotLeaveSomebodyOnTheBoard` failed before that.

**A TypeScript state that equals its initial value is never saved, so it changes with a deploy.** A handler set a limit to 10, which was also the initial value. The call succeeded and saved nothing, and after a deploy with another initial value the limit was 20.
The SDK now traps assignments to the properties that an actor has never saved, and to `c.state` itself, and saves the state after one (`sdk/typescript/src/host/defaults.ts`). The tests are in `defaults.test.ts`.
A property that no handler has assigned still follows the initial state, since a call that only reads must write nothing. An array counts as assigned only as a whole, or if it changes.
Saving at the first read lost for that reason, and a `Proxy` because `structuredClone` refuses one. The cost is an accessor for each such property, in each call until the state is first saved.
Go has no initial state but the zero value, which no deploy changes. Defaults that a type's own `UnmarshalJSON` sets are that program's to keep.

**Named properties of an array are dropped silently.** That was fixed with [state-does-not-read-back](bug-state-does-not-read-back.md): the call fails. "An array with named properties is refused", in `storable.test.ts`, shows it.
