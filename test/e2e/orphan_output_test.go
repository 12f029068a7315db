package e2e

import (
	"encoding/json"
	"path/filepath"
	"strings"
	"testing"

	"berth.dev/berth/actor"
)

// No other datacenter has a copy of these actors, and nobody calls them after the loss.
func TestAReaderOfAnOrphansOutputIsAnswered(t *testing.T) {
	w := start(t, 1)
	w.run(0, "namespace set default --standby off")
	const tickers, result = "/v1/namespaces/default/actors/ticker/", "event: result\ndata: 2"
	expect := func(url string, status int, text string) {
		t.Helper()
		var got answer
		w.until("a reader gets "+text, func() bool {
			got = fetch("GET", url, "")
			t.Logf("%d %s", got.Status, got.Body)
			return !got.Retryable || strings.Contains(got.Body, text)
		})
		if got.Status != status || !strings.Contains(got.Body, text) {
			t.Fatalf("a reader gets %d %s, want %d with %q", got.Status, got.Body, status, text)
		}
	}
	finishedTask := func(key string) (output string) {
		var started answer
		w.until("a task starts", func() bool {
			started = fetch("POST", w.processes("node", euWest)[0].URL+tickers+key+"/call/start", `{"ticks": 2}`)
			return started.Status == 200
		})
		var task actor.TaskRef
		w.must(json.Unmarshal([]byte(started.Body), &task))
		output = w.processes("node", usEast)[0].URL + tickers + key + "/output/" + task.ID
		expect(output, 200, result)
		return output
	}
	saved := finishedTask("saved")
	path := filepath.Join(t.TempDir(), "backup")
	w.run(0, "backup "+path+" --dc "+euWest)
	unsaved := finishedTask("unsaved")
	w.must(w.Lose(w.ctx, euWest))
	w.until("it is declared lost", func() bool { _, err := w.berth("", "dc", "declare-lost", euWest, "--yes"); return err == nil })

	expect(saved, 503, "held_for_restore")
	w.run(0, "restore "+path+" --dc "+euCentral)
	expect(saved, 200, result)
	w.release()
	expect(unsaved, 404, "lost its state")
}
