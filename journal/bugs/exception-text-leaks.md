# The text of an unexpected exception reached the caller

**How it showed.** The text of a panic, or of an unexpected exception, went to the caller, or into a socket's close. It could hold secrets, such as a database's URL.

**Cause.** Both SDKs used that text as the detail of `actor_panic`. TypeScript also took Node's own errors, and any thrown object, for a handler's way of saying no, and sent those as `actor_error`.

**Fix.** `actor_panic` has one fixed detail in both SDKs, and the text and stack go to the host's log. In TypeScript it now covers every error of the language, those of Node (with an `errno`, a `syscall` or a code `ERR_…`), and thrown values that are neither an `Error` nor a string.

An error that a Go handler returns still reaches its caller. So does any other `Error` in TypeScript, since nothing tells a library's class from the program's own. A handler that lets a library's error out has given it to its caller, in either language.

**Tests.** `TestTheTextOfAPanicGoesOnlyToTheLog` in `actor/actortest`, with a mutant; `exceptions.test.ts`; and the story `fail` of `TestConformance`.

**Cost.** A developer reads the host's log to see what went wrong. That includes TypeScript's refusals of a state that cannot be saved, which are a `TypeError`; tests that looked for their text in the caller's error now look in the log.

**What a review found.** Some of Node's own errors have none of those marks, and still reached the caller: that of a child process, with its command line and output; `MODULE_NOT_FOUND`, with the host's paths;
and a `DOMException`, such as the one in which `structuredClone` quotes a function's source. They are now `actor_panic` too, and `exceptions.test.ts` failed before that.

The changes to `late.test.ts` were checked independently. Each case requires the same pattern as before, in the log, and the code `actor_panic`.

In Go, the error for a state that does not decode had the decoder's text, which may quote a saved value, such as a number that is too large or a string that is not a time.
That text now goes only to the log. `TestAStateThatDoesNotDecodeIsNotQuotedToTheCaller` shows it, with a mutant.
