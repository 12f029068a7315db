# The console
<!-- topic: What an actor can do, and how it is seen -->

![The overview, under the demo load](../docs/images/console.png)

## No build

`go run ./cmd/berth dev` must work with nothing built first. That allows a committed bundle with a check that it is fresh, or modules served as they are written.
We built only the second: a bundle puts unreadable diffs in every change. The price is no types, and `dom.js`, 90 lines that turn a description of the page into changes to it.
It has no way to set markup, and the security policy requires Trusted Types, so a key or a state can only be text. All of it is 100 KB, of which the land is 16.

## Whom to ask

A node cannot see across a cut. From the majority's side, a cut-off datacenter looks dead, which hides the very thing that the demo is about: it goes on serving its own actors.
So under `berth dev` the page asks one node, and then any running node that the first did not hear from. The widest view says what is wrong, and the others fill in.
That is one request a second when all is well, and one more for each side of a cut. It also means that nothing special happens when the node that it asks is killed.

![One datacenter cut off, and one link cut one way](../docs/images/console-cut.png)

A production node's page has only that node. When it is gone, the page greys out, says since when, and keeps trying.
Nor can a node tell which way a link is cut, since either way is silence on a TCP connection. Only `berth dev` shows the direction.

## Who may press the buttons

The console's port refuses a foreign `Origin` or `Host`, and no other page may frame it. It has no token, so another user of the same machine can reach it.
Therefore it takes the faults that lose no data from anyone, and destroys a datacenter only for whoever has signed in with the token in `cluster.json`. A button that needed no token would be a better demonstration, but would let that other user erase disks.
It declares lost only a datacenter that `berth dev` has itself destroyed. A declaration is an operator's word that the machines are off, and in production a page cannot know that.
Call, move and destroy are pinned to the ID on show, so a page that is out of date cannot destroy the key's next actor.

## What the screenshots showed

- One storm flattened the plot of requests for two minutes: 200 a second under a peak of 5,000. Its scale is now a square root.
- With one datacenter cut, the first demo load showed 221 failures among 442 requests a second. Nodes count each of the SDK's retries, and the load kept adding requests that could not succeed.
  It now has one request under way for each key, and the same cut shows 18 to 34 among about 170.
- Europe's two datacenters are closer than a label is wide, so their link had none. A label may now sit beside its link. At a phone's width some are still left out, and the Cluster page has them all.
- With us-west destroyed, the two homes that it was the standby of still showed "Up to date". They had written nothing since, so they had no lag, and no copies either. The page now says that their standby is out of reach.

## The storm

It is `storm.json`'s: 5,000 get-or-creates of one new key from four datacenters within 200 ms. As in `berth bench`, a datacenter's clients share its connections, and a wait runs from when it was due.
It runs in the process that is also the delay proxy, so it is a demonstration and not a measurement. On a busy 32-core machine its slowest wait was 226 ms, and 666 ms (as in the pictures) to 1.9 s when that was badly overloaded.

```sh
make browser && BERTH_SCREENSHOTS=/tmp go test ./test/e2e -run TestConsole -count=1
```
