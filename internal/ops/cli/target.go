package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"berth.dev/berth/internal/net/bearer"
	"berth.dev/berth/internal/ops/dev"
	"berth.dev/berth/internal/ops/provision"
	"berth.dev/berth/internal/wire"
)

// Target says which node to ask: one at URL, or else one of DC in the cluster in Dir.
// With none of the three, it is one at BERTH_URL, or else any of the `berth dev` that runs in this folder.
// Several URLs are separated by commas.
type Target struct {
	URL, Dir, DC string

	except string // a datacenter of the folder's that is not to be asked
}

func (t Target) url() string {
	if t.URL+t.Dir+t.DC == "" {
		return os.Getenv("BERTH_URL")
	}
	return t.URL
}

func (t Target) dir() string { return cmp.Or(t.Dir, dev.DefaultDir) }

func (t Target) manifest() (provision.Manifest, error) {
	return provision.ReadManifest(filepath.Join(t.dir(), provision.ManifestFile))
}

// nodes lists the URLs to try.
func (t Target) nodes() (urls []string, _ error) {
	if t.url() != "" {
		for url := range strings.SplitSeq(t.url(), ",") {
			url = strings.TrimSuffix(strings.TrimSpace(url), "/")
			if !strings.HasPrefix(url, "https://") && !strings.HasPrefix(url, "http://") { // a guess could send the token in the clear
				return nil, fmt.Errorf("a node's URL starts with https:// or http://, and %q does not", url)
			}
			urls = append(urls, url)
		}
		return urls, nil
	}
	manifest, err := t.manifest()
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	if all := manifest.Datacenters(); t.DC != "" && !slices.Contains(all, t.DC) {
		return nil, fmt.Errorf("there is no datacenter named %q: the cluster has %s", t.DC, strings.Join(all, ", "))
	}
	for _, p := range manifest.Processes {
		// A paused node would take the connection, and never answer.
		if p.URL != "" && p.State != provision.StatePaused && (t.DC == "" || t.DC == p.DC) && (t.except == "" || t.except != p.DC) {
			urls = append(urls, p.URL)
		}
	}
	return urls, nil
}

// tokens are the environment's, or else the folder's. Those are not sent to a URL that is none of its cluster's.
func (t Target) tokens(node string) *bearer.Keeper {
	manifest, _ := t.manifest() // there need be none
	if !slices.ContainsFunc(manifest.Processes, func(p provision.Process) bool { return p.URL == node }) {
		return bearer.Keep(nil)
	}
	return bearer.Keep(manifest.Tokens())
}

// nobodyListens is given the failure at one node, if any was tried.
func (t Target) nobodyListens(why error) error {
	p := &Problem{Code: wire.CodeUnavailable, Retryable: true, Executed: "no"}
	manifest, _ := t.manifest() // there need be none
	switch {
	case t.url() != "":
		p.Detail = fmt.Sprintf("no node can be reached at %s: %v", t.url(), why)
	case why != nil && manifest.Control == "": // it is not one of `berth dev`, whose nodes are all here
		p.Detail = fmt.Sprintf("no node of %s can be reached: %v", cmp.Or(t.DC, "the cluster in "+t.dir()), why)
	case t.DC != "":
		p.Detail = fmt.Sprintf("no node of %s is running in %s", t.DC, t.dir())
	default:
		p.Detail = fmt.Sprintf("no cluster is running in %s: start one with `berth dev`, or name one with --dir or --url", t.dir())
	}
	return p
}
