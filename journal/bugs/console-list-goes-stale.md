# The console's list went stale, and other small faults of its pages

**How it showed.** After a move or a destroy of an actor whose home was another datacenter, its row kept the old home, or stayed.

**Cause.** The list was read once, as soon as the change was answered. The node that lists has a copy of the directory, which hears of the change a little later. Others' changes never showed at all.

**Options.** Editing the row from the change's answer would have missed others' changes. Listing in the actor's home would have made every other row stale. So the pages that are on show are now read again every 2 s, which also keeps a long list long.

**Found with it.**

| Fault | Cause | Now |
|---|---|---|
| The whiteboard's "Move it here" failed when one node was down. | It asked one node. | It asks each in turn, with one idempotency key. |
| `cart-1` could not be created while `cart-10` existed. | The offer came only with an empty result. | It comes whenever no row has that very key. |
| A second click on Move sent the actor on. | The choice left out the home, so it reset itself on arrival. | The choice stays, and the button is disabled. |
| "Destroyed" stood under the key's next actor. | The outcome belonged to the key. | A new ID replaces it, and says so. |
| A prefix hid the actor that a link opened, or was ignored. | Nothing cleared it. | It is cleared in both cases. |
| An unknown method "may have taken effect". | Every refused write said so, since a browser may send it twice. | Not for this code: a host looks for a receipt first. |

Signing in can be cancelled, a storm's failures show their reason, a board's name is trimmed, and a phone shows every tab.

**People were counted twice.** After a node was killed, a whiteboard counted its people twice until their old sockets' close hooks ran. We first left that, thinking that the actor could not know sooner that those had gone.
But the page knows. It now gives all its sockets one random name, and the board closes the earlier socket of that name, which also removes its cursor and frees its place.
The pen's name would not do, since everyone sees it, and could close another's socket with it. `TestAPageThatComesBackIsCountedOnce` checks this.

**Tests.** `test/e2e/browser/console.test.js` covers all but the storm's reason.
