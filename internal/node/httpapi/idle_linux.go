package httpapi

import (
	"errors"

	"berth.dev/berth/internal/base/loop"
	"berth.dev/berth/internal/net/arrival"
)

const canIdle = true

// watchReadable wakes a task once a socket has something to read, which may be at once.
func watchReadable(tcp *arrival.Conn, task *loop.Task) (err error) {
	closed := tcp.Control(func(fd int) {
		if err = loop.Watch(fd, task, false); err != nil {
			loop.Forget(fd)
		}
	})
	return errors.Join(closed, err)
}

// stopWatching does nothing once the socket has closed, since its descriptor may be another's by then.
func stopWatching(tcp *arrival.Conn) { _ = tcp.Control(loop.Forget) }
