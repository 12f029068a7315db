# Python, as a child of the Go host
<!-- topic: What an actor can do, and how it is seen -->

## The problem

Agents are written in Python, and Berth could host only Go and TypeScript. Tried as a new user would, a web backend needed 50 lines of its own for pins, attempts, fences and resuming an output, and an agent needed a host to be written first.

## Where the protocol lives

| Option | Lone read, p50 | Writes a second | Size | |
|---|---|---|---|---|
| A third host, in Python | 0.42 to 0.64 ms | 3,400 to 4,200 | TypeScript's is 13,400 lines, and every later fix is made again | Timed as 93 lines that handle no fault, so a floor |
| The Go host, with a Python child | 0.70 to 0.90 ms | 3,300 to 3,500 | 430 lines as a spike | Chosen |

Those are three runs of each spike, on two cores of a busy machine. A native host would save 0.3 ms, and no more than a tenth of the writes.
The choice paid at once. While this was written, the rule for inner calls whose bodies change was rewritten in both hosts, and Python passed its new story with no change.

The Go side is `internal/ops/sidecar`. It uses the public API of `actor`, but for a few methods and a pause in `sdkcore/foreign`.

## A blocked child must be a frozen host

In the spike, one `time.sleep(7)` in an `async def` failed another actor's call with `actor_timeout`, which is final. Go went on renewing its lease, and timing handlers that could not run.

| Option | Why not |
|---|---|
| Send no heartbeat while pings go unanswered | The lease lapses after 1.2 s, but a handler with less time than that left still fails for good. |
| Stop the ticks too | A shard gives back a gap between any two events, and each arriving call is an event. Under load it would see no gap. |
| Teach the core a state "my handlers cannot run" | A second meaning of a pause, in pure code that the simulator would have to cover. |
| **Hold every shard's lock** | Chosen. To the core it is exactly a frozen process, which it and its tests already know. It is 14 lines. |

The host pings every 100 ms, and pauses if one is unanswered at the next. The answer comes from the event loop, so a plain `def` that blocks on its own thread pauses nothing.
Three things follow.

- The link's reader must never take a shard's lock, or it would not read the answer that ends the pause. So each scope has an inbox that never blocks.
- Calls that were written to the socket before the pause would start when the child wakes, perhaps long after their actors have left. Each carries the end of its lease on the child's own clock, and asks the host again if that has passed.
- When the child dies the host stays paused until it exits. A handler that returned an error then would fail its call for good.

## One context for `def` and `async def`

Every read is a round trip to Go. The spike made each an `await`, which a plain `def` cannot use. Two context classes would have doubled the API, and its types.
Instead the loop's thread can read the socket in the middle of a handler, because handling a frame never runs the program's code. So what Go has in memory (keys, alarms, connections, tasks) is an ordinary call in both.
Only what may wait for the network has two forms, and the blocking one is refused on the loop. Writes are held back, and leave with the result.

Threads start on demand. A pool of fixed size deadlocks once it is full of handlers that call other actors, and the standard one keeps the process alive while a handler hangs.

## A read that does not pay for the whole state

The spike sent the typed state with every call, and a read of 100 KB took 11 ms.

| Option | Why not |
|---|---|
| Keep the decoded object, and compare it after each call | The comparison still grows with the state. A reference that a failed or finished handler kept would change the next call's state. |
| Keep it, in lists and dicts that notice changes | `heapq.heappush` and other C code change a list's subclass without calling it. That write would be lost silently. |
| Methods that declare that they only read | A wrong declaration corrupts the cache with no sign. |
| **Keep the JSON, split by field, and decode a field at its first use** | Chosen. Every call still gets fresh objects, and a field that was not used cannot have changed. |

The host names a large state by a tag, which it gives to one sequence of bytes only. So neither side needs to know whether a write was saved, or where the actor has been. The child asks for the bytes if it lacks the tag.

## Values

pydantic would have been one call, but it writes NaN as null, and a date in an `Any` as a string, with no error. A host would also need it installed. So the codec follows type hints itself, and refuses what would come back changed.
A pydantic model is written by pydantic, and then read back and compared. Saved dataclasses are restored without `__init__`, since a `__post_init__` that converts a unit would convert it again at every call.

The conformance story for inputs required that 637831257272814405 be refused, since Go and TypeScript would round it. Python does not, so for Python the story requires it back exactly.

## The clients

The retries are written once, in the asynchronous client, and the synchronous one runs that on a thread. Like TypeScript's over HTTP, it finds the actor first and pins every attempt.
It remembers an ID for one second after an answer, which spares a busy key every second request. For longer, an unanswered attempt could tie a call to an actor that was destroyed long before.
It does not ask two nodes at once. After a second of silence it asks the node for `/healthz`, and leaves it only if that fails, so there is never an answer that must be disregarded.

The first version was on httpx. In the audit, on starved cores, its requests outlived their deadlines, and some started after them. Alone, with 300 requests of 4 s to a node that never answers, 70 ended only when that node went away, after 12 s.
Their cancellation had been lost. I did not trace where, but suspect anyio's cancel scopes around a connect. The client already went round httpx's pool, so it now uses asyncio's streams with h11, which is httpx's own parser.
All 300 then ended at 4 s. It also knows exactly whether a request was sent, and reads the time that is left only once it is connected.

## Beside Go and TypeScript

    make build typescript python && sdk/python/bench/run.sh

That is one datacenter of three nodes with its disks in memory, one host of each language, and the Go client, which checks every answer. Each figure is 1.5 s of calls.
These two runs had four cores for everything, on a shared machine whose load average was over 100, so compare only within a run. The second was the worse.

| | Aim | Go | TypeScript | Python, `async def` | Python, plain `def` |
|---|---|---|---|---|---|
| A lone read, p50 in ms | Under 1 | 0.39, 0.43 | 0.65, 0.82 | 0.61, 0.80 | 0.73, 0.99 |
| Reads a second, 64 callers | | 29,500, 19,400 | 16,300, 13,500 | 8,200, 6,500 | 4,400, 3,200 |
| Writes a second, 64 callers | 4,000 | 10,700, 6,200 | 6,400, 5,300 | 3,700, 3,300 | 3,000, 2,400 |

Two later runs of `e5f44cf5` had four cores to themselves, on a machine whose load average was 46. Python's hot path had not changed, so the miss above was the machine's.

| | Go | TypeScript | `async def` | Plain `def` |
|---|---|---|---|---|
| A lone read, p50 in ms | 0.09, 0.11 | 0.23, 0.17 | 0.29, 0.42 | 0.38, 0.48 |
| Writes a second | 28,200, 29,000 | 19,300, 16,600 | **8,900, 6,900** | 4,600, **3,200** |

A plain `def` still misses the aim at times. It differs only in being handed to a thread, which must then take turns with the event loop for the interpreter's lock.

| p50 in ms, with a state of | Almost nothing | 100 KB | 1 MB |
|---|---|---|---|
| A read of a small field | 0.61, 0.80 | 0.69, 0.92 | 0.77, 0.83 |
| A read of the large one, which has 10 dataclasses a KB | | 11.7, 10.2 | 109, 87 |
| A write of a small field | | 4.3, 5.7 | 18, 23 |

So a read's cost no longer grows with the state, but it does with the fields that it uses: those are decoded, encoded again to find a change, and walked for shared objects, at 8 to 10 µs an object.
Fast paths for plain fields, between the two runs, took 5 to 10% off that in a loop with no host. A read of a key adds a round trip, which was 0.3 and 0.6 ms here.

With a stand-in for the Go side, Python spent 80 to 120 µs of CPU on a call when they came 16 at a time, and 140 to 220 µs alone. Its profile is flat: the frame, the state, the task or thread, and one write to the socket.
That allows 8,000 to 11,000 writes a second on a core of its own. In these runs it had to share four with the nodes, two other hosts and the load.

## In the audit

`audit/promises/host/host.py` is the audit's host, and its bridge to the Python client. Fifteen such hosts are thirty processes, and these runs had four cores of the shared machine, so the rules of time had no fair trial.

| Scenario | Client | Requests | Broke |
|---|---|--:|---|
| `short`, without the rules of time | httpx | 91,512 | Nothing |
| `tasks`, `hostkills`, `lazysql`, `failover` | httpx | 35,000 to 82,000 each | Only rules of time, and among them the client's deadlines |
| `live` | httpx | 33,243 | The same, and that a schedule skips what it has missed |
| `hostkills`, `live`, after both fixes | h11 | 38,829, 39,549 | Only rules of time: some calls were refused as overloaded, and sockets to the hottest actor fell behind |
| `hostkills`, with the Go host, as a control | Go | 40,111 | Only the known quarantine after two kills |

No run lost a write or gave a wrong answer. The control shows what the second process costs on starved cores: each question to the host waits for a core twice, and the audit's handler, which asks a few, took 32 ms at the median.
A timed run on enough cores is still owed. The plan has the lines for it.

## What went wrong

- A reverse scan started each page at the last key that it had yielded, and dropped that one. A value that filled a page by itself then came back for ever. The conformance story for lazy keys found it; it was the only one of 100 that failed on the first run.
- Leaving a stream's loop in the synchronous client did not hang up. The generator had been started off the loop's thread, so the loop did not know that it had to close it.
- The audit found schedules that made up for a missed run. The host works out the next time as it gives a run its turn, which in Go is as it starts. Here the run could then wait seconds for a starved child or a lease. The child now says when it starts, and the host works the time out again.
- A second reading of the host's side, the codec and the clients found three more: [a number as a name](bugs/python-number-ends-a-host.md), [a handler that keeps reading](bugs/python-reads-hide-a-blocked-loop.md) and [a generator left open](bugs/python-generator-outlives-its-call.md).
  It left out the test kit and the declaration of kinds. One `AsyncClient` that two event loops use at once can mix up their connections, which was seen only in the code.

The lost cancellation now has `test_requests_to_a_node_that_never_answers_end_by_themselves`, which was not run against httpx. The schedule has `TestAScheduleIsAskedAgainAsItsRunStartsInTheChild`, which fails without its fix.
