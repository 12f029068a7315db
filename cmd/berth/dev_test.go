package main

import (
	"strings"
	"testing"
	"time"

	"berth.dev/berth/internal/ops/dev"
)

func TestTheBannerSaysWhatALossCallsFor(t *testing.T) {
	for _, test := range []struct {
		dir         string
		lost        []string
		says, omits string
	}{
		{dev.DefaultDir, nil, "Berth is serving, after 1.0 s.\n", "declare-lost"},
		{dev.DefaultDir, []string{"us-east"}, "  berth dc declare-lost us-east\n", "is serving"},
		{"my cluster", []string{"us-east", "eu-west"}, `  berth dc declare-lost eu-west --dir "my cluster"`, "is serving"},
	} {
		var banner strings.Builder
		(&devCmd{Dir: test.dir}).greet(&banner, dev.Manifest{}, test.lost, time.Second)
		if got := banner.String(); !strings.Contains(got, test.says) || strings.Contains(got, test.omits) {
			t.Errorf("without %q it should say %q, and not %q:\n%s", test.lost, test.says, test.omits, got)
		}
	}
}
