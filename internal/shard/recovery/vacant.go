package recovery

import (
	"time"

	"berth.dev/berth/internal/cluster/quorum"
	"berth.dev/berth/internal/wire"
)

// vacancies lets a recovery go without an evacuated datacenter that has no copies, and is out of reach. This shard may have missed
// the decision that let it have some again. So it counts on its record only once a majority has confirmed that since the last loss.
type vacancies struct {
	confirmedAfter losses
	askAt          time.Duration
}

// losses changes with each loss of this home's, and each declaration.
type losses struct {
	life         uint32
	declarations uint64
}

func (r *Recoverer) losses() losses { return losses{r.home.LossLife(), r.dir.Declarations()} }

func (r *Recoverer) silentAndVacant() quorum.Set { return r.dir.Closure.Vacant() &^ r.dir.InReach() }

func (v *vacancies) watch(r *Recoverer) {
	now := r.losses()
	if now == v.confirmedAfter || r.t.Now < v.askAt || !r.dir.Serving() || r.silentAndVacant() == 0 {
		return
	}
	v.askAt = r.t.Now + resendAfter
	r.dir.Closure.OnceCurrent(nil, func(err *wire.Error) {
		if err == nil {
			v.confirmedAfter = now
		}
	})
}

// needless returns those that cannot have a copy from before any loss that is known here.
func (v *vacancies) needless(r *Recoverer) quorum.Set {
	if now := r.losses(); now != v.confirmedAfter || now == (losses{}) {
		return 0
	}
	return r.silentAndVacant()
}
