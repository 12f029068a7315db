# Backing up a large actor
<!-- topic: Speed -->

## The problem

A leader read each actor in one scan, since that was the store's only consistent view, and kept the result until the command had fetched it. In a review, an actor of 500 MiB took its node to 4.1 GiB,
and one of 2.1 GiB took it to 17 GiB. The command and the restore also held whole actors. An option, `--max-actor-size`, only turned that into a backup that lacked the actor.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Read pages in separate scans, and start again if the actor has saved | A busy actor would never be backed up. |
| Stop the actor meanwhile | A backup stops nobody. |
| Scan once into a temporary file | It needs as much disk again, and holds up other readers for the whole scan. |
| Keep the scan open between requests | Chosen. The store's view of a range was already a Pebble iterator under fixed layers, and could be resumed. |

An open cursor keeps Pebble from deleting old files. A leader closes one that has been idle for 10 to 20 s, and the store closes after a minute those that a deposed leader forgot.

Each page is a record of the file. A file may be a pipe, so if a leader changes in the middle of an actor, the parts so far stay there, and a reader skips them.
A restore notes where each part starts, and reads it again when the home asks for it.

## Result

One node in each datacenter, with the default cache. The actor's entries are 512 KiB of random text. Memory is the peak resident size.

| Actor | Node before the backup | Node during it | Command | Node during the restore | Command |
|---|---|---|---|---|---|
| 500 MiB | 175 MiB | 521 MiB | 57 MiB | 253 MiB | 93 MiB |
| 2,000 MiB | 239 MiB | 548 MiB | 50 MiB | 315 MiB | 65 MiB |

The peak hardly depends on the actor's size. Most of the rise is probably the store's cache of 256 MiB filling up.
