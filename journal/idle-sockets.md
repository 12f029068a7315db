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
**Under TLS the target of 6 KB is missed.** Go keeps 2.8 KB of buffers, 1.9 of ciphers and 0.9 of state for each connection, and offers no way to give them back.
