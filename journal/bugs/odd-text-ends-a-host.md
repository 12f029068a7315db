# A value that was not a string could end a TypeScript host

It came with [the generated codec](../typescript-codec.md), and was never released.

**How it showed.** A handler in plain JavaScript called `c.broadcast("hi", { except: [id] })`, with an ID where a connection belongs, or `connection.close(1000, Buffer.from("bye"))`. The package `ws` gives a close's reason as such a `Buffer`.
On a running cluster, either ended the host's process with a `TypeError`, and so stopped all of its actors.

**Cause.** The protobuf library turns any value of a text field into a string. The generated code trusted the types. A Save is encoded after its handler has returned, so the exception counted as the host's own.
The test that compares the two codecs drew only values of the right types, and `TestCluster` encodes no Save.

**The fix.** The codec converts as the library does. Checking each argument in its handler would have mended these two, but any that we overlooked would still have ended the host.

The same inputs showed two more faults:

| Input | What happened | Now |
|---|---|---|
| An ID in `except` | With the library it left nobody out, so the message reached the very connection that it was to be kept from. | The handler gets a `TypeError`. |
| An `idempotencyKey` that is a number, or `null` | In a frame, 7 threw a `TypeError` and 0 was dropped, so two calls under the key 0 both took effect. Over HTTP numbers worked, but `null` was the key `"null"`, which all such calls shared. | A number is its digits, and `null` is no key, in both transports. |

**Tests.** One each in `codec.test.ts`, `message-length.test.ts` and `framed.test.ts`. All three failed before the fix.
