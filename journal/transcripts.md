# Both hosts' cores replay the same transcripts

<!-- topic: Knowing that it is right -->

The host's core is written twice, in different shapes, and each had its own stories. The only test that they shared, the conformance suite, needs a cluster and cannot choose the order of frames.
So every rule was specified twice, and nothing compared the two.

`test/transcripts` now has stories in plain text: the steps of the home, a gateway, the clock and a handler, each followed by what the host says. Each core has a player of about 250 lines.

| Option | Why it lost, or won |
|---|---|
| Frames as protobuf's JSON, in and out | Needs almost no player, but keys and bodies are base64, and nobody would read a story. |
| Record the Go core in the simulator, and replay that in TypeScript | Covers far more, but the cores rightly differ in slots, timers and batching, so it would first need them to have one shape. It also specifies nothing that a reader can check. |
| A small language of steps, with a summary of each frame | Chosen. A story fits on a screen, and a new step is one case in each player. |

The first draft would have compared the lines in order. Go starts the next handler before it sends a Save, and TypeScript after, since a handler there may block the thread. No peer can tell, so the lines of one step are sorted by their first word.

The first stories found [three differences](bugs/hosts-cores-differed.md). The transcripts do not yet cover streams, calls between actors, quotas or trials, which keep their own stories.
