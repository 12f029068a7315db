# The two hosts' cores treated three socket events differently

The first 21 stories of [the shared transcripts](../transcripts.md) were run on both cores. Eighteen agreed, and these did not. None was known to have harmed a user.

| Story | Go | TypeScript | Now |
|---|---|---|---|
| A connect comes again after its receipt has expired | Ran the hook again, and started the connection's numbers from 0, so that its messages could have been handled twice | Refused it | Both refuse it |
| A message that has been handled reaches a generation that has just loaded | Ran the hook for waking first | Answered at once | Both answer at once |
| A broadcast while every connection is closing | Posted nothing | Saved a post for nobody | Both post nothing |

The first needs an attempt that is 30 s late, which no gateway makes. The tests are those stories, in `test/transcripts/sockets.txt`.
