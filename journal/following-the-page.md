# Following the operator's page
<!-- topic: Exposing it, and operating it -->

Each feature had been shown under `berth dev`, which makes its own folders and knows every address. Nobody had taken one cluster from `berth init` through all of them.
So [the page](../docs/operations.md) was written by someone who had built none of them, and then followed.

## The snags

The first five were suspected from the code while the page was being written, and then brought about on five nodes. Each lies between two features that worked.

| What happened | Now |
|---|---|
| A renewed certificate lost the plan's `"hosts"`, so a load balancer's name would have stopped verifying. | `cluster.json` keeps them. |
| `berth token key` left the copies in the nodes' folders. An added node lacked the new key, and a rebuilt one would have trusted a withdrawn key. | It writes them all. |
| Once the first node was removed and its folder deleted, as the page said, `berth node add` told the cluster of a node and then could not write its folder. | A removal unlists the node, and an addition checks first. |
| With the first node frozen, `berth status --dir` failed after 10 s, and asked no other. | A node has 2 s to take a connection. With a machine destroyed, it answered in 2.4 s. |
| `declare-lost` and `override` took `--node`, where all others take `--url`. | `--url`. |
| A node's disk was inside its folder, which a secret or `/etc` cannot hold. | `berth node --data`. |
| Of a dead node that was being removed, `berth status` said to start it, to leave it running, and that it would be rebuilt in five minutes. | It says to wait. |
| A backup of 10 MB took 0.9 s beside its node, and 7, 9, 10 and 16 s from 65, 75, 90 and 150 ms away. | The page says where to run it. It asked one question at a time then, and now [asks twelve](backup.md#at-fifty-times-that-size). |
| With two nodes down, `berth restore hold` fails, since it cannot tell their shards. | The page says so. |

The pages also had the wrong number for the folder's format, the wrong port for Prometheus, a loop whose `curl` could not verify HTTPS, and a claim that a disruption budget holds back a rollout.
Replacing the authority left the old root in the nodes' folders. `TestTheOperatorsCommandsExist` now parses every command on the pages and in `deploy`. It would have caught none of these.

Not mended: at this light load the nodes logged `compactions are behind: writes wait` 185 times, mostly during setup, and on one machine about once for each stop. Nothing waited that we could see.
And a datacenter that is replaced after its actors were restored elsewhere is still told to restore them.

## On one machine

Fifteen nodes with 12 shards, tokens and HTTPS, under `peak.json` at scale 0.002 for 280 s, on a busy 32-core machine. We did the routine work that is listed below, and also replaced the authority.
None of 183,420 operations failed, and there was no violation. The runbook followed with no load, and with 24 counters in each datacenter, all of which kept their counts.
That included two empty disks at once, an override with the node's own disk and one with an empty disk, and a datacenter that lost only its disks.

## On 23 machines

At `cf4221b`, with 24 shards, tokens and HTTPS. Five sites had the design's round trips. Each had three nodes of one core, and a machine of two for a host and a generator. There were two spares and the operator's.
They had no systemd, so a script stood in for `systemctl`. Folders went by HTTP and not by `scp`, and the loop that restarts nodes ran on each in turn, with no `ssh`.
Each run was `peak.json` with another length, at 1,637 operations a second. **That is half a percent of the peak, and a node held about 200 MB,** so the times say little of a full one.

    berth bench FILE --scale 0.005 --cluster cluster.json --run NAME --start-at TIME --origins DC --part DIR
    berth bench merge DIR... --skew 50ms

**Routine work,** in 330 s. Of 540,433 operations none failed, and there was no violation. The number was 19.8 ms. The slowest call was 386 ms over its floor, and the slowest destroy took 3.1 s.

| | Took |
|---|---|
| Add a node, until it had 18 replicas and led 6 | 33 s |
| Remove a node | 26 s |
| Restart all fifteen, with datacenters side by side | 17 s |
| Deploy every host at a new version | 2 s |
| Back up each datacenter | see above |
| Renew every certificate; add a key, replace every token, and withdraw the old key | each node had taken them up within 2 s |

**A lost disk, and then a lost node,** in 120 s. The checker was told of neither. No operation failed, and there was no violation. The slowest call was 854 ms over its floor.
The emptied node was ready 4 s after its start. The other's machine was destroyed; a spare was added, and 34 s after the removal it had all 24 replicas.

**A lost datacenter,** in 90 s. Its three machines were destroyed and its host killed, 16 s after its backup began. Nine seconds later the operator held, declared, restored and released, in 6 s.
Of 8,033 actors, one had been destroyed since, and the rest were restored. There was no violation. 192 operations failed, all excused and none after the release: 111 for want of their home,
and 81 as `state_lost`, which is how that build's record also wrote `held_for_restore`.

Then, with no load, three new machines replaced that datacenter, and were ready in 10 s. In another, one node was destroyed and one emptied. Ten seconds after the override every shard served, and ten counters had their counts.
We had no spare left to go on from there; on one machine we did.

## The files in `deploy`

- **`--create` in Kubernetes.** An init container or a Job can run again, on a volume that has been replaced. So it is a bare pod with only a `generateName`, which `kubectl apply` cannot take.
- **A secret for each pod** can be chosen only by `subPathExpr`, which is never renewed. So each pod mounts all of its datacenter's.
- **A host's unit is a template whose instance is its version,** so the new one can be ready before the old one stops, on one machine.

The units passed `systemd-analyze verify`, and ran under systemd 252 in QEMU, with one node for each datacenter. Buildah 1.28 built the Dockerfile with no network, on Debian with Go 1.26 under the name `golang:1.26`;
a node of the cluster above then served from the image as its own user, and drained on SIGTERM. The manifests were decoded by client-go 0.36 in its strict mode, which refused a misspelt field. No Kubernetes has seen them.
