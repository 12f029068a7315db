package cli

import (
	"context"
	"encoding/json"
	"net/http"

	"berth.dev/berth/internal/node/httpapi"
)

// DeleteNamespace returns once a namespace's actors have left the files of every node, in all datacenters that are not lost.
func (s *Session) DeleteNamespace(ctx context.Context, name string) error {
	body, _ := json.Marshal(httpapi.Confirmation{Name: name}) // it always encodes
	err := s.follow(ctx, func() (string, error) {
		var p httpapi.Progress
		if _, err := s.decode(ctx, request{method: http.MethodDelete, path: namespacePath(name), body: body}, &p); err != nil || p.Done {
			return "", err
		}
		return "Erasing: " + p.Waiting, nil
	})
	if err != nil {
		return err
	}
	return s.report(map[string]string{"deleted": name},
		"%s is deleted. Backups, folders that nodes have set aside, and the disks of lost or removed nodes may still have its actors.", name)
}
