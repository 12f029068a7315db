package gateway

import (
	"strings"

	"berth.dev/berth/internal/wire"
)

// Counts is how many of a namespace's requests have come in at a gateway, and how many of them Berth refused.
type Counts struct{ Requests, Refusals uint64 }

func (t *tenants) countsOf(namespace string) *Counts {
	counts := t.counts[namespace]
	if counts != nil {
		return counts
	}
	counts = new(Counts)
	// A node that has just started admits any name, so the number of namespaces alone does not bound the map.
	if len(t.counts) < 2*wire.MaxNamespaces {
		t.counts[strings.Clone(namespace)] = counts
	}
	return counts
}

// countRefusal counts an error that comes of a limit or of a lack of permission.
func (t *tenants) countRefusal(m *wire.Request, err *wire.Error) {
	switch err.GetCode() {
	case wire.CodeOverloaded, wire.CodeForbidden, wire.CodeQuotaExceeded, wire.CodeDiskFull:
		if counted(m, err) {
			namespace, _, _ := wire.SplitKey(m.Key)
			t.countsOf(namespace).Refusals++
		}
	}
}

// EachCount visits every namespace's counts, in no particular order.
func (g *Gateway) EachCount(visit func(namespace string, counts Counts)) {
	for namespace, counts := range g.counts {
		visit(namespace, *counts)
	}
}
