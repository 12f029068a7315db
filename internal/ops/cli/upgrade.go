package cli

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"

	"berth.dev/berth/internal/node/httpapi"
	"berth.dev/berth/internal/wire"
)

const askedAnOldNode = "the node that was asked still runs an earlier release: `berth status --nodes` shows each node's"

// FinishUpgrade turns on what the release that the nodes run adds.
func (s *Session) FinishUpgrade(ctx context.Context) error {
	var upgraded httpapi.Upgraded
	_, err := s.decode(ctx, request{method: http.MethodPost, path: httpapi.FinishUpgradePath}, &upgraded)
	switch p, ok := errors.AsType[*Problem](err); {
	case ok && p.Code == "unknown_route": // the first release has none
		p.Code, p.Detail = wire.CodeNotUpgraded, "nothing was changed, since "+askedAnOldNode
		return p
	case ok && p.inDoubt():
		return fmt.Errorf("the upgrade may be partly finished, so run this again: %w", repeatable(err))
	case err != nil:
		return err
	case upgraded.ClusterVersion < wire.NewestVersion:
		return &Problem{Code: wire.CodeNotUpgraded, Executed: "no", Detail: fmt.Sprintf("the cluster is only at version %d, since %s", upgraded.ClusterVersion, askedAnOldNode)}
	}
	if len(upgraded.Unconfirmed) > 0 {
		fmt.Fprintf(s.Notes, "These nodes have yet to hear of it, and will by themselves: %s.\n", strings.Join(upgraded.Unconfirmed, ", "))
	}
	return s.report(upgraded, "The cluster is at version %d.", upgraded.ClusterVersion)
}
