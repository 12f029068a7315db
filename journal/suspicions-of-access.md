# Suspicions about access and operations
<!-- topic: Knowing that it is right -->

The reviews of security and of operations ended with leads that came from reading alone. This is what became of each. None of the fixes costs speed.

| Suspicion | Verdict | Test |
|---|---|---|
| A post's `except` and `reason` wait uncounted for a socket that does not read. | **Real, and fixed.** A socket counted only the data of its first 64 KiB. It now counts the whole post. | `TestAllOfAPostCountsWhileItWaits` |
| A host's `Reply.host`, `id` and `home` may be 2 MiB long, and leave as headers that nobody is charged for. | **No longer so.** `wire.CheckFromHost` bounds the first two, and the gateway replaces the ID and the home. | |
| A native listing keeps its body of 2 MiB while it waits. | **Real, and fixed.** A body over 4 KiB gets `too_large`, and the request itself is not kept. | `TestAListingKeepsNoLargeBody` |
| A tenant whose hosts ignore rings holds up every namespace's alarms. | **Real, and fixed** with [the other limits that tenants shared](bugs/limits-shared-by-tenants.md). | `TestOneNamespaceCannotHoldUpAnothersAlarms` |
| A host can write a time that makes an inspection panic. | **Real, and fixed.** Such an actor could not be inspected. A later time than the year 9999 is shown as its end. | `TestAnyTimeThatAHostWritesCanBeInspected` |
| `--url` with no scheme sends the token in the clear. | **Real, and fixed** with [the small gaps](bugs/small-security-gaps.md). | `TestAURLWithNoSchemeIsRefused` |
| `berth cert issue --days 0` succeeds. | **Real, and fixed.** It is refused, and the node's key is left alone. | `TestACertificateLastsAtLeastADay` |
| An add or a removal of a node whose answer was lost takes effect only with the next. | **Real, and fixed.** The leader of shard 0 gives its own node the stored roster when a change commits, and as each term begins. The node spreads it as any other. | `TestAChangeOfNodesTakesEffectThoughItsAnswerIsLost` |
| `roster.json`, `origins.json` and `blocked.json` of an earlier cluster are believed. | **Real, and fixed.** The data folder has a new file, `owner.json`, that names the cluster. A node refuses another cluster's folder before it reads or writes anything there, and `--create` refuses one with any of these files. | `TestFilesOfAnEarlierClusterAreNotBelieved` |
| A second replacement of the authority goes on with the old key, since `next` exists. | **No longer so.** The documented steps end by removing `next`. | |
