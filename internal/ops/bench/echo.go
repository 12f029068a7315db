package bench

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"time"

	"berth.dev/berth/internal/ops/bench/report"
	"berth.dev/berth/internal/ops/provision"
)

const (
	// A machine makes about one echo in this time, to each of its peers in turn.
	echoEvery = 20 * time.Millisecond
	echoBytes = 64
)

// Echo sends back whatever arrives at an address, and times bare TCP round trips to peers that do the same.
// It prints the microseconds of each on a line, until ctx ends.
func Echo(ctx context.Context, address string, peers []string, out io.Writer) error {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	var running sync.WaitGroup
	defer running.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	var printing sync.Mutex
	for _, peer := range peers {
		running.Go(func() {
			timeEchoes(ctx, peer, echoEvery*time.Duration(len(peers)), func(trip time.Duration) {
				printing.Lock()
				defer printing.Unlock()
				if _, err := fmt.Fprintln(out, trip.Microseconds()); err != nil {
					stop() // its reader has gone
				}
			})
		})
	}
	for {
		conn, err := listener.Accept()
		if ctx.Err() != nil {
			return nil
		} else if err != nil {
			return err
		}
		running.Go(func() {
			defer conn.Close()
			defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
			// The wrappers hide ReadFrom and WriteTo, which would splice by way of a pipe.
			_, _ = io.Copy(struct{ io.Writer }{conn}, struct{ io.Reader }{conn})
		})
	}
}

// timeEchoes dials again whenever its peer cannot be reached. Its gaps are random, so that they keep no step with anything.
func timeEchoes(ctx context.Context, peer string, meanGap time.Duration, note func(time.Duration)) {
	buffer := make([]byte, echoBytes)
	for again := true; again; again = pause(ctx, pingEvery) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", peer)
		if err != nil {
			continue
		}
		unwatch := context.AfterFunc(ctx, func() { _ = conn.Close() })
		for err == nil && pause(ctx, rand.N(2*meanGap)) {
			began := time.Now()
			if _, err = conn.Write(buffer); err == nil {
				if _, err = io.ReadFull(conn, buffer); err == nil {
					note(time.Since(began))
				}
			}
		}
		unwatch()
		_ = conn.Close()
	}
}

// echoAddress is where a machine answers echoes. Machines that share a network stack, as in a test, need a port each.
func (l Layout) echoAddress(machine string) string {
	return l.at(machine, 1+2*len(l.Nodes)+len(l.Hosts)+slices.Index(l.machines(), machine))
}

// echoPeers are the other machines of one's datacenter, or itself if it is the only one.
func (l Layout) echoPeers(self string) (peers []string) {
	for _, machine := range l.machines() {
		if machine != self && l.datacenter(machine) == l.datacenter(self) {
			peers = append(peers, l.echoAddress(machine))
		}
	}
	if len(peers) == 0 {
		return []string{l.echoAddress(self)}
	}
	return peers
}

// timeRoundTrips runs Echo until the last phase ends. That needs a process of its own: in the generator's, an echo would wait
// for the load's goroutines, and make the limit look higher than it is.
func (g *generator) timeRoundTrips(ctx context.Context) {
	if g.machine == nil {
		g.assumeLocalTrip()
		return
	}
	ctx, stop := context.WithDeadline(ctx, g.localTime(g.w.End()))
	defer stop()
	echoes, err := g.runEcho(ctx)
	if ctx.Err() == nil {
		g.note("%s has not timed all of its bare round trips: %v", g.machine.Self, err)
	}
	g.read(func(r *report.Readings) { r.Echoes = echoes })
}

// assumeLocalTrip takes the delay that `berth dev` adds, if any, for each phase's round trip. Calls over HTTP are spared some of it.
func (g *generator) assumeLocalTrip() {
	trip := time.Duration(g.cluster.LocalTripMS * float64(time.Millisecond))
	if trip == 0 || g.HTTP {
		return
	}
	g.read(func(r *report.Readings) {
		for phase := range g.w.Phases {
			r.Echoes = append(r.Echoes, report.Echo{At: g.w.PhaseStart(phase), Trip: trip})
		}
	})
}

func (g *generator) runEcho(ctx context.Context) (echoes []report.Echo, _ error) {
	binary, err := os.Executable()
	if err != nil {
		return nil, err
	}
	layout, self := g.machine.layout, g.machine.Self
	command := exec.CommandContext(ctx, binary, "bench", "echo",
		"--listen", provision.ListenAddress(layout.echoAddress(self)), "--to", strings.Join(layout.echoPeers(self), ","))
	command.Stderr, command.SysProcAttr = g.Progress, endWithParent()
	output, err := command.StdoutPipe()
	if err == nil {
		err = command.Start()
	}
	if err != nil {
		return nil, err
	}
	for lines := bufio.NewReader(output); ; {
		var microseconds time.Duration
		if _, err := fmt.Fscanln(lines, &microseconds); err != nil {
			return echoes, errors.Join(command.Wait(), err)
		}
		trip := microseconds * time.Microsecond
		echoes = append(echoes, report.Echo{At: g.now() - trip, Trip: trip})
	}
}
