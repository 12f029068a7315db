//go:build linux

package main

import (
	"os"
	"slices"
	"strings"
	"testing"
)

func TestEachPromiseGetsAVerdict(t *testing.T) {
	var out strings.Builder
	status := summarize(&out, `calm-0-go: PASS scenario=calm seed=1 requests=10 executions=5 faults=0 load=3 stalls=0 (X3,admitted-earlier)=2
rewind-5-go: FAIL scenario=rewind seed=2 requests=20 executions=5 faults=4 load=7 stalls=0 D4=3 D4-late=1 K1=1
tenants-0-go: ERROR berth dev did not start
`)
	for _, want := range []string{
		"1 of 3 runs passed, with 30 requests", "count for nothing: tenants-0-go", "| K3 | held | 1 | 10 | 0 |", "| K5 | held | 2 | 30 | 4 |",
		"| D4 | **broken** | 1 | 20 | 4 | In rewind-5-go (4).", "| K2 | **broken** |", "| X3 | held, with notes |", "| S1 | not checked |",
	} {
		if !strings.Contains(out.String(), want) {
			t.Errorf("%q is missing from:\n%s", want, &out)
		}
	}
	if status != 1 {
		t.Errorf("the status is %d", status)
	}
}

func TestThePlanAndTheTablesNameWhatExists(t *testing.T) {
	plan, err := os.ReadFile("plan")
	if err != nil {
		t.Fatal(err)
	}
	for name := range scenarios {
		if !strings.Contains(string(plan), "\n"+name+" ") {
			t.Errorf("the plan lacks %s", name)
		}
	}
	ids := promises()
	if len(ids) < 204 {
		t.Errorf("there are %d promises: none may be removed", len(ids))
	}
	for id, names := range testedBy {
		for name := range strings.FieldsSeq(names) {
			if _, known := scenarios[name]; !known || !slices.Contains(ids, id) {
				t.Errorf("there is no promise %s, or no scenario %s", id, name)
			}
		}
	}
}
