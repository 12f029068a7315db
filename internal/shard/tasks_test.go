package shard

import (
	"strings"
	"testing"

	"berth.dev/berth/internal/wire"
)

var savedTask = strings.Repeat("a", wire.IDLength)

func taskEntry(record *wire.TaskRecord) *wire.Entry {
	record.Name = "work"
	return &wire.Entry{Key: []byte(wire.TaskKey(savedTask)), Value: wire.Marshal(record)}
}

func taskValue(name string, deleted bool) *wire.Entry {
	return &wire.Entry{Key: []byte(wire.TaskValueKey(savedTask, name)), Value: []byte("7"), Deleted: deleted}
}

func (s *backupStage) saveEntries(entries ...*wire.Entry) { s.saveEntriesOn(s.call(0), entries...) }

func (s *backupStage) saveEntriesOn(h *host, entries ...*wire.Entry) {
	h.saves++
	s.say(h, &wire.Save{Term: h.term, Key: savedKey, Id: h.woken.Id, Generation: h.woken.Generation, Seq: h.saves, Entries: entries})
	s.run(10 * tick)
}

// A newer backup may replace a restored one, unless that would undo what a caller or a reader has been told.
func TestWhichChangesToATaskShutOutABackup(t *testing.T) {
	for name, c := range map[string]struct {
		from, to wire.TaskRecord_Status
		want     wire.Verdict_Kind
	}{
		"ended by its host":    {wire.TaskRecord_RUNNING, wire.TaskRecord_FAILED, wire.Verdict_RESTORED},
		"cancelled, and swept": {wire.TaskRecord_CANCELLED, wire.TaskRecord_CANCELLED, wire.Verdict_RESTORED},
		"cancelled":            {wire.TaskRecord_RUNNING, wire.TaskRecord_CANCELLED, wire.Verdict_WRITTEN_SINCE},
		"completed":            {wire.TaskRecord_RUNNING, wire.TaskRecord_COMPLETED, wire.Verdict_WRITTEN_SINCE},
	} {
		t.Run(name, func(t *testing.T) {
			s := newBackupStage(t)
			s.saveEntries(taskEntry(&wire.TaskRecord{Status: c.from}), taskValue(wire.TaskInput, false))
			s.header, s.bundle = s.backUp(0, func() {})
			s.write(s.call(0), 2, 1)
			header, bundle := s.backUp(0, func() {})
			s.wipe()
			s.wantVerdict(1, wire.Verdict_RESTORED)

			entries := []*wire.Entry{taskEntry(&wire.TaskRecord{Status: c.to, Closed: true}), taskValue(wire.TaskInput, true), {Key: []byte(wire.DueKey), Deleted: true}}
			if c.to == wire.TaskRecord_COMPLETED {
				entries = append(entries, taskValue(wire.TaskResult, false))
			}
			s.saveEntries(entries...)
			s.header, s.bundle = header, bundle
			s.wantVerdict(2, c.want)
		})
	}
}

// If a task has ended in another home, the first Save that shows its end here has no result.
func TestAWaitingReaderGetsAResultThatAnotherSaveStored(t *testing.T) {
	s := newBackupStage(t)
	s.saveEntries(taskEntry(&wire.TaskRecord{Status: wire.TaskRecord_RUNNING}), taskValue(wire.TaskResult, false))
	s.ask(0, &wire.Tail{Seq: 1, Key: savedKey, Id: s.latest().Id, Task: savedTask})
	h := s.call(0)
	var last *wire.Tailed
	s.onAnswer = func(answer wire.Message) {
		if m, ok := answer.(*wire.Tailed); ok {
			last = m
		}
	}
	s.saveEntriesOn(h, taskEntry(&wire.TaskRecord{Status: wire.TaskRecord_COMPLETED, Closed: true}))
	if string(last.GetOutcome().GetResult()) != "7" {
		t.Errorf("wrong result: the reader gets {%v}", last)
	}
}

func TestAReaderOfOutputWaitsForARestore(t *testing.T) {
	s := newBackupStage(t)
	s.saveEntries(taskEntry(&wire.TaskRecord{Status: wire.TaskRecord_COMPLETED}), taskValue(wire.TaskResult, false))
	s.header, s.bundle = s.backUp(0, func() {})
	want := func(when, code, result string) {
		t.Helper()
		m := s.ask(0, &wire.Tail{Seq: 1, Key: savedKey, Id: s.leaders[0].dir.Binding(savedKey).Id, Task: savedTask}).(*wire.Tailed)
		if m.Error.GetCode() != code || string(m.Outcome.GetResult()) != result {
			t.Errorf("%s, a reader gets {%v}", when, m)
		}
	}
	s.wipe()
	want("while the actor is held", wire.CodeHeld, "")
	s.hold(false)
	s.restore(1, savedPages-1) // the record, but not the result
	want("during a restore", wire.CodeHeld, "")
	s.run(wire.MaxTimeout)
	want("after a restore has failed", wire.CodeNotFound, "")
	s.wantVerdict(2, wire.Verdict_RESTORED)
	want("after a restore", "", "7")
}
