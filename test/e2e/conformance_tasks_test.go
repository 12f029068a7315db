package e2e

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"berth.dev/berth/actor"
	"berth.dev/berth/client"
)

// withTasks replaces the story's first host with one whose kind has tasks.
func (s *story) withTasks() {
	s.first.stop()
	s.env = []string{"PROBE_TASKS=1"}
	s.first = s.host(s.firstLanguage, s.dc)
	s.serves(s.first, s.dc, "k", "child")
}

func (s *story) startTask(task, input string) (id string) {
	var ref actor.TaskRef
	s.must(json.Unmarshal([]byte(s.call("k", "start", fmt.Sprintf(`{"task": %q, "input": %q}`, task, input), "").Body), &ref))
	return ref.ID
}

func (s *story) output(dc, task, after string) *client.Output {
	ctx, cancel := context.WithTimeout(s.ctx, 4*patience)
	s.Cleanup(cancel)
	return s.client(dc).Actor("default", s.kind, "k").Output(ctx, task, after)
}

// reads requires a reader's next events, in which "-2" is a retry that discards two. It returns their IDs.
func (s *story) reads(from *client.Output, want ...string) (ids []string) {
	s.Helper()
	for e := range from.Events() {
		got := string(e.Data)
		if e.Discard > 0 {
			got = strconv.Itoa(-e.Discard)
		}
		if len(want) == 0 || got != want[len(ids)] || e.Step != "talk" {
			s.Fatalf("event %d of %q is %+v", len(ids), want, e)
		}
		if ids = append(ids, e.ID); len(ids) == len(want) {
			return ids
		}
	}
	if _, err := from.Result(); len(want) > 0 {
		s.Fatalf("the output ended after %d of %q: %v", len(ids), want, err)
	}
	return nil
}

// A task outlives a killed host and a move, in the other language each time, and so does its reader on another continent.
func tellTasks(s *story) {
	s.withTasks()
	s.call("child", "get", "", "")
	id := s.startTask("work", s.first.name)
	reader := s.output(apNortheast, id, "")
	ids := s.reads(reader, "1", "2")
	second := s.second()
	s.first.kill()
	killed := time.Now()
	ids = append(ids, s.reads(reader, "-2", "1", "2")...)
	s.Logf("the reader saw the task resume after %v", time.Since(killed))

	abroad := s.host(s.firstLanguage, euWest)
	s.serves(abroad, euWest, "k")
	s.change("POST", "k/move", `{"home": "eu-west"}`)
	s.expectFrom(abroad, s.call("k", "approve", strconv.Quote(id), "true"))
	s.reads(reader)
	if result, err := reader.Result(); string(result) != `"yes!"` {
		s.Fatalf("the task returned %s, %v", result, err)
	}
	s.until("the hook has run", func() bool { return s.try("k", "get", "").Body == `["kept","completed"]` })
	if plans := s.first.said("planned") + second.said("planned") + abroad.said("planned"); plans != 1 {
		s.Errorf("a finished step ran %d times", plans)
	}
	for i, after := range ids {
		s.reads(s.output(usEast, id, after), []string{"1", "2", "-2", "1", "2"}[i+1:]...)
	}
}

// A cancel reaches a step and its readers, and a task that keeps failing is not silent.
func tellTaskEnds(s *story) {
	s.withTasks()
	s.startTask("fail", "")
	id := s.startTask("work", s.first.name)
	reader := s.output(usEast, id, "")
	s.reads(reader, "1", "2")
	s.call("k", "cancel", strconv.Quote(id), "true")
	s.first.await("aborted")
	if _, err := reader.Result(); !errors.Is(err, client.ErrTaskCancelled) {
		s.Errorf("the reader got %v", err)
	}
	if _, err := s.output(usEast, strings.Repeat("0", len(id)), "").Result(); !errors.Is(err, client.ErrNotFound) {
		s.Errorf("the reader of no task got %v", err)
	}
	s.until("the status names the actor", func() bool {
		return strings.Contains(fmt.Sprint(s.status(usEast).Problems), `in a row: ["default/`+s.kind+`/k"]`)
	})
	if shown, err := s.berth("", "actor", "get", s.kind, "k"); !strings.Contains(shown, "the model is down") || !strings.Contains(shown, "cancelled") {
		s.Errorf("berth actor get says %s, %v", shown, err)
	}
}
