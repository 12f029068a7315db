package cli

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"time"

	"berth.dev/berth/internal/node/httpapi"
	"berth.dev/berth/internal/node/status"
	"berth.dev/berth/internal/wire"
)

// Discard erases the copies that a datacenter had set aside at least so long before the command began. With a namespace, only that one's.
func (s *Session) Discard(ctx context.Context, dc, namespace string, olderThan time.Duration) error {
	began := time.Now()
	var cluster status.Status
	if _, err := s.decode(ctx, request{method: http.MethodGet, path: httpapi.StatusPath}, &cluster); err != nil {
		return err
	}
	shards := count(cluster.Shards, func(s status.Shard) bool { return s.DC == dc })
	if shards == 0 {
		return &Problem{Code: wire.CodeBadRequest, Executed: "no", Detail: fmt.Sprintf("this cluster has no datacenter %q", dc)}
	}
	if namespace != "" && !slices.Contains(cluster.Namespaces, namespace) {
		return &Problem{Code: wire.CodeUnknownNamespace, Executed: "no", Detail: fmt.Sprintf("this cluster has no namespace %q", namespace)}
	}
	var all httpapi.Discarded
	for question := (httpapi.Discard{Datacenter: dc, Namespace: namespace}); question.Shard < shards; {
		question.OlderThanMS = new((olderThan + time.Since(began)).Milliseconds())
		body, _ := json.Marshal(question) // these always encode
		var page httpapi.Discarded
		if _, err := s.decode(ctx, request{method: http.MethodPost, path: httpapi.DiscardPath, body: body}, &page); err != nil {
			return fmt.Errorf("not done, after %d copies, so run this again: %w", all.Copies, repeatable(err))
		}
		all.Copies, all.Bytes = all.Copies+page.Copies, all.Bytes+page.Bytes
		if question.From = page.Next; page.Next == "" {
			question.Shard++
		}
	}
	return s.report(map[string]uint64{"copies": all.Copies, "bytes": all.Bytes}, "Erased copies that %s had set aside: %d, of %s in all.", dc, all.Copies, size(all.Bytes))
}

func printSetAside(out io.Writer, cluster *status.Status) {
	for _, d := range cluster.Datacenters {
		if kept := d.SetAside; kept != nil {
			atLeast := ""
			if kept.Counting {
				atLeast = "at least "
			}
			wrap(out, "NOTE", fmt.Sprintf("%s keeps copies that it has set aside: %s%d, of %s in all. They may have writes that their actors lack. "+
				"`berth backup salvage` reads them, and `berth backup discard` erases them.", d.Name, atLeast, kept.Copies, size(kept.Bytes)))
			fmt.Fprintln(out)
		}
	}
}
