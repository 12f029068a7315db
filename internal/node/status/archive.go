package status

import (
	"fmt"
	"time"

	"berth.dev/berth/internal/wire"
)

// Archive describes a datacenter's newest pass.
type Archive struct {
	Began      time.Time `json:"began"`
	AgeSeconds float64   `json:"age_seconds"`
	// EverySeconds is 0 if no other is due.
	EverySeconds float64 `json:"every_seconds,omitempty"`
	UnreadActors uint64  `json:"unread_actors,omitempty"`
}

// Age is rounded for people.
func (a *Archive) Age() time.Duration { return time.Duration(a.AgeSeconds) * time.Second }

func (a *assembly) archive(dc wire.DC) *Archive {
	r := latestLeaders(a.cluster, dc, a.reports)[0].GetArchived()
	if r == nil {
		return nil
	}
	began := time.UnixMilli(int64(r.Began)).UTC()
	return &Archive{Began: began, AgeSeconds: max(0, a.Time.Sub(began).Seconds()), EverySeconds: float64(r.EveryMs) / 1000, UnreadActors: r.Unread}
}

func (a *assembly) diagnoseArchive(dc wire.DC) {
	name, archive := a.dcName(dc), a.Datacenters[dc].Archive
	switch {
	case archive == nil || archive.EverySeconds == 0:
	case archive.AgeSeconds > wire.ArchiveOverdue(time.Duration(archive.EverySeconds*float64(time.Second))).Seconds():
		a.report(Warning, name, fmt.Sprintf("The newest pass of the archive of %s is %v old, so its actors cannot be restored to any moment since.", name, archive.Age()),
			"See whether `berth archive` is running there, and read its log. To stop archiving for good, make a last pass with --once.")
	case archive.UnreadActors > 0:
		a.report(Warning, name, fmt.Sprintf("The newest pass of the archive of %s could not read %d actors.", name, archive.UnreadActors),
			"The log of `berth archive` names them, and says why. Each pass tries them again.")
	}
}
