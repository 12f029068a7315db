# A share of the hosts for each shard
<!-- topic: Speed -->

## The problem

A frame to a host is a packet of its own unless that connection is busy, and a connection with few calls also pays for bare acknowledgements. So each host should hear from one node.
Release 0.3.0 gave each *node* a share of the hosts, from eight hosts a node on. That had three faults.

- When a leader moved, its actors stayed on its old node's share. Each of those 50 hosts then had a second busy connection, and at full size leaders move all the time.
- A node that led seven shards of sixteen had a quarter of the hosts. Its share passed the margin of load, and the rest of its wakes went everywhere.
- Every host had actors of all its node's shards, so none was [idle](idle-sessions.md) in those.

## The options

| | For | Against |
|---|---|---|
| Shares by node, sized by the shards that it leads | The smallest change | Each move of a leader shifts every share, and busy actors never sleep, so they would not follow. |
| Move actors after their leader | Always right | Thousands of wakes for each move of a leader, just when a node is in trouble. |
| Rendezvous hashing of hosts to shards | A new host disturbs nothing | Twelve hosts a shard on average means five to twenty, so loads are uneven. |
| **Shards and hosts divide one line evenly** | A leader takes its hosts along. Loads are even for any two numbers. | A host that comes or goes shifts its neighbours' borders by up to one host. |

Shards that start out on one node are neighbours on the line. So the rule also serves few hosts: two hosts and three nodes have four busy connections, and not six (`shard/home/share.go`).
With no leader moving and 200 hosts, it [saves few packets](idle-sessions.md#measurements). Its gain after a move has not been timed.
Load outranks it as before: an actor leaves the share if that host has a quarter more actors than another, plus 64, or is [overworked](spreading-busy-actors.md).

**Hosts on the leader's machine** are its share instead, if they are at least three quarters of an equal part, and not all. The node goes by the two addresses of the connection.
That finds a host in the same pod or network namespace, and not one in another pod of the machine. A call then crosses the network once each way where it did twice. This is tested, but has not been timed on separate machines.

## What it costs

A host's death now gives one leader all of the wakes, where it gave four. A Go host with one shard takes all its calls under one lock, as that shard's gateway does already.
After a leader's move, the actors that were beside it stay where they are until they sleep.

## What it uncovered

A test of 120 hosts that save 512 KiB each had in fact used only one node's 40. With all 120, [a dropped Save starved](bugs/dropped-saves-return-together.md).
