package cli

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"

	"berth.dev/berth/internal/ops/provision"
)

const id = "0123456789abcdefghjk"

// answers is what the node says, by the last part of the path and the cursor. A number before it is a failure's status.
var answers = map[string]string{
	"actors": `{"actors": [{"name": "counter", "key": "board-7", "id": "` + id + `", "home": "eu-west"},
		{"name": "counter", "key": "tab\tand\u001b[31mescape", "id": "` + id + `", "home": "us-east"}], "cursor": "2"}`,
	"actors2": `{"actors": [], "cursor": "3"}`,
	"actors3": `{"actors": [{"name": "notes", "key": "ü", "id": "` + id + `", "home": "us-east"}]}`,
	"actors4": `{"actors": []}`,
	"awake": `{"id": "` + id + `", "home": "eu-west", "awake": true, "host": "eu-west-host-2", "generation": 3,
		"state": {"size": 11, "json": {"count":7}}, "entries": [{"key": "a", "value": {"size": 3, "text": "x\ny"}}], "cursor": "2"}`,
	"awake2": `{"id": "` + id + `", "entries": [{"key": "?", "key_base64": "/w==", "value": {"size": 2, "base64": "//4="}},
		{"key": "long", "value": {"size": 20480, "text": "` + strings.Repeat("long ", 21) + `"}}]}`,
	"asleep":     `{"id": "` + id + `", "home": "eu-west", "entries": []}`,
	"afar":       `403 {"code": "forbidden"}`,
	"afartrue":   `{"id": "` + id + `", "home": "eu-west"}`,
	"nobody":     `404 {"code": "not_found", "detail": "the key has no actor", "executed": "no"}`,
	"add":        `{"count":8}`,
	"fail":       `422 {"code": "actor_error", "detail": "the board is full", "executed": "no"}`,
	"hang":       `504 {"code": "timeout", "detail": "the actor's host did not answer in time", "retryable": true, "executed": "maybe"}`,
	"move":       `{}`,
	"reschedule": `{}`,
	"k":          `{}`,
	"stranger":   `502 <html>`,
}

func node(w http.ResponseWriter, r *http.Request) {
	text, ok := answers[r.URL.Path[strings.LastIndex(r.URL.Path, "/")+1:]+r.FormValue("cursor")+r.FormValue("consistent")]
	if !ok {
		http.ServeFile(w, r, "testdata/status.json")
		return
	}
	if r.Method != http.MethodGet {
		for name, value := range map[string]string{"Actor-Id": id, "Home": "eu-west", "Host": "eu-west-host-2", "Generation": "4"} {
			w.Header().Set("Berth-"+name, value)
		}
	}
	var status int
	if _, err := fmt.Sscanf(text, "%d ", &status); err == nil {
		w.WriteHeader(status)
		text = text[len("404 "):]
	}
	_, _ = io.WriteString(w, text)
}

// Rewrite with: go test ./internal/ops/cli -rewrite
func TestOutput(t *testing.T) {
	server, down := httptest.NewServer(http.HandlerFunc(node)), httptest.NewServer(nil)
	defer server.Close()
	down.Close()
	dir := t.TempDir()
	manifest := provision.Manifest{Processes: []provision.Process{{DC: "us-east", URL: down.URL}, {DC: "eu-west", URL: server.URL}}}
	if err := manifest.Write(dir); err != nil {
		t.Fatal(err)
	}

	ctx, some := t.Context(), Paging{Limit: 100}
	counter := func(key string) Actor { return Actor{"default", "counter", key} }
	k := Action{Actor: counter("k"), IdempotencyKey: "once"}
	commands := map[string]func(*Session) error{
		"list":           func(s *Session) error { return s.List(ctx, counter(""), Paging{Limit: 2}) },
		"list-all":       func(s *Session) error { return s.List(ctx, counter(""), Paging{All: true}) },
		"list-none":      func(s *Session) error { return s.List(ctx, counter(""), Paging{Limit: 2, Cursor: "4"}) },
		"get":            func(s *Session) error { return s.Get(ctx, counter("awake"), some) },
		"get-asleep":     func(s *Session) error { return s.Get(ctx, counter("asleep"), some) },
		"get-from-afar":  func(s *Session) error { return s.Get(ctx, counter("afar"), some) },
		"get-nobody":     func(s *Session) error { return s.Get(ctx, counter("nobody"), some) },
		"call":           func(s *Session) error { return s.Call(ctx, k, Call{Method: "add"}) },
		"call-fails":     func(s *Session) error { return s.Call(ctx, k, Call{Method: "fail"}) },
		"call-in-doubt":  func(s *Session) error { return s.Call(ctx, k, Call{Method: "hang"}) },
		"move":           func(s *Session) error { return s.Move(ctx, k, "eu-west") },
		"reschedule":     func(s *Session) error { return s.Reschedule(ctx, k) },
		"destroy":        func(s *Session) error { return s.Destroy(ctx, k) },
		"status":         func(s *Session) error { return s.Status(ctx, Detail{}) },
		"status-in-full": func(s *Session) error { return s.Status(ctx, Detail{true, true, true}) },
		"no-cluster":     func(s *Session) error { s.Dir = "nowhere"; return s.Status(ctx, Detail{}) },
		"no-such-dc":     func(s *Session) error { s.DC = "mars"; return s.Status(ctx, Detail{}) },
		"not-a-node":     func(s *Session) error { return s.Get(ctx, counter("stranger"), some) },
	}
	datadriven.RunTest(t, "testdata/output.txt", func(_ *testing.T, d *datadriven.TestData) string {
		var out strings.Builder
		name, json := strings.CutSuffix(d.Cmd, "-json")
		s := &Session{Target: Target{Dir: dir}, JSON: json, Out: &out, Notes: &out}
		if err := s.End(commands[name](s)); err != nil {
			code := 1
			if coded := (interface{ ExitCode() int })(nil); errors.As(err, &coded) {
				code = coded.ExitCode()
			}
			fmt.Fprintf(&out, "exit %d: %v\n", code, err)
		}
		return strings.ReplaceAll(out.String(), server.URL, "URL")
	})
}
