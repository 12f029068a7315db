//go:build !linux

package httpapi

import (
	"errors"

	"berth.dev/berth/internal/base/loop"
	"berth.dev/berth/internal/net/arrival"
)

// The loop watches no sockets on this system, so each keeps its reader.
const canIdle = false

func watchReadable(*arrival.Conn, *loop.Task) error { return errors.ErrUnsupported }
func stopWatching(*arrival.Conn)                    {}
