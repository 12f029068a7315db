# Three suspicions about the SDKs
<!-- topic: Knowing that it is right -->

A review of the SDKs ended with three things that it had only read. All three were real.

**A pause of a host drops a close hook's writes, so the whiteboard's count of people drifts upwards.** The first half is [pause-counts-as-overrun](bugs/pause-counts-as-overrun.md).
The second does not need it: a close hook that fails in any way saves nothing, and its connection goes all the same. After 200 of those a board would have let nobody in.
The whiteboard now counts its connections at each join and leave, which costs a walk over at most 200. `TestAFailedCloseHookDoesNotLeaveSomebodyOnTheBoard` failed before that.

**A TypeScript state that equals its initial value is never saved, so it changes with a deploy.** A handler set a limit to 10, which was also the initial value. The call succeeded and saved nothing, and after a deploy with another initial value the limit was 20.
The SDK now traps assignments to the properties that an actor has never saved, and to `c.state` itself, and saves the state after one (`sdk/typescript/src/host/defaults.ts`). The tests are in `defaults.test.ts`.
A property that no handler has assigned still follows the initial state, since a call that only reads must write nothing. An array counts as assigned only as a whole, or if it changes.
Saving at the first read lost for that reason, and a `Proxy` because `structuredClone` refuses one. The cost is an accessor for each such property, in each call until the state is first saved.
Go has no initial state but the zero value, which no deploy changes. Defaults that a type's own `UnmarshalJSON` sets are that program's to keep.

**Named properties of an array are dropped silently.** That was fixed with [state-does-not-read-back](bugs/state-does-not-read-back.md): the call fails. "An array with named properties is refused", in `storable.test.ts`, shows it.

## Later doubts

**The text of a library's own class of error reaches callers, in TypeScript.** It does, and stays so. Throwing an `Error` is the documented way to say no, as returning one is in Go, and `exceptions.test.ts` requires that of a program's own subclass.
Libraries also throw plain errors, so the class tells nothing. A stack that starts in `node_modules` would, but not in a bundle, and a program that is itself installed there would lose all its messages. The SDK's README says to catch such errors.

**With its own TLS configuration, the Go SDK does not watch its roots.** There is nothing to watch: it has no file, and a configuration in use must not change. A new connection would trust the same roots as the old one.
The option `ca` in TypeScript is the same. `Config.TLS` and [the steps for replacing an authority](../docs/operations/certificates.md) say to restart.

**A text that a node takes for a token is dropped, with its socket left open.** Both clients now [refuse to send one](bugs/socket-drops-silently.md).

## Where both SDKs are held to a fix

| Fix | Story of `TestConformance` |
|---|---|
| inner-call-wrong-receipt | `resend`, `flush` |
| answered-call-writes-later | `fence` |
| ignored-writes-spin, exception-text-leaks, state-does-not-read-back | `fail` |
| read-erases-fields | `fields` |
| evicted-handler-sees-nothing | `linger` |
| hung-handlers, pause-counts-as-overrun, call-timeout-ignored | `hang`, `blink`, `limit` |
| socket-drops-silently | `late`, `kept`, `parting` |
| lost-alarm-wakes-nobody | `loss` |

One difference remains in `fail`: a state that would not read back is an `actor_error` in Go, and an `actor_panic` in TypeScript. Neither saves anything.

That suite runs hosts. The two clients' retries are compared in `test/e2e/typescript_plan_test.go`, and a withdrawn root has `TestHostsAndClientsLeaveANodeWhoseRootIsWithdrawn`.
A reused buffer, and a close that precedes a wake on the same host, have a test in each SDK instead, since they need an order of frames that real processes do not keep.
For that reason an inner call's inquest has no story either: it has `inner-call.test.ts`, and a Go host uses the Go client's own plan.
