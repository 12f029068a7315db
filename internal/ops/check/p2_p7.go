package check

import "fmt"

// Saved means that later answers agree with earlier ones, which is what the other checkers look at, up to
// and including the final sweep. So P2 and P7 are broken when one of their proofs has such a fault in its midst.

// acknowledgedIsSaved checks P2: no answer is contradicted across the loss of a datacenter.
func (k *key) acknowledgedIsSaved() {
	k.blame(P2, func(f *Fault) bool { return f.Kind == Lose })
}

// faultsCostOnlyTime checks P7: no answer is contradicted across a node's return with an old or empty disk.
func (k *key) faultsCostOnlyTime() {
	k.blame(P7, (*Fault).harmsDisks)
}

func (k *key) blame(p Promise, covers func(*Fault) bool) {
	for _, found := range k.findings {
		from, to := found.span()
		for i := range k.faults {
			if f := &k.faults[i]; covers(f) && f.during(from, to, healing) && found.promise != P2 {
				across := fmt.Sprintf("across a %s: ", f.Kind)
				k.find(finding{p, across + found.kind, across + found.summary, found.evidence})
			}
		}
	}
}
