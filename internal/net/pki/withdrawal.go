package pki

import (
	"context"
	"encoding/pem"
	"os"
	"time"
)

// pollsMissing is how many polls in a row must miss a root. By then a handshake that began under it has ended, and a file that
// was being copied is whole.
const pollsMissing = 3

// Roots follows the file of a host or a client.
type Roots struct {
	file   string
	missed map[string]int // by each root that has been seen
}

// NoteRoots must come before the first connection. With no file, there is nothing to watch.
func NoteRoots(caFile string) *Roots {
	r := &Roots{file: caFile, missed: map[string]int{}}
	r.poll()
	return r
}

// Watch calls withdrawn whenever a root has left the file, until ctx ends. All connections must then be closed, since one of
// them may lead to whoever stole a key under that root.
func (r *Roots) Watch(ctx context.Context, withdrawn func()) {
	for tick := time.Tick(pollEvery); r.file != ""; {
		select {
		case <-ctx.Done():
			return
		case <-tick:
		}
		if r.poll() {
			withdrawn()
		}
	}
}

func (r *Roots) poll() (withdrawn bool) {
	present := rootsIn(r.file)
	if len(present) == 0 {
		return false // the last good roots stay in force
	}
	for root := range r.missed {
		r.missed[root]++
	}
	for _, root := range present {
		r.missed[root] = 0
	}
	for root, polls := range r.missed {
		if polls >= pollsMissing {
			delete(r.missed, root)
			withdrawn = true
		}
	}
	return withdrawn
}

func rootsIn(caFile string) (roots []string) {
	text, _ := os.ReadFile(caFile) // the next connection says what is wrong
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		roots = append(roots, string(block.Bytes))
	}
	return roots
}
