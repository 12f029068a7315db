# Idle sockets
<!-- topic: Speed -->

## The problem

A socket that did nothing took two goroutines and 22 KB. [Shared writers](fan-out.md) removed one goroutine, and saved nothing that we could measure: the rest was the reader's stack,
`net/http`'s two buffers of 4 KiB, and the request, all of which live as long as the handler runs.

## The options

| | Verdict |
|---|---|
| Return from the handler, and keep a goroutine with a small stack | Not built. It has read through TLS, so its stack is 8 KiB until collections shrink it, and each collection scans them all. |
| Another WebSocket library, that can stop between frames | Not built. gobwas/ws can. But each of our rules for closes, fragments and slow clients was found against gorilla/websocket, and would need finding again. |
| A polling library | Not needed. The node's loop has an epoll already. |
| **Keep the library, wait outside it, and let the loop's poller start a reader** | Built. |

The library cannot be left in the middle of a read, since its errors are final. So the reader looks at the buffer first, with a deadline of 100 ms, and calls the library only once a frame has begun.
A deadline is also the only way to ask TLS whether it holds a record that the kernel no longer shows. A whole ping or pong is handled there, or the library would go on to wait for a message, and every socket is pinged.

On macOS the loop polls no sockets, so each keeps its reader.

## The result

`go run ./experiments/fanout` prints the nodes' live heap and stacks for each of 50,000 sockets. The kernel's memory is not in it.

| | Bytes | Goroutines |
|---|---|---|
| Before | 21,800 | 100,191 |
| Shared writers | 25,000 | 50,187 |
| No reader | **5,100** | 189 |
| No reader, under TLS | 11,800 | 191 |

The first row is from another program, which counted in a slightly different way, and each is one run. This one gave 29,600 bytes before and 5,050 now, and 11,900 under TLS, in three runs each on a quiet machine.

What is left is our socket at 0.9 KB, the library's at 0.5, the connection's layers at 1, and the gateway's and the home's records.

## Under TLS

**There the target of 6 KB is missed.** Go keeps 2.8 KB of buffers, 1.9 of ciphers and 0.9 of state for each connection, and offers no way to give them back. Two ways round that were built (`experiments/variants/own-tls-records.patch`).
Each is one run of 9,000 sockets, among which the nodes' fixed costs add about 300 bytes to each.

| | Bytes | A delivery's p99 at 20 posts a second, ms |
|---|---|---|
| `crypto/tls` | 12,700 | 379 |
| Its buffers emptied at the upgrade, through `unsafe` | 9,700 | 367 |
| Our own record layer after the handshake, which keeps 140 bytes of keys and makes a cipher for each record | 6,400 | 356 |
| No TLS, with 6,000 and 15,000 sockets | 5,500; 5,200 | |

The kernel's TLS was not tried, since this kernel has none. It would move the ciphers' memory, and needs the same keys.

Neither is in the product. Both reach into private fields of `crypto/tls`, which any release of Go may change, and the first misses the target anyway.
The second comes within 7% of it, for TLS 1.3 with AES-128 alone. But every browser's messages would then pass through 150 lines of cryptography that nobody has reviewed, and that Go's security fixes do not reach.
That is a poor price for 400 MB on a node with 65,000 sockets. A proxy that ends TLS gives the last row.
