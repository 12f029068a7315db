package wire

import (
	"encoding/binary"
	"math"
	"strings"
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

// Word is the status as users see it.
func (s TaskRecord_Status) Word() string { return strings.ToLower(s.String()) }

// NoSuchTask is the error for a task that an actor does not have.
func NoSuchTask() *Error {
	return Errorf(CodeNotFound, "the actor has no such task: it never had, has lost its state, or keeps it no longer")
}
