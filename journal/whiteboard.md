# The whiteboard
<!-- topic: What an actor can do, and how it is seen -->

It must show strokes as they are drawn, and lose or double none when a socket closes, which does not say what arrived.

## One kind of message for both

The usual design has two: passing previews while the pen is down, and the stroke once it lifts. We did not build it. In Berth a broadcast is a write,
so a preview would cost a commit anyway. The page sends a *mark* every 40 ms, the actor appends it to a log, and the broadcast of that is at once the live stroke
and its author's receipt. One number for each pen refuses repeats. The price is a pen's name and colour in every mark.

## A long backlog

We gave one page 20,000 unsaved marks, as 13 minutes of drawing during a cut would. That overfills a board, which took 17,035.
One run of each, on a very busy 32-core machine, in Chromium with no GPU:

| The page | After that |
|---|---|
| Sends all at once, and repaints the unsaved marks at each receipt | It gave up a healthy socket, and after 53 s had seen 2,064 saved. Its pings and reads stood behind the backlog. |
| Has 128 on their way at most | It kept its socket, but had seen only 1,347 after 51 s. So the queue was not the main cost. |
| Also paints each draft once, and wipes them when all are saved | All 17,035 in 22 s. |

A newcomer in ap-northeast then loaded the 8 MiB from us-east in 10 s, and moving the board there took 3 s, with both sockets open.

## What the test found, and missed

`go test ./test/e2e -run TestWhiteboard` draws with the mouse, and holds the points that it went through against the actor's saved log and both pages'.
It passed at once, and the screenshot showed a boat with no portholes: a canvas skips a line of no length, so dots were saved and not shown,
alike on both pages. It now also looks for ink where each stroke starts.

Its cut is one way at first, so that marks are saved whose receipts are lost. With the actor's check for repeats taken out, it fails.

A page that comes back after a cut was counted twice for some seconds, until Berth gave up its old connection. [Now the board closes that one](bugs/console-list-goes-stale.md).

One run under `-race` never showed a cursor. We did not reproduce it, but found two ways for the page to lose one, and closed both:
a move was dropped while the board was slow to answer, and a move that came just as an idle cursor finished fading did not bring it back.
