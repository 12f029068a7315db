package httpapi

import (
	"encoding/base64"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"berth.dev/berth/internal/wire"
)

const defaultLimit = 100

// Page is a page of a listing.
type Page struct {
	Actors []Listing `json:"actors"`
	Cursor string    `json:"cursor,omitempty"`
}

// Listing is one actor of a Page.
type Listing struct {
	Name string `json:"name"`
	Key  string `json:"key"`
	ID   string `json:"id"`
	Home string `json:"home"`
}

func (h *handler) serveList(w http.ResponseWriter, r *http.Request, t target) {
	m, err := parseList(t.namespace, r.URL.RawQuery)
	if err != nil {
		refuse(w, err)
		return
	}
	listed := h.backend.List(r.Context(), m)
	if listed.Error != nil {
		refuse(w, listed.Error)
		return
	}
	page := Page{Actors: make([]Listing, len(listed.Actors)), Cursor: makeCursor(m.Prefix, listed.Next)}
	for i, actor := range listed.Actors {
		_, name, key := wire.SplitKey(actor.Key)
		page.Actors[i] = Listing{name, key, actor.Id, actor.Home}
	}
	write(w, http.StatusOK, "application/json", marshal(page))
}

func parseList(namespace, rawQuery string) (*wire.List, *wire.Error) {
	query, err := parsePaging(rawQuery, "name", "prefix")
	if err != nil {
		return nil, err
	}
	prefix, err := wire.ListPrefix(namespace, query.Get("name"), query.Get("prefix"))
	if err != nil {
		return nil, err
	}
	from, ours := strings.CutPrefix(query.cursor, prefix)
	if query.cursor != "" && !ours {
		return nil, badRequest("the cursor is that of another listing")
	}
	return &wire.List{Prefix: prefix, From: []byte(from), Limit: query.limit}, nil
}

// paging is the query of a request for a page.
type paging struct {
	url.Values
	limit  uint32
	cursor string // decoded
}

// parsePaging takes a limit, a cursor and the other parameters that are named, and refuses any more.
func parsePaging(raw string, others ...string) (paging, *wire.Error) {
	query, err := splitQuery(raw)
	if err != nil {
		return paging{}, badRequest("the query is malformed: %v", err)
	}
	for _, name := range slices.Sorted(maps.Keys(query)) {
		if name != "limit" && name != "cursor" && !slices.Contains(others, name) {
			return paging{}, badRequest("this request takes no parameter %.64q", name)
		} else if len(query[name]) > 1 {
			return paging{}, badRequest("the parameter %q is given twice", name)
		}
	}
	limit := uint64(defaultLimit)
	if query.Has("limit") {
		if limit, err = strconv.ParseUint(query.Get("limit"), 10, 32); err != nil {
			return paging{}, badRequest("the limit must be from 1 to %d", wire.MaxPage)
		}
	}
	cursor, err := base64.RawURLEncoding.DecodeString(query.Get("cursor"))
	if err != nil {
		return paging{}, badRequest("the cursor is not one that Berth gave out")
	}
	return paging{query, uint32(limit), string(cursor)}, nil
}

// makeCursor starts with what the pages are of, so that it is not taken for a cursor of something else.
func makeCursor(of string, next []byte) string {
	if len(next) == 0 {
		return ""
	}
	return base64.RawURLEncoding.EncodeToString(append([]byte(of), next...))
}
