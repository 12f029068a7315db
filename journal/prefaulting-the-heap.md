# Making huge pages ready ahead of the heap
<!-- topic: Speed -->

**This was taken out,** since it [stalled other threads, and killed a process with a limit on its addresses](bugs/prefaulting-stalls-and-kills.md). It runs at `4490ed50`, in `internal/base/memory/prefault_linux.go`.
The rest of this page describes that build. Its claim that only one goroutine waits for the kernel was wrong.

## The problem

A node or a host lets up to 512 MiB of garbage pile up, so nearly every allocation misses the TLB. A heap that is growing also takes a page fault for each 4 KiB: 26,000 a second in the hosts at half of the peak.
Huge pages mend both, but three ways of asking for them had lost:

| Way | Why it lost |
|---|---|
| Collapse the whole heap | It [stalled nodes for 15 s](bugs/huge-pages-stall-nodes.md). |
| Collapse one page at a time | Copying [cost more than it saved](reusing-memory.md#what-lost). |
| Ask for them at each fault | It saved 5 to 14% of a host's time in user space, but a call's own thread waits for the kernel, with no bound. |

## What was built

`memory.Prefault` asks for each page *before the heap reaches it*. Nothing is copied, and only its own goroutine waits for the kernel. No stop or measurement waits for that goroutine.

- Go maps addresses only as its heap grows, and mapping them again would drop what was there. So a process allocates half of its budget once, at most 4 GiB, touches none of it, and frees it.
- The runtime uses the lowest free addresses first, so the heap's size says where its end is. While that moves, the next quarter of a second's growth is populated, and at most 68 MiB.
  Populating changes no content, so a wrong guess costs only memory, and it stops once the process holds half of its budget.
- The advice is withdrawn from each page at once. If the runtime gives the page back and needs it again, it gets small pages, and nobody waits for a huge one.

A thread that maps memory, or that overtakes the goroutine, can still wait for the one page that is being cleared. It cannot wait for a whole heap.
Nodes and the generator do this, and so does a Go host with `TuneCollector`.

## What it gains

At half of the peak on 32 cores, in the first 16 s, four fifths or more of a node's and a host's memory was in huge pages in most runs. The hosts' page faults fell from 26,000 a second to between 1,000 and 3,000.
Nodes' fell only from about 22,000 to 17,000. In alternate runs of `docs/measure.sh load 0.4`, with 53 to 130 s of steal, an operation took 127, 129 and 135 µs with it, and 134, 139 and 135 without.
The p99 overhead was 56, 41 and 44 ms with it, and 50, 32 and 42 without. So it saved about 4%, and the tail was worse in each pair.
After two minutes the share of huge pages had fallen to two thirds, since the runtime gives back parts of them.

## Traps

- `make` clears all of an allocation if any part of it has been used before, which would have touched gigabytes. `strings.Builder` never clears.
- A first try allocated a large object, advised it, and left it to the next collection. The heap grew past it in the meantime, and the faults stayed.
