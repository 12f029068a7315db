package cli

import (
	"context"
	"fmt"
	"net/url"
	"strconv"
	"strings"

	"berth.dev/berth/internal/node/httpapi"
)

// Ranking says which of a namespace's actors count as its busiest.
type Ranking struct {
	By             string // "time" or "calls"
	Limit, Seconds int
}

// Busiest prints them.
func (s *Session) Busiest(ctx context.Context, namespace string, r Ranking) error {
	query := url.Values{"by": {r.By}, "limit": {strconv.Itoa(r.Limit)}, "seconds": {strconv.Itoa(r.Seconds)}}
	var top httpapi.Top
	if err := s.get(ctx, httpapi.NamespacesPath+"/"+url.PathEscape(namespace)+"/top?"+query.Encode(), &top); err != nil {
		return err
	}
	if len(top.Missing) > 0 {
		defer fmt.Fprintf(s.Notes, "\nThis leaves out the calls of %s, which did not answer.\n", strings.Join(top.Missing, ", "))
	}
	if s.JSON {
		return s.printJSON(top.Actors)
	}
	if len(top.Actors) == 0 {
		fmt.Fprintf(s.Notes, "No actor answered a call in those %v s.\n", top.Seconds)
		return nil
	}
	t := table{{"NAME", "KEY", "HOME", "HOST", "CALLS/S", "REFUSED/S", "BUSY", "HANDLER", "WAIT"}}
	for _, a := range top.Actors {
		t.add(a.Name, a.Key, a.Home, a.Host, fmt.Sprintf("%.1f", a.Calls), fmt.Sprintf("%.1f", a.Refused),
			fmt.Sprintf("%.0f%%", 100*a.Busy), fmt.Sprintf("%.2f ms", a.HandlerMS), fmt.Sprintf("%.2f ms", a.WaitMS))
	}
	return t.print(s.Out)
}
