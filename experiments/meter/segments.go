package main

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"text/tabwriter"

	"berth.dev/berth/internal/ops/bench/report"
	"berth.dev/berth/internal/ops/dev"
)

// segments counts the TCP segments that were sent with data, and those that only acknowledged.
type segments struct{ data, bare float64 }

func (s segments) plus(factor float64, other segments) segments {
	return segments{s.data + factor*other.data, s.bare + factor*other.bare}
}

// socket is one end of a connection.
type socket struct {
	inode uint32
	ports [2][2]byte // its own, and the other end's
	sent  segments
}

// links names the cluster's sockets, by inode, for the roles at their two ends. The proxy's own are left out, since separate
// machines have none.
type links map[uint32]string

// findLinks knows only the connections that are open now.
func findLinks(processes []dev.Process) (links, error) {
	roles := map[uint32]string{}
	for _, p := range processes {
		for _, inode := range socketsOf(p.PID) {
			roles[inode] = p.Role
		}
	}
	sockets, err := readSockets()
	roleAt, found := map[[2][2]byte]string{}, links{}
	for _, s := range sockets {
		roleAt[s.ports] = roles[s.inode]
	}
	for _, s := range sockets {
		from, to := roles[s.inode], roleAt[[2][2]byte{s.ports[1], s.ports[0]}]
		if from != "" && to != "" && from != report.RoleProxy {
			found[s.inode] = from + ">" + to
		}
	}
	return found, err
}

// read returns what each socket has sent so far.
func (l links) read() map[uint32]segments {
	sent := map[uint32]segments{}
	sockets, _ := readSockets() // findLinks has reported any error
	for _, s := range sockets {
		if _, ours := l[s.inode]; ours {
			sent[s.inode] = s.sent
		}
	}
	return sent
}

func (m *meter) printSegments(out io.Writer, spans [][]span) error {
	names := slices.Compact(slices.Sorted(maps.Values(m.links)))
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprint(table, "\nTCP segments for an operation: with data + without.\nsetting\tall\t")
	for _, name := range names {
		fmt.Fprint(table, name, "\t")
	}
	for i, setting := range m.settings {
		var ops float64
		var all segments
		sums := map[string]segments{}
		for _, s := range spans[i] {
			ops += s.ops
			for inode, sent := range s.sent {
				sums[m.links[inode]], all = sums[m.links[inode]].plus(1, sent), all.plus(1, sent)
			}
		}
		fmt.Fprintf(table, "\n%s\t%.2f\t", setting.name, (all.data+all.bare)/ops)
		for _, name := range names {
			fmt.Fprintf(table, "%.2f+%.2f\t", sums[name].data/ops, sums[name].bare/ops)
		}
	}
	fmt.Fprintln(table)
	return table.Flush()
}
