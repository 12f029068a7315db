package arrival

import "golang.org/x/sys/unix"

// peerClosed is the event of a socket whose peer will send no more, even if there is still something to read.
const peerClosed = unix.POLLRDHUP
