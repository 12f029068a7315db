# What an operator's command may believe

<!-- topic: The protocol -->

An evacuation, its cancellation, a retirement and a change of voters are each decided shard by shard, by a command that may be stopped, repeated or raced. Seven bugs came from one habit: to change a record took a majority, but to find it "so already" took only a look at a local copy, or at a status.

## The rule

1. A shard answers a command only once a majority has confirmed its record (`shard/directory/read.go: onceCurrent`).
2. A command checks one version of a record, and proposes against that version.
3. Shard 0 decides first. Its record says which of two rivals is the later, and the other shards are changed only while that stands.
4. After its first answer a command says `begun`, and from then on never overrules another. It fails with `conflict`.
5. A status says what to tell the operator meanwhile. It never says alone that a command has ended, or has been undone.

## A read is not enough

A datacenter may propose just as it is cut off. Its claim is in no majority, so no read finds it, and yet it is decided at the heal. A cancellation that had succeeded in between would be undone.
So an evacuation and a cancellation always decide a new version, which takes that claim's place.

A change of voters cannot do so: its request is repeated until every datacenter has the last version, and each repeat would make another. It needs every datacenter anyway, so it asks each for its record and its claims.
A retirement needs neither. Its end is final, and a late cancellation before that makes it fail, and say so.

## Options that lost

- **Versions in the status.** The command would carry one for each shard, and still learn of a cancellation only from whichever nodes answer.
- **One record in shard 0, which the others follow by themselves.** No command could then leave the shards divided. But leaders of different shards share nothing today, and an earlier release would not follow.
- **Refusing the second of two rivals.** The first may have been killed, and calling a change off is just such a rival.

A leader of an earlier release answers as it always did, so the rule holds once the datacenter that is asked has been upgraded.
