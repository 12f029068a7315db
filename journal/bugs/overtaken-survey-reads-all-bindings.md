# A survey that the feeds overtook reads all bindings

**How it showed.** In profiles of the peak with 40 million actors, half of the nodes were paging through all of a shard's bindings, minutes after setup and with no fault. That took only 0.7% of their CPU.
But a peer is surveyed once at a time, at 32 KiB a round trip. By arithmetic 2.5 million bindings then take ten minutes or more, and the survey after a declared loss, and a change of voters, wait behind that.

**Cause.** A shard surveys a peer's change log while another's feed is stuck. If that feed comes back, the shard tells the peer that it is up to date, and the peer trims its log.
The survey, which was slower or had been left, then found its place gone, and began again with all bindings.

**Fix.** It begins again from where the shard is up to date, if that is further on (`shard/directory/survey.go: onSurveyed`).

**Test.** `TestASurveyThatTheFeedsOvertookDoesNotReadAllBindings`.
