# A lighter client, generator and delay proxy
<!-- topic: Speed -->

At half of the peak the generator took 2.6 to 3 cores and the proxy 1 to 1.5, on the machine that they measure. The aim was under 4 for both at the whole peak, with no change to what is sent, timed or checked.
**That is not shown, and is probably missed.** At half of the peak they still took 3.6 to 4.6 together, before the last two changes below. The whole peak did not fit the machine.
With all the changes, [at a quarter of the peak](speed-work-timed.md), the generator takes 2.4 cores, as it did, and the proxy 1.3 in place of 1.5.

## The client and the generator

We expected allocation to be the cost. In a profile at 5,000 operations a second it was 4%. Go's scheduler was 29%, and its monitor thread 19%, with 5% more for waking that.

| Change | Its own gain, on five cores of a busy machine |
|---|---|
| The client makes raw system calls on its sockets. An ordinary one wakes the monitor thread, which then polls every 20 µs. | That thread left the profile. |
| The client reuses a request and its channel, and the generator a flight and its body. A sender writes its own batch, with no hand-off to a writer (`transport.Batch`). | Together, 0.96 to 0.77 cores at 60,000 calls a second, in one run each. Allocation fell from 9.4% to 6.6%, and scheduling from 26% to 18%. |
| The record's memory is touched before time 0. | None seen. Adding to it is still 4%, so that is cache misses and not page faults. |
| There are half as many senders, which sleep in the kernel between beats (`punctual.Nap`). | Not measured alone. |

A call still allocates its idempotency key and its reply. It starts no goroutine.
A request is reused only if a reply ended it, it never waited for a retry, it is not large, and no sweep is looking at its stripe. In each of the other cases something may still hold it, and would act on the next caller's request.

**Sending on one thread lost under saturation.** With 26 processes on five full cores, a sender that also made the writes got too small a share, and was 1,050 ms late at p99 where the old one was 97 to 257.
Larger batches did not mend that. A sender that is 2 ms behind now leaves the writes to the connections' goroutines, and was 177 to 235 ms late.

Putting the client on the process's loop was rejected on paper. The loop's interval would count in every measured wait, one thread cannot read the peak, and a user's callback could hold up a host in the same process.

## The proxy

Each direction of each connection had two goroutines and a timer, and a third of the proxy's time was scheduling. Now a *courier*, of which there is one for every two processors, reads and delivers for all its pipes in one round.
A busy one is not woken by packets, because the kernel stamps their arrival. It makes a round at most every 125 µs, which can only add to a delay.

| One run each | Before | After |
|---|---|---|
| Idle, on a busy machine, cores | 0.125 | 0.091 |
| At scale 0.08, on a quiet one: cores; lateness at p50 | 0.90; 0.12 ms | 0.97; 0.13 ms |

So under load the couriers alone gained nothing: a round that sleeps in the runtime's poller costs as much as the wake-ups that it replaced. A busy courier now sleeps in the kernel, with one system call.
Two fifths of what is left when idle is the kernel's sending.
