# Hundreds of fast streams close a Go client's connection

**This bug is open.** An outside test of the clients found it in [an attempt that was undone](frozen-reader-keeps-stream.md), and the Go client was then tried in the same way.

**How it showed.** One client read 200 to 1,000 streams of 1 MB at once, beside 20 quiet ones, from three nodes on three busy cores. In one of eight rounds, with 300, it lost touch with a node: 117 fast streams and 8 quiet ones ended with `stream_broken`.
In another, with 1,000, parts were lost on the way, and 18 and 3 broke. That was not traced.

**Cause,** from reading the code. Each stream has a window of 256 KiB, and nothing bounds their sum. A node closes a connection for which 48 MiB are waiting, or less with a small budget, or which is 4 s behind.

**Nothing was built.** The fix to try is a window for the whole connection. A client could keep it by holding back each stream's first `Flow`, but hosts break a stream that keeps other calls waiting for that.

**Test.** `TestAConnectionTakesTheWindowsOfItsStreams`, in `internal/net/transport`, shows the limit on waiting bytes, and is expected to fail.
