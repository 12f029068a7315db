# A release runs beside only its predecessor
<!-- topic: Exposing it, and operating it -->

**The problem.** Until 0.3.0 a node ran beside the nodes and hosts of every earlier release. Six known issues needed such a program, and five of them were wrong answers:
an old host does not look for the records that a new one leaves, and an old node drops the fields that name a call's work. Each page tells of fixes that failed, since an old program cannot be changed.
Keeping actors from old hosts took a type of its own, and branches in placement, reservations, imports, the choice of a home and the gateway's routes.
Every redesign would also have had to be tested beside three releases.

**The decision.** Nodes and hosts before 0.3.0 are refused from a node's first start. What any release stored still opens.

## When to refuse a host

| Option | Why not |
|---|---|
| Only after `berth upgrade finish` | The wrong answers, and all the code against them, would stay for the time before it, which has no bound. |
| Refuse the folders of 0.1.0 and 0.2.0 too | It ends no bug. Their readers are small, and a backup may be years old. |
| **From the start** | Chosen. Hosts are upgraded first, which 0.3.0's nodes allow. |

## How to tell

The first guess was to raise the protocol. But 0.2.0 and 0.3.0 both speak protocol 8 and send the same `Hello`, in both SDKs, so that would refuse the hosts that must go on working. No greeting names a release.
What differs is a connection's first heartbeat: 0.2.0 added `knows_tasks`, and 0.3.0 `keeps_alarm_keys`. The node dismisses a host that lacks either, before any leader hears of it (`wire.Heartbeat.NeedCurrentSDK`).
Old hosts already log a dismissal's text and keep dialling, so the message reaches whoever runs them.

## Nodes

Refusing only hosts would have left [one wrong answer](bugs/chain-charges-again.md), which a node of 0.2.0 causes by itself, in a mixture that no test runs any more. So a link needs `wire.OldestPeer` too, whatever the cluster's version is.
A refusal changes nothing on the disk. A cluster of 0.2.0 either goes through 0.3.0, or stops whole and starts with the new binary.

## What stays, and why

| Code | Why |
|---|---|
| The branches for cluster versions 1 and 2 | An old folder resumes at its version, and so may a cluster of 0.3.0 that was never finished. |
| Protocol 7 for clients, with `InFirstProtocol` | An old client causes no wrong answer, and is often the hardest program to reach. It is 15 lines. |
| Telling a lost datacenter of any release to stop | Otherwise it would serve beside the actors that were adopted. |
| What the SDKs do beside old hosts and nodes | Hosts are upgraded first, so new ones meet them under the old nodes. |
| The fields `has_old_host`, `predates_tasks` and `named_call`, and `knows_tasks` in a stored session | Nodes of 0.3.0 send or read them. |

## What it does not cover

These follow from reading, and were not tried.

- An operator who skips the first step still has old hosts on the old nodes, where they behave as under 0.3.0. A new leader inherits their sessions, which end within one lease, and no longer knows to keep actors from them meanwhile.
- A receipt that an old host wrote lacks what a new one would have put in it, for the 10 minutes that it lasts.

## Tests

`TestHostsBeforeTheLastReleaseAreRefused` runs the real hosts of both releases in both languages, and then their clients. `TestNodesBeforeTheLastReleaseAreRefused` puts an old node between two new ones.
`TestWhatEachReleaseStoredOpensWhole` and `TestWorkUnderWayGoesOnAfterAnUpgrade` take each release's folders, receipts, alarms, tasks, copies and backups to `finish`.
The tests of mixed nodes now start from 0.3.0 alone. Those of sockets, tasks and faults had started only from 0.1.0, so the upgrade that mattered had lacked them.
