# Spreading sockets after a restart
<!-- topic: Speed -->

## The problem

After one node's restart, 33,000 sockets lay 16,241, 214 and 16,545, and stayed so. A broadcast's latency is a round of the fullest node's sockets, so that is half as long again.
After a rolling upgrade the first node has most and the last none.

## The options

A node can only close a socket, which P8 allows but its user notices. It cannot say where the client goes next.

| | Verdict |
|---|---|
| Give each socket a longest life | Not built. It closes every socket for ever, also where nothing is wrong. |
| Close some whenever a node has more than the mean | Not built. If clients know one address, or a balancer goes by their own, it never ends. |
| Refuse new sockets at a full node | Not built. It fails clients that have no other address, and moves none that stay. |
| Name the emptier node in the close | Not built. Browsers come through a balancer, and old clients would not read it. |
| **Close some for ten minutes after a neighbour's start, as far as that is seen to help** | Built (`cluster/balance/sockets.go`). |

Behind a balancer that chooses at random, moving one socket to the newcomer costs as many closes as there are nodes. To fill it wholly would close every socket once.
So the rule aims only at the harm: it stops once a node is within 15% of the mean. With eight nodes or more, one restart never starts it.

## Wrong guesses

- The first rule allowed closes in proportion to the newcomer's count. A newcomer with 5,000 users of its own would have cost its neighbour 30,000 closes for nothing.
- The second went by how far the node's own count had fallen. But each node receives what the others close, so two of them took turns, and a model of it had not finished after ten minutes.
  It now goes by the lesser of what the newcomer has gained and what all the others have lost.
- In a cluster that had just started, every node was a newcomer. As a board went live, each node compared its count with its neighbours' of a second before, and **closed a socket for nothing.** The model had no such start, and the first real run showed it.
  A node now begins only if it already has sockets when a neighbour appears.

## The result

With 30,000 sockets on three nodes, and clients that choose a node at random, one was killed and started (`go run ./experiments/fanout -sockets 30000 -restart 200s`).
They lay 13,412, 2,816 and 13,772 after 5 s, and came to rest at 11,465, 7,057 and 11,478, at about 130 closes a second. No socket skipped a post.
The final rule came to rest at 11,481, 7,037 and 11,482 after two minutes, in one more run, and closed none while the board went live.
