# What a call carries, and what the checks of JSON cost
<!-- topic: What an actor can do, and how it is seen -->

JSON [changed some inputs and results](bugs/call-alters-its-values.md) without an error. A value now arrives as it was sent, or is refused.

| Option | Verdict |
|---|---|
| Carry a `Set`, a `Date` and bytes in a tagged encoding | A Go actor and `curl` would have to know the tags. The body would no longer be plain JSON. |
| Refuse them in TypeScript's types, as for the state | Programs that compiled must still compile, and types do not reach a value that is `unknown`. |
| Let a value with `toJSON` through, typed as what that gives | A handler declares its input's type, so it would still be promised a `Date` and get a string. |
| In Go, decode numbers in an `any` as `json.Number` | Every `.(float64)` in existing programs would panic. |
| In Go, decode again and compare, as for the state | It doubles the cost of every call, and a caller's type need not be one that decodes. |
| In Go, refuse unknown fields | A caller could not be deployed before its actor. |
| **Refuse at run time, and look closely only on a cheap sign** | Chosen. |

In Go the signs are the type, which says once whether it has an interface or an unexported field; the escape `\ufffd` in the output; and a run of 16 digits in the input. An ordinary struct is never walked.
Another module's unexported fields are let go if its type also has exported ones, since the program cannot tag them, and generated types are full of them.

## Cost

`BenchmarkTypedCall` in `actor` calls one actor over TLS, with 2 or 2,000 lines of a chat (250 KB) in its state or its body. The machine was busy, and alternating runs of the old and new code differed by up to 30% either way.
So these are the shares of a CPU profile that the new checks take, which include those for [an encoding of the program's own](bugs/own-encoding-trusted.md) and for [shared values](bugs/shared-object-is-split.md).

| Go | 2 lines | 2,000 lines |
|---|---|---|
| A read of the typed state | 0.5% | 1.2% |
| A write | 0.8% | 2.6% |
| A write, with an encoding of the state's own | not profiled | 3% |
| A write, with one value in two places | 10% | 4% |
| An echo of structs | none seen | 0.5% |
| An echo of an `any` | 3% | 12% |

A state with its own encoding first paid 17%, because the walk built a path for every reference. It now gathers only addresses, and walks again if two overlap.
The comparison of a state searched each value's type for methods. That is now cached, which gives back some of the cost.

In TypeScript these are the best of 40 runs, in microseconds, of plain JSON and then of the checked form:

| TypeScript | 2 lines | 2,000 lines | 20,000 numbers |
|---|---|---|---|
| Encode | 0.6, 1.5 | 428, 906 | 201, 519 |
| Decode | 0.7, 0.8 | 560, 632 | 301, 419 |

So a small call pays about 2 µs, at both ends together. A large body costs twice as much to encode. With a client and a host in one process and no network (`bench/typed.ts`), an echo of 2,000 lines took 1.55 times the CPU, and one of 20,000 numbers 2.2 times.
Most of that is the search for symbol keys and for an array's named properties, which only calls into the runtime can see. A `raw` method pays nothing.
In the same benchmark, reads and writes of the state took 0.84 to 1.16 times what they had, which is within that machine's noise. A write of a small state with a shared object took 1.6 times.

Two things were tried there. Looking for large integers in the parsed value, and not with a regular expression in the text, took 86 µs in place of 190 for the lines, and 104 in place of 660 for the numbers. That was kept, and loading the state uses it too.
A special case for lists of numbers saved a fifth of their encoding, and was not worth its code.

Later, the check of what is sent also looked for `-0`, which saved a second walk, and the test of a number moved out of the recursive functions, so that the compiler inlines it. These are the best of 300 runs, in microseconds:

| TypeScript | Plain JSON | Checked, before | Checked, after |
|---|---|---|---|
| Encode 2,000 lines | 440 | 889 | 744 |
| Encode 20,000 numbers | 202 | 453 | 374 |
| Decode 2,000 lines | 550 | 612 | 614 |
| Decode 20,000 numbers | 290 | 433 | 326 |

Of what is left of an encoding, symbol keys take 140 µs of the lines and named properties 75, and named properties take 100 µs of the numbers. To drop those checks would let such properties vanish in silence, so they stay.
