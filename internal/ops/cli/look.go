package cli

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"berth.dev/berth/internal/node/httpapi"
	"berth.dev/berth/internal/wire"
)

// previewRunes is how much of a value a table shows.
const previewRunes = 100

// Paging says how much to print. With All, there is no limit.
type Paging struct {
	Limit  int
	All    bool
	Cursor string
}

// each fetches pages until it has enough. fetch returns how many items its page had, and the cursor of the next.
func (p Paging) each(query url.Values, fetch func(query string) (int, string, error)) error {
	left := p.Limit
	if p.All {
		left = math.MaxInt
	}
	for query.Set("cursor", p.Cursor); ; {
		query.Set("limit", strconv.Itoa(min(left, wire.MaxPage)))
		count, next, err := fetch("?" + query.Encode())
		if left -= count; err != nil || next == "" || left <= 0 {
			return err
		}
		query.Set("cursor", next)
	}
}

func (s *Session) noteMore(cursor string) {
	if cursor != "" {
		fmt.Fprintf(s.Notes, "\nThere may be more: add --all, or go on with --cursor %s\n", cursor)
	}
}

// Actors fetches the actors of a name whose keys start with the given one. The name, or just the key, may be empty.
func (s *Session) Actors(ctx context.Context, of Actor, p Paging) (httpapi.Page, error) {
	all := httpapi.Page{Actors: []httpapi.Listing{}}
	err := p.each(url.Values{"name": {of.Name}, "prefix": {of.Key}}, func(query string) (int, string, error) {
		var page httpapi.Page
		err := s.get(ctx, "/v1/namespaces/"+url.PathEscape(of.Namespace)+"/actors"+query, &page)
		all.Actors, all.Cursor = append(all.Actors, page.Actors...), page.Cursor
		return len(page.Actors), page.Cursor, err
	})
	return all, err
}

// List prints Actors.
func (s *Session) List(ctx context.Context, of Actor, p Paging) error {
	all, err := s.Actors(ctx, of, p)
	switch {
	case err != nil:
		return err
	case s.JSON:
		return s.printJSON(all)
	case len(all.Actors) == 0:
		fmt.Fprintln(s.Notes, "No actors.")
		return nil
	}
	defer s.noteMore(all.Cursor)
	t := table{{"NAME", "KEY", "ID", "HOME"}}
	for _, a := range all.Actors {
		t.add(a.Name, a.Key, a.ID, a.Home)
	}
	return t.print(s.Out)
}

// Get prints where an actor is, and its state. With a token that may not inspect, it only looks the actor up.
func (s *Session) Get(ctx context.Context, a Actor, p Paging) error {
	var all httpapi.Inspection
	err := p.each(url.Values{}, func(query string) (int, string, error) {
		var page httpapi.Inspection
		err := s.get(ctx, "/v1/admin"+a.target(query), &page)
		if all.ID == "" {
			all = page
		} else {
			all.Entries, all.Cursor = append(all.Entries, page.Entries...), page.Cursor
		}
		return len(page.Entries), page.Cursor, err
	})
	switch problem, _ := errors.AsType[*Problem](err); {
	case problem != nil && problem.Code == "forbidden":
		return s.lookUp(ctx, a)
	case err != nil:
		return err
	case s.JSON:
		return s.printJSON(all)
	}
	defer s.noteMore(all.Cursor)
	return s.printInspection(&all, p.Cursor == "")
}

func (s *Session) lookUp(ctx context.Context, a Actor) error {
	var o outcome
	err := s.get(ctx, "/v1"+a.target("?consistent=true"), &o)
	if err == nil {
		defer fmt.Fprintln(s.Notes, "\nIts host and state are shown only to an admin's token.")
	}
	return s.tell(o, err, "ID    %s\nHome  %s", o.ID, o.Home)
}

func (s *Session) printInspection(a *httpapi.Inspection, first bool) error {
	var t table
	t.add("ID", a.ID)
	t.add("Home", a.Home)
	if a.Awake {
		t.add("Status", "awake on "+a.Host)
	} else {
		t.add("Status", "asleep")
	}
	t.add("Generation", a.Generation)
	if !a.StateAsOf.IsZero() {
		t.add("Older state", "complete up to "+a.StateAsOf.Format(time.RFC3339)+"; the actor has yet to be told")
	}
	switch {
	case a.StateLost:
		t.add("State", "lost")
	case a.State != nil:
		t.add("State", preview(*a.State))
	case first:
		t.add("State", "none saved")
	}
	if a.Sockets > 0 {
		t.add("Sockets", a.Sockets)
	}
	if len(a.Alarms) > 0 {
		t = append(t, nil, []string{"ALARM", "DUE", "FAILURES", "LAST ERROR"})
	}
	for _, alarm := range a.Alarms {
		t.add(alarm.Name, alarm.Due.Format(time.RFC3339), alarm.Failures, alarm.Error)
	}
	if len(a.Tasks) > 0 {
		t = append(t, nil, []string{"TASK", "NAME", "STARTED", "STATUS", "LAST ERROR"})
	}
	for _, task := range a.Tasks {
		if task.Waiting {
			task.Status = "waiting"
		}
		if !task.WaitsUntil.IsZero() {
			task.Status += " until " + task.WaitsUntil.Format(time.RFC3339)
		}
		t.add(task.ID, task.Name, task.StartedAt.Format(time.RFC3339), task.Status, task.Error)
	}
	if len(a.Entries) == 0 {
		return t.print(s.Out)
	}
	t = append(t, nil, []string{"KEY", "SIZE", "VALUE"})
	for _, e := range a.Entries {
		if e.ExactKey != nil {
			e.Key = string(e.ExactKey)
		}
		t.add(e.Key, size(uint64(e.Value.Size)), preview(e.Value))
	}
	return t.print(s.Out)
}

func preview(v httpapi.Value) string {
	text := v.Text + string(v.JSON)
	if v.Bytes != nil {
		text = fmt.Sprintf("0x%x", v.Bytes[:min(len(v.Bytes), previewRunes)])
	}
	if short := fmt.Sprintf("%.*s", previewRunes, text); short != text {
		return short + "…"
	}
	return text
}

// Names lists the actor names that some host of a namespace runs.
func (s *Session) Names(ctx context.Context, namespace string) (names []string, _ error) {
	cluster, err := s.Cluster(ctx)
	for _, h := range cluster.Hosts {
		for _, kind := range h.Kinds {
			if name, ok := strings.CutPrefix(kind, namespace+"/"); ok && !slices.Contains(names, name) {
				names = append(names, name)
			}
		}
	}
	return names, err
}
