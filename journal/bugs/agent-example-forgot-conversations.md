# The agent example forgot the conversations of release 0.1.0

**Cause.** That release's example kept its history under the keys `entry/…`. The new one has the same kind's name, and read only its table. So after a deploy each conversation looked empty, though its keys were still there.

**Fix.** A wake moves the newest 100 entries into the table, which is all that the model is shown. An alarm moves the rest, 100 at a time. They get negative IDs, and so come before anything that is said meanwhile.
The new example has no step that it schedules for later, so an old one's alarm does nothing more than that.

**Test.** The last in `examples/agent/agent.test.ts`, which found no entries before.
