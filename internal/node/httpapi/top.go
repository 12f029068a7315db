package httpapi

import (
	"maps"
	"math"
	"net/http"
	"slices"
	"strconv"
	"time"

	"berth.dev/berth/internal/wire"
)

// Top lists a namespace's busiest actors.
type Top struct {
	Seconds float64     `json:"seconds"`
	Actors  []BusyActor `json:"actors"`
	// Missing names the nodes whose calls are left out, since they did not answer.
	Missing []string `json:"missing,omitempty"`
}

// BusyActor is one actor of a Top. Its home and host are empty if all its calls were refused.
type BusyActor struct {
	Name    string  `json:"name"`
	Key     string  `json:"key"`
	Home    string  `json:"home"`
	Host    string  `json:"host"`
	Calls   float64 `json:"calls_per_second"`
	Refused float64 `json:"refused_per_second"`
	// Busy is the share of the time in which its handler ran.
	Busy float64 `json:"busy"`
	// These are means over its calls. The wait is all the rest of a call's time in its home.
	HandlerMS float64 `json:"handler_ms"`
	WaitMS    float64 `json:"wait_ms"`
}

func (h *handler) serveTop(w http.ResponseWriter, r *http.Request, t target) {
	m, err := parseTop(t.namespace, r.URL.RawQuery)
	if err != nil {
		refuse(w, err)
		return
	}
	actors, missing, err := h.backend.Top(r.Context(), m)
	if err != nil {
		refuse(w, err)
		return
	}
	top := Top{Seconds: float64(m.DurationMs) / 1000, Actors: []BusyActor{}, Missing: missing}
	per := func(amount uint64, whole float64) float64 { return math.Round(1000*float64(amount)/whole) / 1000 }
	for _, a := range actors {
		_, name, key := wire.SplitKey(a.Key)
		calls := float64(max(1, a.Calls))
		top.Actors = append(top.Actors, BusyActor{
			Name: name, Key: key, Home: a.Home, Host: a.Host, Calls: per(a.Calls, top.Seconds), Refused: per(a.Refused, top.Seconds),
			Busy:      min(1, per(a.HandlerUs, 1e6*top.Seconds)), // a handler counts whole when it ends, though it may have begun earlier
			HandlerMS: per(a.HandlerUs, 1000*calls), WaitMS: per(a.WaitUs, 1000*calls),
		})
	}
	write(w, http.StatusOK, "application/json", marshal(top))
}

func parseTop(namespace, rawQuery string) (*wire.Top, *wire.Error) {
	query, err := splitQuery(rawQuery)
	if err != nil {
		return nil, badRequest("the query is malformed: %v", err)
	}
	m := &wire.Top{Namespace: namespace, Limit: 20, DurationMs: 2000}
	for _, name := range slices.Sorted(maps.Keys(query)) {
		if len(query[name]) > 1 {
			return nil, badRequest("the parameter %q is given twice", name)
		}
		switch value := query.Get(name); name {
		case "by":
			if m.ByCalls = value == "calls"; !m.ByCalls && value != "time" {
				return nil, badRequest(`by is "time" or "calls"`)
			}
		case "limit":
			limit, err := strconv.Atoi(value)
			if m.Limit = uint32(limit); err != nil || limit < 1 || limit > wire.MaxTopActors {
				return nil, badRequest("the limit must be from 1 to %d", wire.MaxTopActors)
			}
		case "seconds":
			seconds, err := strconv.Atoi(value)
			if m.DurationMs = uint32(1000 * seconds); err != nil || seconds < 1 || seconds > int(wire.MaxTopDuration/time.Second) {
				return nil, badRequest("seconds must be a whole number from 1 to %.0f", wire.MaxTopDuration.Seconds())
			}
		default:
			return nil, badRequest("this request takes no parameter %.64q", name)
		}
	}
	return m, nil
}
