# The word that a node was off outlasted its return

**How it showed.** An operator said that a node was off, and within 15 s it came back, made commits with a second node, and went again. The second came back on an old disk.
The third still held the operator's word, and took the shard over without those commits. `TestWordThatANodeIsOffEndsWhenItAnswers` showed it once a change to the founding had shifted its timing.

**Cause.** The word ended only at a node that had heard the returned one answer. That is asked twice a second, and not at all across a dead link.

**Fix.** A question from the named node ends the word too, and it cannot join without asking every member. For a node that is out of touch meanwhile, the word also ends once any other turns out to have restarted since it was given.
A disk can go back only with a restart (`store/vouch.go`).

**Tests.** That one, and `TestWordThatANodeIsOffEndsWhenAnotherRestarts`, in `internal/store`.

**Cost.** If a node starts just after `berth dc vouch --off`, the command must be given again. One more field in the store's answers.

**Found in review.** A restart was judged by clocks, with 5% allowed for drift in favour of the word. So a node that restarted 0.35 s after the word, and was first heard 11 s later, passed for one that had been running.
That was long enough for the named node to return and commit. Each answer now says whether its process has been given such a word, and one that may have restarted, and has none, ends it.
The tests are `TestWordThatANodeIsOffEndsWhenAnotherMayHaveRestarted`, and for the other side `TestWordThatANodeIsOffOutlastsAnEarlierRestart`. It costs one more field in the store's answers.
