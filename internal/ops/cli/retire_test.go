package cli

import (
	"strings"
	"testing"

	"berth.dev/berth/internal/node/status"
)

func TestTheSixthVoteIsNotPassedOn(t *testing.T) {
	var c status.Status
	for name := range strings.SplitSeq("abcdefg", "") {
		c.Datacenters = append(c.Datacenters, status.Datacenter{Name: name, State: status.OK})
	}
	if got := strings.Join(votersWithout(&c, strings.Split("abcdef", ""), "a"), ""); got != "bcdef" {
		t.Errorf("the voters are to be %s", got)
	}
}
