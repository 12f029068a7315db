package home

import (
	"slices"
	"time"

	"berth.dev/berth/internal/wire"
)

const (
	// The actor that was refused may since have been destroyed, so a kind is forgotten this long after its last refusal.
	missingFor = 5 * time.Minute
	maxMissing = 16
)

// missingVersions remembers, for the status, the kinds with an actor that could not wake because it has run on a higher version
// than any host has. Those calls wait until their deadlines, so a count of failures would show them only late, and in bursts.
type missingVersions []missingVersion

type missingVersion struct {
	kind    string
	version uint64 // the highest that was wanted
	at      time.Duration
}

// note follows a refusal. It forgets the kind that has gone longest without one, if there are too many.
func (all *missingVersions) note(kind string, version uint64, now time.Duration) {
	if i := slices.IndexFunc(*all, func(s missingVersion) bool { return s.kind == kind }); i >= 0 {
		version = max(version, (*all)[i].version)
		*all = slices.Delete(*all, i, i+1)
	} else if len(*all) == maxMissing {
		*all = slices.Delete(*all, 0, 1)
	}
	*all = append(*all, missingVersion{kind, version, now})
}

// report forgets the kinds that now have a host of their version, and returns the rest.
func (all *missingVersions) report(byKind kindIndex, now time.Duration) (report []*wire.MissingVersion) {
	*all = slices.DeleteFunc(*all, func(s missingVersion) bool {
		return now-s.at >= missingFor || len(byKind.of(s.kind).from(s.version)) > 0
	})
	for _, s := range *all {
		report = append(report, &wire.MissingVersion{Kind: s.kind, HostVersion: s.version})
	}
	return report
}

// MissingVersions lists the kinds whose actors have lately found no host of their version, and would still find none.
func (h *Home) MissingVersions() []*wire.MissingVersion { return h.missing.report(h.byKind, h.t.Now) }
