package actorsql

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"math"
	"os"
	"strings"
	"testing"

	"berth.dev/berth/internal/sdkcore/dbfile"
	"berth.dev/berth/test/knownbug"
)

func TestAnIndexIsRebuiltIfAnotherBuildMayHaveFilledItWrongly(t *testing.T) {
	text, err := os.ReadFile("testdata/other_build.txt")
	if err != nil {
		t.Fatal(err)
	}
	for story := range strings.SplitSeq(string(text), "\n\n") {
		changeBuild(t, story, true)
		changeBuild(t, story, false)
	}
}

func TestALargeTablesIndexIsRebuiltThoughItsOnlyBlobIsInTheMiddle(t *testing.T) {
	knownbug.Expect(t, "like-index-misses-blobs", `gave \[\[5000\]\]`)
	changeBuild(t, `create table t(n, v, pad); create index i on t(n/*<v like 'u%'>*/) => []
		with recursive r(i) as (select 1 union all select i + 1 from r limit 5000) insert into t select 7, iif(i = 2500, x'75', 'u'), zeroblob(3900) from r => []
		another build
		select count(*) from t indexed by i where (v like 'u%') = 7 => [[0]]`, true)
}

// changeBuild runs a paragraph of other_build.txt. Unless it keeps connections, each line has a new one.
func changeBuild(t *testing.T, story string, keepsConnections bool) {
	t.Helper()
	keys, engine := &failingKeys{values: map[string][]byte{}, reads: math.MaxInt}, dbfile.NewEngine(rand.Reader)
	defer engine.Close()
	for line := range strings.Lines(story) {
		if line = strings.TrimSpace(line); line == "another build" {
			for key, page := range keys.values {
				keys.values[key] = bytes.ReplaceAll(bytes.ReplaceAll(page, []byte("n/*<"), []byte("    ")), []byte(">*/"), []byte("   "))
			}
			copy(keys.values[headerKey], typeScriptBuild)
		}
		sql, want, ok := strings.Cut(line, " => ")
		if !ok {
			continue
		}
		if !keepsConnections {
			engine.Close()
		}
		rows, err := engine.Exec(keys, "a", nil, sql)
		got, _ := json.Marshal(rows)
		if part, fails := strings.CutPrefix(want, "!"); fails != (err != nil) || fails && !strings.Contains(err.Error(), part) || !fails && string(got) != want {
			t.Errorf("%s gave %s, %v; want %s", sql, got, err, want)
		}
	}
}

func TestAnIndexIsLeftAloneByTheBuildThatFilledIt(t *testing.T) {
	keys, run := newFailingKeys(t)
	if err := run(100, "create index i on t(pow(v, 2)); create index j on t(v like 'u%'); insert into t values (x'75')"); err != nil {
		t.Fatal(err)
	}
	header := string(keys.values[headerKey])
	if err := run(100, "select * from t"); err != nil || string(keys.values[headerKey]) != header {
		t.Errorf("a read has written, or failed: %v", err)
	}
}
