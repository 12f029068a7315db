package cli

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"berth.dev/berth/internal/ops/backup"
	"berth.dev/berth/internal/wire"
)

func actorWith(key string, entry *wire.Entry) *wire.ActorState {
	return &wire.ActorState{Key: "default/counter/" + key, Id: id, Entries: []*wire.Entry{entry}}
}

func smallActor(key string) *wire.ActorState { return actorWith(key, &wire.Entry{Key: []byte("u")}) }

// sessionAt returns a session whose node answers each request's body as told, and the session's notes.
// A nil answer is a retryable failure.
func sessionAt(t *testing.T, answer func(body []byte) wire.Message) (*Session, *bytes.Buffer) {
	was := stuckAfter
	stuckAfter = 200 * time.Millisecond
	t.Cleanup(func() { stuckAfter = was })
	var mu sync.Mutex
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		mu.Lock()
		defer mu.Unlock()
		body, _ := io.ReadAll(r.Body)
		if m := answer(body); m != nil {
			_, _ = w.Write(wire.Marshal(m))
		} else {
			http.Error(w, `{"code": "unavailable", "detail": "no leader", "retryable": true}`, http.StatusServiceUnavailable)
		}
	}))
	t.Cleanup(server.Close)
	notes := new(bytes.Buffer)
	return &Session{Target: Target{URL: server.URL}, Out: io.Discard, Notes: notes}, notes
}

func wantNamed(t *testing.T, err error, notes *bytes.Buffer, keys ...string) {
	t.Helper()
	text := notes.String()
	notes.Reset()
	named := strings.Count(text, "failed: ") == len(keys)
	for _, key := range keys {
		named = named && strings.Contains(text, fmt.Sprintf("failed: %q", "default/counter/"+key))
	}
	if err == nil || !named {
		t.Fatalf("wrong failures: want %q, and got %v, with the notes:\n%s", keys, err, text)
	}
}

func TestARestoreNamesEachFailureAndRestoresTheRest(t *testing.T) {
	var file bytes.Buffer
	w, err := backup.NewWriter(&file, &wire.BackupHeader{Shards: 1})
	err = errors.Join(err, w.Add(wire.Marshal(&wire.Bundle{
		Actors: []*wire.ActorState{
			smallActor("first"), smallActor("stuck"), smallActor("abroad"),
			actorWith("huge", &wire.Entry{Key: []byte("u"), Value: make([]byte, wire.MaxSave)}),
			actorWith("forged", &wire.Entry{Key: []byte(wire.RestorationKey)}),
			smallActor("last"),
		},
		Omitted: []*wire.Omission{{Key: "default/counter/omitted"}},
	})), w.End())
	path := filepath.Join(t.TempDir(), "backup")
	if err := errors.Join(err, os.WriteFile(path, file.Bytes(), 0o600)); err != nil {
		t.Fatal(err)
	}
	var restored []string
	s, notes := sessionAt(t, func(body []byte) wire.Message {
		var m wire.Restore
		if m.UnmarshalVT(body) != nil || m.Datacenter != "" {
			return nil
		}
		answer := new(wire.Restored)
		for _, p := range m.Pieces {
			v := new(wire.Verdict)
			switch _, _, key := wire.SplitKey(p.Key); key {
			case "stuck":
			case "abroad":
				v.Kind, v.Home = wire.Verdict_ELSEWHERE, "down"
			default:
				v.Kind, restored = wire.Verdict_RESTORED, append(restored, key)
			}
			answer.Verdicts = append(answer.Verdicts, v)
		}
		return answer
	})
	wantNamed(t, s.Verify(path), notes, "huge", "forged", "omitted")
	err = s.Restore(t.Context(), []string{path}, Pace{Megabytes: 1e3, Actors: 1e6}, AsNew{})
	wantNamed(t, err, notes, "huge", "forged", "omitted", "stuck", "abroad")
	slices.Sort(restored)
	if !slices.Equal(restored, []string{"first", "last"}) {
		t.Fatalf("restored %q", restored)
	}
}

func TestABackupWaitsThoughItsFirstQuestionFindsNoRoom(t *testing.T) {
	var asked atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if asked.Add(1) == 1 {
			http.Error(w, `{"code": "overloaded", "retryable": true}`, http.StatusTooManyRequests)
			return
		}
		_, _ = w.Write(wire.Marshal(&wire.BackedUp{Datacenter: "a", Shards: 1}))
	}))
	defer server.Close()
	s := &Session{Target: Target{URL: server.URL}, Out: io.Discard, Notes: io.Discard}
	if _, err := s.take(t.Context(), io.Discard, 1e3, backup.Options{}); err != nil {
		t.Fatalf("it did not wait: %v", err)
	}
}

func TestABackupNamesEachFailureAndHasTheRest(t *testing.T) {
	at := func(key, home string) *wire.Location {
		return &wire.Location{Key: "default/counter/" + key, Home: home}
	}
	s, notes := sessionAt(t, func(body []byte) wire.Message {
		var m wire.Backup
		_ = m.UnmarshalVT(body)
		bundle, answer := new(wire.Bundle), &wire.BackedUp{Datacenter: m.Datacenter, Shards: 1}
		switch m.Datacenter {
		case "":
			bundle.Actors, answer.Datacenter = []*wire.ActorState{smallActor("here")}, "a"
			bundle.Elsewhere = []*wire.Location{at("abroad", "down"), at("restless", "c"), at("one", "b"), at("two", "b")}
		case "b": // which has room for one actor at a time
			_, _, key := wire.SplitKey(m.Wanted[0].Key)
			bundle.Actors = []*wire.ActorState{smallActor(key)}
			if len(m.Wanted) > 1 {
				answer.Next = []byte(m.Wanted[1].Key)
			}
		case "c":
			bundle.Elsewhere = m.Wanted
		default:
			return nil
		}
		answer.Data = wire.Marshal(bundle)
		return answer
	})
	path := filepath.Join(t.TempDir(), "backup")
	wantNamed(t, s.Backup(t.Context(), path, 1e3, backup.Options{}), notes, "abroad", "restless")
	var out bytes.Buffer
	s.Out = &out
	wantNamed(t, s.Verify(path), notes, "abroad", "restless")
	if !strings.Contains(out.String(), "has 3 actors") {
		t.Fatal(out.String())
	}

	// The earlier file may be the only one that has the actors which this backup lacks.
	if err := os.WriteFile(path, []byte("earlier"), 0o600); err != nil {
		t.Fatal(err)
	}
	err := s.Backup(t.Context(), path, 1e3, backup.Options{})
	wantNamed(t, err, notes, "abroad", "restless")
	if kept, _ := os.ReadFile(path); string(kept) != "earlier" || !strings.Contains(err.Error(), path+".incomplete") {
		t.Fatalf("an incomplete backup replaced the earlier file, or did not say where it is: %v", err)
	}
	wantNamed(t, s.Verify(path+".incomplete"), notes, "abroad", "restless")
}

func TestABackupReplacesOnlyAnEarlierOneOfItsDatacenter(t *testing.T) {
	from := &wire.BackedUp{Cluster: "one", Datacenter: "a", Shards: 1}
	s, _ := sessionAt(t, func([]byte) wire.Message { return from })
	path := filepath.Join(t.TempDir(), "backup")
	backUp := func() error { return s.Backup(t.Context(), path, 1e3, backup.Options{}) }
	if err := errors.Join(backUp(), backUp()); err != nil {
		t.Fatal(err)
	}
	wantKept := func() {
		t.Helper()
		before, _ := os.ReadFile(path)
		err := backUp()
		if after, _ := os.ReadFile(path); err == nil || !bytes.Equal(before, after) {
			t.Fatalf("replaced by a backup of %v: %v", from, err)
		}
	}
	for _, from = range []*wire.BackedUp{{Cluster: "one", Datacenter: "b", Shards: 1}, {Cluster: "two", Datacenter: "a", Shards: 1}} {
		wantKept()
	}
	if err := os.WriteFile(path, []byte("no backup"), 0o600); err != nil {
		t.Fatal(err)
	}
	wantKept()
}

func TestABackupAfterARollbackKeepsTheFileThatHasTheLostWrites(t *testing.T) {
	from := &wire.BackedUp{Cluster: "one", Datacenter: "a", Shards: 1}
	s, _ := sessionAt(t, func([]byte) wire.Message { return from })
	path := filepath.Join(t.TempDir(), "backup")
	backUp := func(beat uint64, skipped ...*wire.SkippedBeats) error {
		from.Data = wire.Marshal(&wire.Bundle{Home: "a", Beat: beat, Actors: []*wire.ActorState{smallActor("k")}})
		from.Beat, from.Skipped = beat, skipped
		return s.Backup(t.Context(), path, 1e3, backup.Options{})
	}
	if err := errors.Join(backUp(5), backUp(10, &wire.SkippedBeats{From: 5, To: 8})); err != nil {
		t.Fatal(err)
	}
	before, _ := os.ReadFile(path)
	for _, err := range []error{backUp(100, &wire.SkippedBeats{From: 9, To: 100}), backUp(9)} {
		if after, _ := os.ReadFile(path); err == nil || !bytes.Equal(before, after) {
			t.Fatalf("replaced by a backup of older state: %v", err)
		}
	}
	if err := errors.Join(s.Verify(path+".after-loss"), backUp(100)); err != nil {
		t.Fatal(err)
	}
}

func TestARestoreTakesTheNewestFileFirstAndFailsForAnActorThatHasWritten(t *testing.T) {
	var paths []string
	for _, taken := range []uint64{2, 3, 1} {
		var file bytes.Buffer
		w, err := backup.NewWriter(&file, &wire.BackupHeader{Shards: 1, Taken: taken})
		err = errors.Join(err, w.Add(wire.Marshal(&wire.Bundle{Actors: []*wire.ActorState{smallActor(fmt.Sprint(taken))}})), w.End())
		path := filepath.Join(t.TempDir(), "backup")
		if err := errors.Join(err, os.WriteFile(path, file.Bytes(), 0o600)); err != nil {
			t.Fatal(err)
		}
		paths = append(paths, path)
	}
	var order []uint64
	s, notes := sessionAt(t, func(body []byte) wire.Message {
		var m wire.Restore
		_ = m.UnmarshalVT(body)
		order = append(order, m.Backup.Taken)
		verdict := &wire.Verdict{Kind: wire.Verdict_RESTORED}
		if m.Backup.Taken == 3 {
			verdict.Kind = wire.Verdict_WRITTEN_SINCE
		}
		return &wire.Restored{Verdicts: []*wire.Verdict{verdict}}
	})
	wantNamed(t, s.Restore(t.Context(), paths, Pace{Megabytes: 1e3, Actors: 1e6}, AsNew{}), notes, "3")
	if !slices.Equal(order, []uint64{3, 2, 1}) {
		t.Fatalf("restored in the order %v", order)
	}
}

// The newest file is salvaged, and has the copies of two moves. One was given up before the other files were taken.
// The backup that began first was slow, and read one actor last.
func TestARestoreOffersEachActorsNewestStateFirst(t *testing.T) {
	state := func(key string, writtenUntil uint64) *wire.ActorState {
		a := smallActor(key)
		a.Id, a.WrittenUntil = id[1:]+fmt.Sprint(len(key)), writtenUntil
		return a
	}
	saved := func(key string, writtenUntil, seq uint64) *wire.ActorState {
		a := state(key, writtenUntil)
		a.Revision = &wire.Revision{Generation: 1, Seq: seq}
		return a
	}
	var paths []string
	for taken, actors := range map[uint64][]*wire.ActorState{
		90: {state("abandoned", 10), state("moved", 80), state("only", 10), saved("skewed", 10, 2)},
		70: {state("abandoned", 20), state("moved", 0), saved("overlaps", 0, 1), saved("skewed", 0, 1)},
		50: {state("abandoned", 0), state("moved", 0), saved("overlaps", 0, 2)},
	} {
		var file bytes.Buffer
		w, err := backup.NewWriter(&file, &wire.BackupHeader{Shards: 1, Taken: taken})
		err = errors.Join(err, w.Add(wire.Marshal(&wire.Bundle{Actors: actors})), w.End())
		path := filepath.Join(t.TempDir(), "backup")
		if err := errors.Join(err, os.WriteFile(path, file.Bytes(), 0o600)); err != nil {
			t.Fatal(err)
		}
		paths = append(paths, path)
	}
	got := map[string][]uint64{}
	s, _ := sessionAt(t, func(body []byte) wire.Message {
		var m wire.Restore
		_ = m.UnmarshalVT(body)
		answer := new(wire.Restored)
		for _, p := range m.Pieces {
			_, _, key := wire.SplitKey(p.Key)
			got[key] = append(got[key], m.Backup.Taken)
			answer.Verdicts = append(answer.Verdicts, &wire.Verdict{Kind: wire.Verdict_RESTORED})
		}
		return answer
	})
	if err := s.Restore(t.Context(), paths, Pace{Megabytes: 1e3, Actors: 1e6}, AsNew{}); err != nil {
		t.Fatal(err)
	}
	want := map[string][]uint64{"abandoned": {50, 90, 70}, "moved": {90, 70, 50}, "only": {90}, "overlaps": {50, 70}, "skewed": {90, 70}}
	if !maps.EqualFunc(got, want, slices.Equal) {
		t.Fatalf("wrong order: the actors are offered from the files %v, not %v", got, want)
	}
}

// One actor's home is down for the newer file's turn, and is back for the older one's.
func TestARestoreOffersNoOlderStateAfterTheNewestHasFailed(t *testing.T) {
	const older, newer = 50, 70
	var paths []string
	for _, taken := range []uint64{older, newer} {
		var file bytes.Buffer
		w, err := backup.NewWriter(&file, &wire.BackupHeader{Shards: 1, Taken: taken})
		err = errors.Join(err, w.Add(wire.Marshal(&wire.Bundle{Actors: []*wire.ActorState{smallActor("down"), smallActor("up")}})), w.End())
		path := filepath.Join(t.TempDir(), "backup")
		if err := errors.Join(err, os.WriteFile(path, file.Bytes(), 0o600)); err != nil {
			t.Fatal(err)
		}
		paths = append(paths, path)
	}
	got := map[string][]uint64{}
	s, notes := sessionAt(t, func(body []byte) wire.Message {
		var m wire.Restore
		_ = m.UnmarshalVT(body)
		answer := new(wire.Restored)
		for _, p := range m.Pieces {
			verdict := new(wire.Verdict)
			if _, _, key := wire.SplitKey(p.Key); key == "up" || m.Backup.Taken == older {
				got[key], verdict.Kind = append(got[key], m.Backup.Taken), wire.Verdict_RESTORED
			}
			answer.Verdicts = append(answer.Verdicts, verdict)
		}
		return answer
	})
	err := s.Restore(t.Context(), paths, Pace{Megabytes: 1e3, Actors: 1e6}, AsNew{})
	if want := map[string][]uint64{"up": {newer, older}}; !maps.EqualFunc(got, want, slices.Equal) {
		t.Fatalf("wrong state: the actors are restored from the files %v, not %v", got, want)
	}
	wantNamed(t, err, notes, "down", "down")
}

// The actor has left before the round, so the new backup is whole without it.
func TestABackupAsksThePresentHomesOfTheActorsInTheFileThatItReplaces(t *testing.T) {
	here, atHome := &wire.Bundle{Home: "a", Actors: []*wire.ActorState{smallActor("k")}}, new(wire.Bundle)
	s, _ := sessionAt(t, func(body []byte) wire.Message {
		var m wire.Backup
		_ = m.UnmarshalVT(body)
		answer := &wire.BackedUp{Datacenter: "a", Shards: 1, Data: wire.Marshal(here)}
		switch {
		case m.Datacenter == "b" && atHome == nil:
			return nil
		case m.Datacenter == "b":
			answer.Datacenter, answer.Data = "b", wire.Marshal(atHome)
		case m.Earlier != nil:
			answer.Data = wire.Marshal(&wire.Bundle{Elsewhere: []*wire.Location{{Key: m.Wanted[0].Key, Home: "b"}}})
		}
		return answer
	})
	path := filepath.Join(t.TempDir(), "backup")
	if err := s.Backup(t.Context(), path, 1e3, backup.Options{}); err != nil {
		t.Fatal(err)
	}
	before, _ := os.ReadFile(path)
	here = new(wire.Bundle)
	const key = "default/counter/k"
	for _, atHome = range []*wire.Bundle{nil, {Omitted: []*wire.Omission{{Key: key}}}, {Elsewhere: []*wire.Location{{Key: key, Home: "b"}}}} {
		err := s.Backup(t.Context(), path, 1e3, backup.Options{})
		if after, _ := os.ReadFile(path); err == nil || !strings.Contains(err.Error(), key) || !bytes.Equal(before, after) {
			t.Fatalf("replaced, though the home answers {%v}: %v", atHome, err)
		}
	}
	atHome = new(wire.Bundle)
	err := s.Backup(t.Context(), path, 1e3, backup.Options{})
	if after, _ := os.ReadFile(path); err != nil || bytes.Equal(before, after) {
		t.Fatalf("kept, though the actor has lost nothing: %v", err)
	}
}

func TestABackupIsDatedByTheClustersClock(t *testing.T) {
	const confirmedAt = 1234
	s, _ := sessionAt(t, func([]byte) wire.Message { return &wire.BackedUp{Datacenter: "a", Shards: 1, ConfirmedAt: confirmedAt} })
	taker, err := s.take(t.Context(), io.Discard, 1e3, backup.Options{})
	if err != nil {
		t.Fatal(err)
	}
	if taker.Header.Taken != confirmedAt {
		t.Fatalf("wrong time: the file has %d, and the leader's clock %d", taker.Header.Taken, confirmedAt)
	}
}
