# One test of whether a datacenter can run an actor

<!-- topic: The protocol -->

## The problem

Five places chose a home, each by its own test. Three went by the catalog, which lists what a datacenter has *ever* run. A move also looked at versions, and only an evacuation at live hosts.
Outside tests stranded actors through each gap: [a failover](bugs/failover-to-a-datacenter-with-no-host.md), [a list](bugs/list-moves-actors-to-no-host.md), [an evacuation](bugs/evacuation-creates-actors-with-no-host.md).

## The rule

`Directory.NeedFit` says whether a datacenter is allowed and open, has a live host of the actor's version that knows tasks if it has any, and can get a lease if it fails over. `bestHome` ranks those in reach that pass.
Only proposers ask, so a stale answer costs time and never safety.

## What lost

- **Listing every hosted kind in each Renew.** That makes a list as long as the catalog in every healthy cluster, which [once stalled nodes](bugs/many-shards-multiply-hosts-work.md), and needs a flag that the list is whole.
  A datacenter names its *hostless* kinds instead. That is usually nothing, and a node of 0.2.0, which names none, is judged by its catalog as before. The name has a field of its own, since 0.2.0 takes any entry under `kind` for a host.
- **Always demanding a live host.** A kind that has been retired everywhere could then never be evacuated, nor could actors be imported while hosts are stopped. So a host is demanded only if some datacenter in reach has one.
  A failover always demands one, since the silent home may have hosts. So does [a move of an actor that needs a version](bugs/host-restart-strands-evacuees.md).
- **Leaving a lost datacenter's actor without a home until a host starts.** Its state would have one copy meanwhile. It takes a home by the catalog as a last resort.
- **Asking the holder for an orphan's version before adopting.** That is a round trip in every failover. A proposer first tries the version that the home last announced, or with no copy [the newest in reach](bugs/failover-follows-the-homes-older-host.md). If no datacenter has that, a holder goes by its copy, and the others leave the actor to the holder.

## A wrong guess

A list of hosts that changed and changed back was not sent again until the peer's next Renew but one, so a restarted host seemed gone for over a second. A Renew that shows another short list is now answered at once.

## What is left

A failover does not know of another datacenter's full disk. Nothing checks that an actor of over 512 MiB finds a host on which its kind is lazy.
