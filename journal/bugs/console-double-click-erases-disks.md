# A double click in the console erased a datacenter's disks

**How it showed.** An outside test used the console as an operator would, under `berth dev`. The confirmation appeared under the pointer, and took the second click. The same test found the lesser faults below.

| Fault | Cause | Fix |
|---|---|---|
| The double click | The confirming button took the first one's place | A dialog says what will be lost, and ignores a second click |
| An actor whose home was lost could not be called | The page asked only its home, and had no controls without an inspection | It asks any datacenter, and takes the ID from a lookup |
| A recovered actor showed as "state lost" | One word for two things | "From a copy", with the copy's time |
| A wrong token passed for signed in | The status needs none there | The page tries it at once |
| A plain refusal "may have taken effect" | A browser may send a request twice | Not said of a refusal that every copy would get. It is still true of `no_majority` and `stale_actor`. |
| An old loss hid a live fault | Problems came by datacenter | Past losses come last |
| Old messages stayed, and one actor's move held up another's | Both were kept for the page | They go by the actor and its home |
| Lines were cut off, and the whiteboard reconnected in silence | | Lines wrap, and it suggests another datacenter |

**Tests.** `survival.test.js` and `console.test.js`, in `test/e2e/browser`.

**Cost.** None.
