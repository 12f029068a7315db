# One tenant could use up a shard's limits

**How it showed.** A tenant whose host took no closes filled a gateway's 65,536 sockets. One whose host ignored orders to stop filled a home's 1,024 destroys, moves and reschedules.
One whose host died with 8,192 calls unanswered filled its suspects, so another namespace's poison call killed host after host. And one user's `Flow` frames disconnected the host of all the others.
A search for the same mistake found that a tenant whose hosts ignored 12,000 alarms held up every other namespace's.

**Cause.** Those limits were for a whole shard. A gateway passed on every `Flow`, and charged nobody for it.

**Fix.** Sockets, changes, restores, suspects, alarms being rung and the quarantines that the status shows are counted by namespace, under the rule that requests and streams already had (`valve.Weigh`).
Once a limit is reached, it refuses only a namespace that has an equal part or more. The rule for connections, four fifths of what is free, lost: it takes a fifth from a namespace that is alone, and five tenants would leave a sixth nothing.

Namespaces take turns to have their alarms rung. The cursor that follows the clock passes over those of a namespace that has its part, 100,000 a second, and leaves them to the cursor that goes back.

A gateway passes a `Flow` on if it is the first, cancels, takes a quarter of the window, or follows the last by half a second. An honest reader sends no others. The rest are charged as refused requests.

**Tests.** `shared_limits_test.go` in `internal/shard` and `test/hostile`, `TestEachNamespaceGetsItsPartOfALimit` in `internal/base/limiter`, and `TestAReaderCannotFloodAHostWithFlows` in `internal/gateway`.
On a cluster, in the soak, `TestOneUsersFlowsCannotDisconnectAHost`.

**Cost.** With n namespaces that each take all they can, a shard holds up to 1 + ln(n) times a limit.

Alarms that are tried again were [fixed later](late-alarms-wait-for-others.md).

## Saves

A host that wrote faster than the disk made its shard's leader congested, which then dropped every namespace's frames. Saves that wait to commit are now shared by the same rule, up to half of what makes a leader congested.
A fixed rate would be wrong for most disks, while this bound lets each namespace go as fast as the disk does. `TestOneNamespacesSavesCannotShutOutAnothers` shows it.

**Cost.** A namespace has 8 MiB of Saves on their way to a shard's disk, where it could have about 16. Its neighbours' writes still wait behind those, since a shard has one log.
Three or more namespaces that flood one after another can still make a leader congested until their first Saves have committed.
The bound also let [some Saves starve](dropped-save-starves.md).

## One user and its namespace's account

One narrowed token could hold all the memory for its namespace's large payloads, and fill the line for CPU time with 2,000 connections. Each subject of such tokens now gets a fair part of that memory, and one place in each line (`net/limit/users.go`).
`users_test.go` in `internal/net/limit` shows both.

**Cost.** A user that is alone gets four fifths of the account's memory. While CPU time is short, its connections pay one at a time.

## A flood of handshakes

This is [still open](handshake-flood-shuts-out-newcomers.md). Until its handshake has been paid for, a connection has shown nothing but its source address. If a flood has the same address as honest newcomers, a node cannot tell them apart,
and any order serves each newcomer with the same chance as each of the flood's connections: [three were measured](../charging-before-parsing.md). Taking addresses from a balancer would help only until the flood has many of them.
Connections that are open are not affected, and a newcomer that is turned away has sent no request, so it can safely try again.

## Checked independently

`TestMessagesThatWaitForTheirActorShareThatRoomToo` was changed for [closed sockets](closed-sockets-keep-memory.md), and is as strict as before.
