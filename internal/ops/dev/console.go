package dev

import (
	"context"
	"crypto/subtle"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net/http"
	"net/http/httputil"
	"net/url"
	"slices"
	"time"

	"berth.dev/berth/console"
	"berth.dev/berth/internal/node/httpapi"
	"berth.dev/berth/internal/ops/dev/demo"
	"berth.dev/berth/internal/ops/provision"
)

var (
	// consoleVerbs lose no data.
	consoleVerbs = []verb{doCut, doUncut, doHeal, doKill, doStart, doResume}
	// adminVerbs do, and so need the token in cluster.json, which other users of this machine cannot read.
	adminVerbs = []verb{doLose, doReplace}

	errNotAdmin = errors.New("only the token in cluster.json may destroy or replace a datacenter")
)

// scene is dev.json: what only `berth dev` knows.
type scene struct {
	Processes   []Process   `json:"processes"`
	Cuts        [][2]string `json:"cuts"` // from, to
	Examples    []string    `json:"examples"`
	LoadSeconds float64     `json:"load_seconds"` // until the demo load stops
}

// console serves the page, and what it needs beyond a node's API. Traffic that it starts ends with ctx.
//
//	GET  /dev.json               the scene
//	POST /dev/fault              an order; answers the scene
//	POST /dev/load               {"on": true}; answers the scene
//	POST /dev/storm              answers once the storm is over
//	     /dev/nodes/NAME/v1/...  that node's API, which a page of this origin could not ask directly
//	GET  /examples/NAME/         an example's page, which may use all of these too
func (c *Cluster) console(ctx context.Context) http.Handler {
	mux := http.NewServeMux()
	examples := serveExamples(mux, c.options.Examples)
	traffic := demo.New(c.Manifest)
	c.servers.Go(func() { <-ctx.Done(); traffic.Close() })
	show := func(w http.ResponseWriter, _ *http.Request) {
		reply(w, scene{c.Manifest().Processes, c.network.cuts(), examples, traffic.LoadLeft().Seconds()}, nil)
	}

	mux.Handle("/", console.Handler())
	mux.HandleFunc("GET /dev.json", show)
	mux.HandleFunc("POST /dev/fault", func(w http.ResponseWriter, r *http.Request) {
		if err := c.obeyConsole(w, r); err != nil {
			reply(w, nil, err)
			return
		}
		show(w, r)
	})
	mux.HandleFunc("POST /dev/load", func(w http.ResponseWriter, r *http.Request) {
		var want struct{ On bool }
		if err := decode(w, r, &want); err != nil {
			reply(w, nil, err)
			return
		}
		traffic.SetLoad(want.On)
		show(w, r)
	})
	mux.HandleFunc("POST /dev/storm", func(w http.ResponseWriter, r *http.Request) {
		outcome, err := traffic.Storm(r.Context())
		reply(w, outcome, err)
	})
	mux.HandleFunc("/dev/nodes/{name}/v1/", func(w http.ResponseWriter, r *http.Request) {
		if m, err := c.member(r.PathValue("name")); err == nil && m.Role == provision.RoleNode {
			http.StripPrefix("/dev/nodes/"+m.Name, relay(m.Process, c.token)).ServeHTTP(w, r)
		} else {
			http.NotFound(w, r)
		}
	})
	return mux
}

func serveExamples(mux *http.ServeMux, pages map[string]fs.FS) (names []string) {
	for name, files := range pages {
		mux.Handle("GET /examples/"+name+"/", http.StripPrefix("/examples/"+name, http.FileServerFS(files)))
	}
	return slices.Sorted(maps.Keys(pages))
}

func (c *Cluster) obeyConsole(w http.ResponseWriter, r *http.Request) error {
	var o order
	if err := decode(w, r, &o); err != nil {
		return err
	}
	switch {
	case slices.Contains(adminVerbs, o.Do):
		if subtle.ConstantTimeCompare([]byte(r.Header.Get("Authorization")), []byte("Bearer "+c.token)) != 1 {
			return errNotAdmin
		}
	case !slices.Contains(consoleVerbs, o.Do):
		return fmt.Errorf("the console cannot %q: use `berth fault`", o.Do)
	}
	if err := c.obey(r.Context(), o); err != nil {
		return err
	}
	return c.publish()
}

// relay passes requests to a node as this program's own: localOnly has already judged their origin.
// It lends the admin's token only for the status. The rest of the console is as open as "default" is, until somebody signs in.
func relay(node Process, token string) http.Handler {
	target, err := url.Parse(node.URL)
	if err != nil {
		panic(err) // the layout made it
	}
	return &httputil.ReverseProxy{
		Transport: &http.Transport{IdleConnTimeout: time.Minute},
		Rewrite: func(r *httputil.ProxyRequest) {
			r.SetURL(target)
			r.Out.Header.Del("Origin")
			if r.Out.URL.EscapedPath() == httpapi.StatusPath {
				r.Out.Header.Set("Authorization", "Bearer "+token)
			}
		},
		ErrorHandler: func(w http.ResponseWriter, _ *http.Request, _ error) {
			http.Error(w, node.Name+" does not answer", http.StatusBadGateway)
		},
	}
}

func decode(w http.ResponseWriter, r *http.Request, v any) error {
	return json.NewDecoder(http.MaxBytesReader(w, r.Body, 1<<16)).Decode(v)
}

// reply answers with v, or else with a 400 and the reason as text.
func reply(w http.ResponseWriter, v any, err error) {
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(v) // a failed write means that the caller has gone
}
