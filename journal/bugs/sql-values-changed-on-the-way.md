# SQL arguments and results changed on the way

We sent unusual values and parameters through both SDKs. These gave a wrong result with no error:

| Input | What happened | Now |
|---|---|---|
| `update t set v = $2 where id = $1` | The arguments were swapped. To SQLite `$2` is a name, and names are numbered as they appear. | It is refused, with the advice to write `?2`. |
| A Go string that is not UTF-8 | It was stored, and TypeScript read it back with U+FFFD. | Go refuses to pass it, and TypeScript to read it as text. |
| `-0` in TypeScript | It was passed as the integer 0. | It is passed as a real. |
| `pragma temp.user_version=5` | It lasted only as long as the connection. | It is refused. |

**Tests.** `TestValues`, `statements.txt` and `sqlite.test.ts`. Each case failed before.
