# Small gaps in access control

**Cause.** Each was a check that had never been added.

| How it showed | Fix | Test |
|---|---|---|
| A token without `move` chose a new actor's home. | A call, get-or-create or connect that names a home needs the right to move, over HTTP and in frames. Otherwise it gets `forbidden`. | `TestOnlyATokenThatMayMoveChoosesAHome` |
| Key files of mode 0666 were used without a word. | A private key that any user can read or change is refused, and so is a node's `ca.pem` or a `token-keys.json` that any user can change. The error names the `chmod`. A running node keeps what it had. | `TestKeyFilesThatAreOpenToAllAreRefused` |
| An inspection could be cached. | The answer to every GET that needs a right has `Cache-Control: no-store`. | `TestSmallGapsInAccessControlAreClosed` |
| `/console/%ff` gave 500. | It gives 404. | The same |
| Administrative actions left no line in the log. | The node that takes one logs it, with the token's subject and key. | `TestWhatAnAdminDoesIsLogged` |
| Narrowed tokens with no `sub` shared their idempotency keys, so one user could read another's saved reply. | Such a token is neither made nor accepted. | `TestANarrowedTokenNeedsASubject` |
| `--url host:port` sent the token in the clear. | A URL with no scheme is refused, as the TypeScript client already did. The Go client speaks only TLS. | `TestAURLWithNoSchemeIsRefused` |

Tokens that are not narrowed may still have no `sub`, and are then one subject. Each of them can make every call in its namespace, and no handler can tell them apart, so they have nothing to keep from each other.
Scoping keys to the token itself lost: a repeat under a refreshed token would run twice. Scoping them to its bounds lost too, since all visitors of one room would still share them.

**Tests that changed.** Those that made narrowed tokens with no subject, in Go and in TypeScript, now give one. `TestWhichTokensHaveARate` lost its case of such a token, which `TestANarrowedTokenNeedsASubject` replaces.
`TestACommandGoesToTheClusterThatIsNamed` gives its dead address a scheme.
`TestWhoMayDoWhat` sent every operation with a home, and wanted it let in. It now sends each with and without one, and wants the first only from those who may move.
Two of its steps and of `TestAnOperatorFindsAndStopsACaller`, `tellWhoCalls` and `openEverything`, place actors abroad, and now have a token that allows it.

**Cost.** These were accepted and now fail, each with an error that says what to change: a narrowed token with no `sub`; a home from a host's token, or from a narrowed one without `move`; a key of mode 0644; a URL with no scheme.

The changes to existing tests were checked independently. `tryEveryOp` is stricter, the others only give their tokens or URLs what is now required, and `TestANarrowedTokenNeedsASubject` replaces the case of a narrowed token with no subject.
