# Empty namespaces held up a new standby's seeding

## How it showed

An outside test under stress found it. With 2,000 empty namespaces and 400 writes a second, 1,000 small actors were half seeded after 90 s. Without those namespaces it took 2 s.

## The cause

A seeding that makes callers wait pauses between pages, and namespaces take turns. The pause was charged before each turn, so an empty namespace cost up to 160 ms.

## The fix

The pause is in proportion to the part of a page that was filled. The same case then took 12 s.

## The test

`TestEmptyNamespacesDoNotSlowASeeding`, in `internal/shard`, which fails without the fix.
