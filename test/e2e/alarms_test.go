package e2e

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"berth.dev/berth/client"
	"berth.dev/berth/examples/reminder"
)

// reminders is enough actors to be spread over most shards and both hosts, each with one alarm.
type reminders struct {
	w    *world
	name string
	at   time.Time
	refs []client.Ref
}

func (w *world) remind(c *client.Client, name string, in time.Duration) *reminders {
	r := &reminders{w: w, name: name}
	for i := range 16 {
		r.refs = append(r.refs, c.Actor("default", "reminder", fmt.Sprint(name, "-", i)))
	}
	r.each(func(ref client.Ref) error { _, err := ref.GetOrCreate(w.ctx); return err })
	r.at = time.Now().Add(in)
	r.each(func(ref client.Ref) error {
		return ref.CallJSON(w.ctx, "remind", reminder.Note{Name: name, At: r.at}, nil)
	})
	return r
}

func (r *reminders) each(do func(client.Ref) error) {
	errs := make([]error, len(r.refs))
	var all sync.WaitGroup
	for i, ref := range r.refs {
		all.Go(func() { errs[i] = do(ref) })
	}
	all.Wait()
	for _, err := range errs {
		r.w.must(err)
	}
}

// rung counts those that a datacenter's hosts have logged as due. Asking the actors would wake them.
func (r *reminders) rung(dc string) (n int) {
	var logs []byte
	for _, p := range r.w.processes("host", dc) {
		text, err := os.ReadFile(filepath.Join(r.w.options.Dir, "logs", p.Name+".log"))
		r.w.must(err)
		logs = append(logs, text...)
	}
	for i := range r.refs {
		if bytes.Contains(logs, fmt.Appendf(nil, "key=%s-%d name=", r.name, i)) {
			n++
		}
	}
	return n
}

// ring waits for them all to run in a datacenter, and requires that each was saved once, and was not early.
func (r *reminders) ring(dc string) {
	r.w.until("the alarms "+r.name+" have run in "+dc, func() bool { return r.rung(dc) == len(r.refs) })
	for _, ref := range r.refs {
		var in reminder.Inbox
		r.w.until("the alarms "+r.name+" are saved", func() bool {
			return ref.CallJSON(r.w.ctx, "inbox", nil, &in) == nil && len(in.Waiting) == 0
		})
		if len(in.Due) != 1 || in.Due[0].At.Before(r.at) {
			r.w.Errorf("an alarm for %v came up as %v", r.at, in.Due)
		}
	}
}

func TestAlarmsOutliveFaults(t *testing.T) {
	w := start(t, 3)
	const soon = 4 * time.Second // by when their actors are asleep
	east, west, europe, central, asia := w.client(usEast), w.client(usWest), w.client(euWest), w.client(euCentral), w.client(apNortheast)

	// These two are due just before some that do run, in the same home. A slow machine may let them run first.
	cancelled, destroyed := w.remind(asia, "cancelled", soon), w.remind(asia, "destroyed", soon)
	cancelled.each(func(ref client.Ref) error { return ref.CallJSON(w.ctx, "cancel", "cancelled", nil) })
	destroyed.each(func(ref client.Ref) error { _, err := ref.Destroy(w.ctx); return err })
	unwanted := func() []int { return []int{cancelled.rung(apNortheast), destroyed.rung(apNortheast)} }
	before := unwanted()
	destroyed.each(func(ref client.Ref) error { _, err := ref.GetOrCreate(w.ctx); return err })
	asleep := w.remind(asia, "asleep", soon)

	moved := w.remind(central, "moved", 2*soon)
	moved.each(func(ref client.Ref) error { _, err := ref.Reschedule(w.ctx); return err })
	moved.each(func(ref client.Ref) error { _, err := ref.Move(w.ctx, apNortheast); return err })
	movedTo := apNortheast
	if time.Now().After(moved.at) {
		movedTo = "" // they may have run anywhere
	}

	hostless := w.remind(east, "hostless", time.Second) // due while the home takes the dead hosts to have them
	w.each(w.Kill, w.processes("host", usEast)...)

	leaderless := w.remind(west, "leaderless", time.Second)
	w.each(w.Kill, w.processes("node", usWest)[0])

	cutOff := w.remind(europe, "cut-off", soon)
	w.must(w.Cut(w.ctx, []string{euWest}, nil, false))
	w.each(w.Kill, w.processes("host", euWest)[0], w.processes("node", euWest)[1])

	asleep.ring(apNortheast)
	leaderless.ring(usWest)
	cutOff.ring(euWest)
	moved.ring(movedTo)
	w.each(w.Start, w.processes("host", usEast)[0])
	hostless.ring(usEast)
	if after := unwanted(); !slices.Equal(before, after) {
		t.Errorf("of those that were cancelled and destroyed, %v had run by then, and %v have now", before, after)
	}
}
