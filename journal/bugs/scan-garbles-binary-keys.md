# A TypeScript scan garbled the binary keys that Go had saved

**How it showed.** An outside test of actors' state found it, after a deploy that changed a kind's language. A scan gave one name for 128 different keys. Their deletes did nothing, and their puts overwrote each other.

**Cause.** `toText` turned each bad byte into U+FFFD. It did so in JSON values, attachments and alarms' names too.

**Fix.** It throws at what is not UTF-8. An alarm with such a name still runs, and only a read of its `name` throws.

**What lost.** An escape for such bytes, which `get` and `delete` would take back. It would be a new feature, and those strings could not be sent to Go.

**Test.** "what Go has saved that is not UTF-8 is refused, and not altered or skipped", in `random-values.test.ts`.

**Cost.** One more pass over text that is not ASCII. Rewrite such keys in Go before a kind changes its language.
