package wire

import (
	"encoding/binary"
	"math"
	"strings"
	"unicode/utf8"
)

// TaskMethod is the method by which hosts tell each other of tasks that wait for other tasks. See TaskCall.
const TaskMethod = "$task"

// NeverDue is the due time of a task that waits with no timeout.
const NeverDue = math.MaxInt64

// How a task or one of its steps has ended. A task may also end with CodeStateLost.
const (
	CodeTaskFailed    = "task_failed"
	CodeTaskCancelled = "task_cancelled"
	CodeStepFailed    = "step_failed"
)

// What follows TaskValuePrefix and a task's ID in the key of an entry.
const (
	TaskEventPrefix = "e" // then a number: a TaskEvent
	TaskInput       = "i"
	TaskResult      = "r"
	TaskStepPrefix  = "s" // then a name: its StepRecord
)

// leastTaskRecord is the least that a TaskRecord counts for, so that an actor which may not grow can still count its tries.
const leastTaskRecord = 512

// TaskKey is the key of a task's record.
func TaskKey(id string) string { return string(TaskPrefix) + id }

// TaskValueKey is the key of one of a task's values.
func TaskValueKey(id, name string) string { return string(TaskValuePrefix) + id + name }

// OutputKey is the key of a batch of a task's output.
func OutputKey(id string, batch uint64) string {
	return string(OutputPrefix) + id + string(binary.BigEndian.AppendUint64(nil, batch))
}

// Ended reports whether the task has completed, failed or been cancelled.
func (m *TaskRecord) Ended() bool { return m.Status != TaskRecord_RUNNING }

// Failure returns why a task has ended without completing. A host may have saved anything, and readers act on the code.
func (m *TaskRecord) Failure() *Error {
	err := &Error{Code: CodeTaskFailed, Detail: m.Error.GetDetail()}
	if code := m.Error.GetCode(); code == CodeTaskCancelled || code == CodeStateLost {
		err.Code = code
	}
	return err
}

// OutputGeneration returns the generation of an encoded Output without decoding its events, or 0.
func OutputGeneration(batch []byte) uint64 {
	const tag = 1 << 3
	if len(batch) == 0 || batch[0] != tag {
		return 0
	}
	generation, _ := binary.Uvarint(batch[1:])
	return generation
}

// More reports whether further frames may follow this one unasked.
func (m *Tailed) More() bool {
	return m.Error == nil && m.Outcome == nil && !m.Paused && m.LostGeneration == 0
}

// MaxStepName is in bytes, and bounds an event's name too.
const MaxStepName = 128

// ValidStepName reports whether a step or an event may have a name. A line break would end its field in a server-sent event.
func ValidStepName(name string) bool {
	return name != "" && len(name) <= MaxStepName && utf8.ValidString(name) && !strings.ContainsAny(name, "\r\n")
}

// Word is the status as users see it.
func (s TaskRecord_Status) Word() string { return strings.ToLower(s.String()) }

// NoSuchTask is the error for a task that an actor does not have.
func NoSuchTask() *Error {
	return Errorf(CodeNotFound, "the actor has no such task: it never had, has lost its state, or keeps it no longer")
}
