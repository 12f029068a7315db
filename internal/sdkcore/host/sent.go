package host

import (
	"bytes"
	"encoding/binary"
	"strconv"
	"strings"
	"time"

	"berth.dev/berth/internal/base/kv"
	"berth.dev/berth/internal/wire"
)

// Each repeat of a call renews its receipt, but some work may not get to its call for hours: its host is away, or it fails earlier.
// The target cannot tell that repeat from a new call. So work that Berth repeats saves a note of each call before it sends it,
// and keeps that until it is done. A call whose note is old says so, and is answered from the note, or refused if its target
// may have forgotten it: see forgotten.go, and journal/repeated-work.md.

const (
	// surelyKept is how long after a call was sent its receipt is still there.
	surelyKept = 9 * time.Minute
	// maxSentNotes bounds an actor's. Beyond it, one note stands for all the further calls of a piece of work.
	maxSentNotes = 1 << 10
	// notesPerSave bounds those that a run lets wait for a later Save.
	notesPerSave = 64
	anyCall      = "****************" // as long as what a note's key has of its call's
)

// What a note knows of its call. These are part of the disk format.
const (
	sentOnly  = iota
	sentActed // it has written, or led to a write, or may have
	sentDone  // it has done so and succeeded, and the start of its key follows, and then its reply
)

// notes are an actor's entries under wire.ReceiptPrefix that are not slots. They have a slot's form, so that the homes of
// every release count, copy and read them as they do receipts.
type notes struct {
	all     table
	count   int
	unsaved writes // which wait for whichever Save comes next
}

// note is the content of one.
type note struct {
	at   uint64 // on a wall clock
	data []byte
}

func (a *actor) loadNotes(own []*wire.Entry) {
	for _, e := range own {
		if len(e.Key) > 0 && e.Key[0] == prefixReceipt {
			a.withNotes().all.put(string(e.Key[1:]), present(e.Value))
			a.receipts.notes.count++
		}
	}
}

// withNotes needs the actor to have receipts.
func (a *actor) withNotes() *notes {
	if a.receipts.notes == nil {
		a.receipts.notes = new(notes)
	}
	return a.receipts.notes
}

func (a *actor) note(key string) (n note, ok bool) {
	if a.receipts == nil || a.receipts.notes == nil {
		return n, false
	}
	value, _ := a.receipts.notes.all.get(key)
	err := wire.EachReceipt(value, func(data, _ []byte) { n = note{binary.BigEndian.Uint64(value[1:]), data} })
	return n, err == nil && len(n.data) > 0
}

// setNote deletes one that has no data.
func (a *actor) setNote(key string, n note) {
	own, value := a.withNotes(), kv.Batch(nil)
	if old, ok := own.all.get(key); ok {
		own.count, a.size.Receipts = own.count-1, a.size.Receipts-wire.EntrySize(len(key), len(old))
	}
	if n.data != nil {
		value = binary.BigEndian.AppendUint64([]byte{kept}, n.at)
		value.Add(kv.Put, n.data, nil)
		own.count, a.size.Receipts = own.count+1, a.size.Receipts+wire.EntrySize(len(key), len(value))
	}
	setOrDelete(&own.all, key, value)
	own.unsaved.set(key, value)
}

// saveNotes adds the changed notes to a Save, and deletes those of work that is over.
func (s *Shard) saveNotes(a *actor, m *wire.Save) {
	own := a.receipts.notes
	if own == nil {
		return
	}
	var spent []string
	for e, ok := own.all.after(forgottenKey); ok; {
		work := e.key[:max(len(e.key)-len(anyCall), 1)]
		for owed := s.stillOwed(a, work); ok && e.key[:max(len(e.key)-len(anyCall), 1)] == work; e, ok = own.all.after(e.key) {
			if !owed {
				spent = append(spent, e.key)
			}
		}
	}
	for _, key := range spent {
		a.setNote(key, note{})
	}
	for key, value := range own.unsaved.all() {
		m.Entries = append(m.Entries, &wire.Entry{Key: append([]byte{prefixReceipt}, key...), Value: value, Deleted: value == nil})
	}
	own.unsaved = writes{}
}

// repeatedWork names the work of a call that any later generation may run again. It is empty for any other.
func (c *Call) repeatedWork() string {
	switch {
	case c.Request.Method == AlarmMethod:
		return alarmWork(c.Ringing())
	case c.submitted != nil:
		return c.submitted.work
	case c.closes():
		return string(wire.ConnectionPrefix) + c.Event().Connection
	case c.Hook && c.Request.Method == HookDestroy:
		return c.actor.destroyWork()
	}
	return ""
}

func alarmWork(name string, alarm *wire.Alarm) string {
	_, token := alarm.Setting("")
	return string(wire.AlarmPrefix) + token + "/" + name
}

func (a *actor) destroyWork() string { return wire.ChangedKey + strconv.FormatUint(a.changedIn, 10) }

func (st *Step) work() string { return wire.TaskValueKey(st.run.task.id, wire.TaskStepPrefix+st.Name) }

func (s *Shard) stillOwed(a *actor, work string) (owed bool) {
	const idEnd = 1 + wire.IDLength
	switch {
	case work[0] == wire.AlarmPrefix:
		_, name, _ := strings.Cut(work, "/")
		return s.alarms[a][name] != nil && alarmWork(name, s.alarms[a][name]) == work
	case work[0] == wire.ConnectionPrefix && a.sockets != nil:
		_, owed = a.sockets.connections.get(work[1:])
		return owed
	case a.tasks == nil || len(work) < idEnd || a.tasks.byID[work[1:idEnd]] == nil:
		return work == a.destroyWork()
	}
	t, step := a.tasks.byID[work[1:idEnd]], new(wire.StepRecord)
	if work[0] == wire.TaskPrefix {
		return t.HookOwed
	}
	saved, _ := t.values.get(work[idEnd:])
	return !t.Ended() && step.UnmarshalVT(saved) == nil && !step.Done
}

// sending is what a call of repeated work knows of its note.
type sending struct {
	key     string // of the note; empty if it has none of its own
	call    string // the start of its idempotency key, since calls with one ID share a note
	at      uint64 // when it was made, on a wall clock
	isNew   bool   // the note is
	unheard uint64 // see wire.Request.UnheardMs
	save    uint64 // the Save that it waits for
}

// noteSending comes before a call leaves. While room is short it saves nothing, or the work that would free some could not run.
func (s *Shard) noteSending(calls *outcalls, from callOrigin, name string) (m sending) {
	if from.work == "" || !s.notesCalls {
		return sending{unheard: from.unheard}
	}
	a := from.actor
	m.key, m.at = from.work+name[:len(anyCall)], wire.Millis(s.cfg.Wall())
	old, noted := a.note(m.key)
	further, overflowed := a.note(from.work + anyCall)
	switch {
	case noted:
	case overflowed && calls.cover == "":
		m.key, old, noted = "", further, !calls.overflowed
	case s.shortOfRoom(a):
		return sending{}
	default:
		s.ensureReceipts(a)
		key := m.key
		if a.withNotes().count >= maxSentNotes {
			key, m.key, calls.overflowed, calls.cover = from.work+anyCall, "", true, ""
		} else if a.kind.Replicated && calls.turn != nil && calls.cover == "" {
			calls.cover = from.work + anyCall
			a.setNote(calls.cover, note{m.at, []byte{sentOnly}})
		}
		a.setNote(key, note{m.at, []byte{sentOnly}})
		if calls.cover == "" || calls.noted%notesPerSave == 0 {
			a.work.backlog.receiptBytes += receiptSize(key, nil)
		}
		m.isNew, calls.noted = true, calls.noted+1
	}
	if noted && m.at > old.at+millis(surelyKept) {
		m.unheard = m.at - old.at
	}
	if m.save = a.latestSave(); m.isNew && calls.turn == nil { // among many steps' calls, it would otherwise wait for a tick
		a.tasks.onceSaved(func() { s.pursue(calls) })
	}
	return m
}

// dropCover ends a turn. A replicated kind's would run out of time if each call waited for the copy of its note, so it first saves
// one that stands for any call. Their own are saved no later than the deletion of that.
func (o *outcalls) dropCover() {
	if o.cover != "" && o.turn.actor.receipts != nil {
		o.turn.actor.setNote(o.cover, note{})
	}
}

// noteResult returns what the work is to get for a call's result.
func (o *outcall) noteResult(result *wire.Reply) *wire.Reply {
	m, a := o.sending, o.caller
	if m.key == "" {
		return result
	}
	old, noted := a.note(m.key)
	done := o.effect == wire.Reply_KEPT && result.Error == nil
	header := append([]byte{sentDone}, m.call...)
	switch {
	case m.unheard != 0: // what this renews may not be all that the call did, so the note stays old
		if reply, has := bytes.CutPrefix(old.data, header); has && !done {
			return &wire.Reply{Body: append([]byte{}, reply...)}
		}
	case done && len(result.Body) <= maxKeptReply:
		a.setNote(m.key, note{m.at, append(header, result.Body...)})
	case !done && noted && old.data[0] == sentDone: // it may have failed before some of its own calls, and not renewed those
	case o.effect == wire.Reply_KEPT:
		a.setNote(m.key, note{m.at, []byte{sentActed}})
	case !noted || old.data[0] != sentOnly:
	case o.effect == wire.Reply_UNKNOWN:
		a.setNote(m.key, note{old.at, []byte{sentActed}})
	case answered(result.Error) || m.isNew && !result.Error.Maybe:
		a.setNote(m.key, note{})
	}
	return result
}
