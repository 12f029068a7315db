package workload

import "slices"

// reconnected returns where an operation is sent from: its origin, unless that is lost and its users have turned up elsewhere.
// A key's users all go to one survivor, at one time. Both go by a hash of the key, so the rest of the schedule stays the same.
func (w *Workload) reconnected(op Op) DC {
	for i := range w.Faults {
		f := &w.Faults[i]
		if f.ReconnectS == 0 || op.Due < f.Start() || !slices.Contains(f.In, op.Origin) {
			continue
		}
		hash := scramble(^w.Seed ^ scramble(uint64(op.Key)))
		if away := f.ReconnectS * Seconds(hash>>32) / (1 << 32); op.Due < (f.AtS + away).Duration() {
			break
		}
		survivors := slices.DeleteFunc(w.others(f.In), func(dc DC) bool { return w.Lost(dc, op.Due) })
		return survivors[int(uint32(hash))%len(survivors)]
	}
	return op.Origin
}
