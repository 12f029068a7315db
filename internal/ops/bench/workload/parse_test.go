package workload

import (
	"encoding/json"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
)

const sample = `{
"seed": 7, "population": 1000000, "awake": 5000, "sleep_after_s": 90, "state_bytes": [1024, 16384],
"phases": [
 {"name": "warm-up", "duration_s": 2,
  "rates": {"call": 20000, "get_or_create": 5000, "lookup_auth": 500, "destroy": 50, "move": 20},
  "weights": [4, 2, 1, 1, 0], "locality": 0.85, "skew": 0.7,
  "new_share": {"get_or_create": 0.2}, "cold_share": {"get_or_create": 0.1, "call": 0.05}, "race_share": {"lookup_auth": 0.5},
  "write_share": 0.3, "payload_bytes": [200, 4096]},
 {"name": "peak", "duration_s": 8}],
"storms": [{"at_s": 1.9, "for_s": 0.2, "in": ["us-west", "eu-west"], "key": "cold", "count": 3, "rates": {"get_or_create": 5000}}],
"faults": [{"at_s": 3, "for_s": 2, "do": "cut", "in": ["eu-west"]}]
}`

func parse(t *testing.T, replacements ...string) *Workload {
	t.Helper()
	w, err := Parse([]byte(strings.NewReplacer(replacements...).Replace(sample)))
	if err != nil {
		t.Fatal(err)
	}
	return w
}

func TestTheRepositorysWorkloadsLoadAndSurviveJSON(t *testing.T) {
	files, err := filepath.Glob("../../../../workloads/*.json")
	if err != nil || len(files) == 0 {
		t.Fatalf("found %v: %v", files, err)
	}
	for _, file := range files {
		w, err := Load(file)
		if err != nil {
			t.Fatal(err)
		}
		data, err := json.Marshal(w)
		var again Workload
		if err != nil || json.Unmarshal(data, &again) != nil || !reflect.DeepEqual(*w, again) {
			t.Errorf("%s came back as %+v: %v", file, again, err)
		}
	}
}

func TestAFieldIsInheritedOrReplacedWhole(t *testing.T) {
	w := parse(t, `"duration_s": 8`, `"duration_s": 8, "cold_share": {"call": 0.5}, "weights": [1, 1, 1, 1, 1]`)
	first, second := w.Phases[0], w.Phases[1]
	if second.Rates != first.Rates || second.Skew != 0.7 || second.ColdShare != (PerVerb{Call: 0.5}) || first.Weights[0] != 4 {
		t.Errorf("got %+v after %+v", second, first)
	}
	if to := w.Faults[0].To; !reflect.DeepEqual(to, []DC{0, 1, 3, 4}) {
		t.Errorf("the cut goes to %v", to)
	}
}

func TestBadFilesSayWhatIsWrong(t *testing.T) {
	const cut = `"do": "cut", "in": ["eu-west"]`
	for _, c := range []struct{ from, to, want string }{
		{sample, "", "ends too soon"},
		{sample, "[]", "want an object"},
		{sample, sample + "{}", "closing brace"},
		{`"peak",`, `"peak"`, "line 9"},
		{`"seed"`, `"sede"`, `unknown field "sede"`},
		{`"seed": 7`, `"seed": "7"`, "seed cannot be a JSON string"},
		{`"awake": 5000`, `"awake": 5000000`, "awake is 5000000"},
		{`[1024, 16384]`, `[1024]`, "state_bytes is [1024]"},
		{`"move": 20`, `"moove": 20`, `phases[0]: unknown operation "moove"`},
		{`"move": 20`, `"move": -1`, "rates.move is -1"},
		{`"duration_s": 8`, `"duration_s": 0`, "phases[1]: duration_s is 0"},
		{`[4, 2, 1, 1, 0]`, `[1, 1, 1, 1, 1, 1, 1, 1, 1, 1]`, "want 9"},
		{`[4, 2, 1, 1, 0]`, `[1, 1]`, "want one or more of the 2 datacenters"},
		{`"locality": 0.85`, `"locality": 85`, "locality is 85"},
		{`{"get_or_create": 0.2}`, `{"get_or_create": 1}`, "add up to 1.1"},
		{`"key": "cold"`, `"key": "race"`, "storms[0]: key must be"},
		{`"at_s": 1.9`, `"at_s": 19`, "within the phases"},
		{`"us-west"`, `"mars"`, `unknown datacenter "mars"`},
		{`"cut"`, `"melt"`, `faults[0]: unknown do "melt"`},
		{`"cut"`, `"kill"`, `on is ""`},
		{`"cut"`, `"latency"`, "needs an amount"},
		{cut, `"do": "rollback", "on": "server", "amount": 9, "in": ["eu-west"]`, "age of the copy"},
		{cut, `"do": "lose", "in": ["us-east", "us-west", "eu-west"]`, "no 3 datacenters"},
	} {
		_, err := Parse([]byte(strings.Replace(sample, c.from, c.to, 1)))
		if err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("with %.40s: got %v, want %q", c.to, err, c.want)
		}
	}
}
