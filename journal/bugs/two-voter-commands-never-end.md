# Two commands that named different voters undid each other for ever

**How it showed.** An outside test of growth ran two at once, with 12 shards. Neither had ended after 90 s.

**Cause.** Each repeated its request in every shard, so the shards never all agreed.

**Fix.** Shard 0 decides first. Once it has taken up a command's voters, that command only follows it, and fails with `conflict` if it takes up others: [the rule](../commands.md).

**Test.** `TestACommandThatSucceedsHasDoneWhatItSays`.

**Cost.** A field `begun` in the request and its answer.
