# A read shut a newer backup out, if the restored one had a journal

**How it showed.** A backup catches an actor amid a large write, and is restored. One read wakes the actor. A newer backup was then refused, because the actor had "written since".

**The cause.** The host finishes or deletes a journal by itself, and the home took those Saves for a handler's writes.

**The fix.** A Save that writes or deletes a part changes nothing that a handler can see, and no longer counts. The one with the mark still does.

**Test.** `TestOnlyAJournalsCommitShutsOutABackup`.
