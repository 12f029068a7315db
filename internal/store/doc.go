// Package store replicates each shard's data inside one datacenter, on three
// nodes or one, and knows nothing of what the data means. A shard's leader hands
// it a batch, and hears when the batch is committed.
//
// It guarantees that:
//
//   - A term is Elected at most once, and only when its Reader shows every batch
//     committed before it. That term's batches then commit in order, without gaps,
//     until it is Deposed.
//   - If a batch is reported Committed, no later term had been Elected when the
//     batch was proposed. An empty batch therefore confirms leadership.
//   - A committed batch survives any crashes, and one old or empty disk. A shard waits for a
//     missing voter that may have the only copy, until an operator says that it is off.
//   - Disks never vouch for themselves, since an old one looks just like a current one.
//     Unless a running replica vouches for those that restart (rejoin.go), the shard goes
//     on from the best disk that is left (takeover.go) and reports itself as Suspect.
//     Its terms may then repeat lost ones, and its caller must ask outside what was lost.
//   - Two groups of replicas never commit for one shard at the same time.
//   - All that holds while replicas move from node to node. See Reseat.
//
// Every shard is a Raft group. All the groups of a node share one loop, one synced
// log (package raftlog), one Pebble (package state) and one packet per peer. The
// logic, in node and replica, has no goroutines or clocks; Store supplies both.
//
// # A follower that is behind
//
// Each packet between two stores says how many bytes of entries have arrived, and how fast its sender can take more.
// That rate falls as its flushes fall behind, and also limits its own proposals. Appends wait for both, while
// heartbeats and votes never do (flow.go). A slow follower holds up only its own appends. If a leader or both followers
// are slow, commits take longer, and admission refuses work.
//
// A leader keeps the log for a peer while replaying it is cheaper than a snapshot, and beyond that while the peer is
// making progress (retain.go). It reads old entries on another goroutine. It slows its proposals only for a follower
// that would otherwise never catch up, and that manages at least half of the rate (retain.go: tickThrottle).
//
// A node receives one snapshot at a time from each sender, and at most three, each as a stream of chunks on the bulk
// connection. A transfer outlasts an election, and is installed when the present leader confirms that its log goes on
// from there (snapshot.go). Only the window of chunks limits its rate, since a slower catch-up refused more calls
// (journal/catching-up.md), but both ends charge it to their node's budget. The node gets its shards back once all its replicas have caught up. The measurements:
// journal/catching-up.md.
//
// # Old and empty disks
//
// An old disk looks just like a current one, so disks never vouch for themselves. A running voter does, or the other
// datacenters do.
//
//  1. A running voter. A replica that starts takes no part in Raft until it has heard from the other members, one of
//     which has been running and holds a short lease (rejoin.go). Nobody vouches for two. The lease rules out a process
//     that has just thawed. So that one voter is enough, a leader suspends another that has been silent for 5 s
//     (swap.go).
//  2. The other datacenters. If no voter can vouch, every voter, and all but at most one of the datacenter's nodes,
//     leave the old Raft group, and the newest disk starts a new epoch (takeover.go). Only an operator can leave a
//     voter out (vouch.go; see journal/missing-voters.md). Disks are compared by their lives before their epochs
//     (lives.go). Questions go round a dead link (relay.go). Its leader then takes a new life, and asks the other
//     datacenters what they have seen, before it votes or serves (shard/directory/rejoin.go).
//
// A replica that returns with commits which the new epoch lacks reports that loss, and is refilled (epoch.go). Before
// it gives up any such entry, committed or not, it copies itself to a folder of its own (setaside.go), from which an
// operator can make a backup (salvage.go, shard/home/salvage.go).
//
// All that assumes one process for each node at a time. So a node links only with the process that answers at another's
// address, and tells any other to stop (node/occupant.go). Neighbours tell each other of each new link, so that none
// keeps an old connection to another process. One that loses its link in that way starts again.
package store
