package e2e

import (
	"os"
	"testing"

	"golang.org/x/sys/unix"
)

// jamLog puts a full pipe in the place of a log's file, as when a container's log collector hangs.
func (w *world) jamLog(path string) {
	w.must(os.Remove(path))
	w.must(unix.Mkfifo(path, 0o600))
	pipe, err := unix.Open(path, unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	w.must(err)
	w.Cleanup(func() { _, _ = os.Remove(path), unix.Close(pipe) })
	for filler := make([]byte, os.Getpagesize()); err == nil; {
		_, err = unix.Write(pipe, filler)
	}
}

func TestANodeWhoseLogNobodyReadsStillLeads(t *testing.T) {
	w := start(t, 3)
	counters := w.counters(usEast)
	nodes := w.processes("node", usEast)
	for _, unread := range nodes[1:] {
		w.each(w.Stop, unread)
		w.jamLog(unread.Log)
		w.each(w.Start, unread)
		w.ready(nodes...)
	}
	w.each(w.Kill, w.processes("host", usEast)[0], nodes[0])
	counters.add(usEast)
}
