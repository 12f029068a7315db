# Actors that move between backups, and actors that fail in one
<!-- topic: Exposing it, and operating it -->

## The problem

Each datacenter is backed up by its own command. An actor that moved from A to B after B's backup and before A's was in neither file, and nothing said so.
A test that moves an actor just before each turn lost it in all six orders of three datacenters.

## What was chosen

A move's binding records when the actor last left each datacenter. A datacenter's backup covers three sets of actors:

1. Those that are homed there.
2. Those that left it within the length of a round (`--round`, a day by default).
3. Those for which it holds the copy of a move, but has not heard the decision.

The leader lists the second and third by location, and the command reads each from its present home, following further moves.

That leaves no gap. Take the last of the actor's successful moves that was proposed before the round began, and call its target T. If there is none, T is the actor's first home.
A move is proposed only once its copy is durable at the target, so when T's backup reaches the key, T either has that copy (3), or knows that it is the home (1), or knows of a later move.
That later move was proposed by T after the round began (2). In each case T's file has the actor, or names it as failed. The argument compares only T's clock with itself.
A clock that steps forward shortens the round by as much.

Two races needed care, and each has a test. An actor can leave between the scan of its binding and that of its state, so a missing state makes the leader read the binding again.
And the new home may not have heard of the move when the command asks it, so it then reads the key from a majority.

It costs six bytes in a binding for each datacenter that the actor has left, and a second copy of each actor that moved in the last day. Calls pay nothing.
The backup of A also reports failures while B cannot be reached, if actors went there that day.

An actor whose move A has proposed is read from the target too, even before A hears the decision. The other datacenters can finish the move without A, and the actor can then save more.
At first A's backup kept the state as of the move, which broke the promise that a backup has all that was acknowledged before it began (seed 18691789674561). Since the newest file is restored first, it could also have displaced a better copy.
The cost is that while A is cut off, its backup names such an actor as failed.

## Options that lost, on paper

- **The old home keeps the state until its next backup.** A cluster that takes no backups would keep every copy for ever, even of destroyed actors. Backups would also have to write, to say that they had finished.
- **An actor's first home always covers it.** That needs no clock, but each actor that has ever moved is read over the wide area in every round, and its data returns for ever to a region that it left.
- **Pause moves during a round.** An abandoned round would block them, and a cut-off datacenter would not hear of the pause.
- **One command for the whole cluster.** All state would cross the wide area, at a round trip for each page.

## One actor's failure

The limits of a Save, of the restore's route and of the leader's check were three unrelated constants: 8, 6 and 10 MiB. They now derive from `wire.MaxSave`, and an entry larger than a page travels alone.
The leader, the restore and `verify` share one test of what can be restored. A first guess was that moves and loads had the same bug. They do not: a page is 256 KiB plus one entry, which fits a frame and a batch.

A restore gives up on single actors, and a leader answers after 3 s with the verdicts that it has. Once a shard has failed every request for 30 s, its other actors get one attempt each, so that they do not hold up the rest.

A backup records the actors that it could not read in the file, and still replaces the previous file. Otherwise one tenant could keep everyone's backup from ever being renewed.

Large actors have [a page of their own](large-backups.md).
