# Two ordinary ways of giving a token failed obscurely

**How it showed.** An outside test gave the command line a `BERTH_TOKEN` that ended in a newline, and got "invalid header field value". A TypeScript host said "this needs a token" of a file in UTF-16.

**Cause.** Go trimmed only a token that came from a file. TypeScript trimmed any, but read every file as UTF-8.

**Fix.** Go trims every source's token, and names a character that cannot be in one (`net/bearer/bearer.go: tidy`). TypeScript follows a byte order mark, as Go does.

**Tests.** `TestATokenAsItIsPastedWorksOrIsExplained`, and `token-file.test.ts`.

**Cost.** None.
