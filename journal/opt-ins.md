# What is off by default, and why
<!-- topic: Exposing it, and operating it -->

A default must be right and safe for a program that has read nothing. So a switch is off if it gives up a promise, discards data, changes what a client must understand, or needs something that only its user can supply.
Each says so where it is declared. Where both SDKs have one, this list gives its name in Go.

| Switch | Gains | Is off because |
|---|---|---|
| [`Replicated`](replicated-calls.md), for a call or a kind | An answer outlives its datacenter. | It costs a round trip, and fails in a cut. |
| [`AutoFailover`](automatic-failover.md) | An actor goes on elsewhere with no operator. | It stops in a cut, for reads too. |
| [`Lazy`](loading-on-demand.md) | An actor of any size wakes at once. | A miss costs a round trip to a node. |
| [`BoundSockets`](bugs/late-send-leaves-gap.md) | A program may keep connections in memory. | Sockets close with each generation. |
| [`ResumeTasksAfterLoss`](tasks.md) | Tasks go on from older state. | Finished steps may run again. |
| [`CopySharedValues`](bugs/shared-object-is-split.md) | A value that is held twice can be changed in one place. | The program may have meant both. |
| [`SendEphemeral`](ephemeral-messages.md) | No disk is touched. | The message may be dropped. |
| [`TuneCollector`](memory-budget.md), in Go | It saves CPU time. | It changes the whole process. |
| [`BERTH_HOST_CHECK_STATE`](bugs/late-write-is-silent.md), in Go | More late changes are reported. | Each call decodes the state again. |
| `BERTH_NODES_FILE` | A restart finds nodes that have all changed their addresses. | It needs a writable file that lasts. |
| [An authoritative lookup](bench.md) | The answer is never stale. | It may ask other datacenters. |
| [`berth-heartbeat`](socket-failures.md), [`berth.mark-closes`](bugs/actors-close-passes-for-echo.md) | A client notices a vanished node, and tells its actor's close from an echo. | The client must take the extra bytes out. |
| `berth-refusal=close` | A page can read why it was refused. | A refused socket seems to open. |
| [A namespace's `--datacenters`](residency.md) | State stays inside a border. | Callers elsewhere get no nearby home. |
| [`berth restore hold`](bugs/hold-comes-too-late.md) | A newer backup is not shut out. | Actors wait for an operator. |
| [`berth restore release --afresh`](bugs/lost-alarm-wakes-nobody.md) | Actors with no hook start again. | A hook that writes shuts its backup out. |
| `berth restore --overwrite` | A program's mistake is undone. | Acknowledged writes are discarded. |
| `berth restore --as-new` | Destroyed actors' state comes back, as [imports](importing.md). | It undoes every destroy since the backup. |
| A node's [`https`](following-the-page.md), [`notice_ms`](deploys.md) and [`disk_mb`](full-disk.md) | Privacy, time for a load balancer, and room for other programs. | Each depends on the node's surroundings. |
| A node's [`open` and `origins`](tokens.md) | No tokens in development, and one page for all namespaces. | They let more callers in. |
| [A host's `--metrics`, and the export of traces](observing.md) | The process can be watched. | One opens a port, and the other needs a collector. |

The gains of the four with no page of their own were not measured. Arguments that only say what a request or command is to do, such as `--json`, `--yes` and `NoCreate`, are not listed.
