package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"berth.dev/berth/internal/node/httpapi"
)

// namespace is httpapi.Namespace with its limits by name, so that only the node need know which there are.
type namespace struct {
	httpapi.Namespace
	Limits map[string]uint64 `json:"limits,omitempty"`
}

// NamespaceChange is what to set. Whatever it leaves out stays as it is.
type NamespaceChange struct {
	Name   string
	Limit  map[string]uint64
	Origin []string
	// Standby is "on" or "off".
	Standby *string
	// Datacenters names those that may hold its state, with commas between them, or is "any".
	Datacenters *string
}

func namespacePath(name string) string { return httpapi.NamespacesPath + "/" + url.PathEscape(name) }

// CreateNamespace succeeds too if the same has just been created.
func (s *Session) CreateNamespace(ctx context.Context, c NamespaceChange) error {
	return s.putNamespace(ctx, namespace{}, c)
}

// SetNamespace fails if somebody else changes the namespace meanwhile.
func (s *Session) SetNamespace(ctx context.Context, c NamespaceChange) error {
	var old namespace
	if err := s.get(ctx, namespacePath(c.Name), &old); err != nil {
		return err
	}
	return s.putNamespace(ctx, old, c)
}

func (s *Session) putNamespace(ctx context.Context, n namespace, c NamespaceChange) error {
	if n.Limits == nil {
		n.Limits = map[string]uint64{}
	}
	if maps.Copy(n.Limits, c.Limit); len(c.Origin) > 0 {
		n.Origins = slices.DeleteFunc(c.Origin, func(origin string) bool { return origin == "none" })
	}
	if c.Standby != nil {
		n.Standby = *c.Standby
	}
	if n.Datacenters = nil; c.Datacenters != nil {
		names, err := datacenterList(*c.Datacenters)
		if err != nil {
			return err
		}
		n.Datacenters = names
	}
	body, err := json.Marshal(n)
	if err != nil {
		return err
	}
	var made namespace
	if _, err := s.decode(ctx, request{method: http.MethodPut, path: namespacePath(c.Name), body: body}, &made); err != nil {
		return err
	}
	if len(made.Unconfirmed) > 0 {
		fmt.Fprintf(s.Notes, "It is agreed. Not reached yet, and to be told when they are: %s.\n", strings.Join(made.Unconfirmed, ", "))
	}
	if len(n.Datacenters) > 0 {
		if len(made.Datacenters) == 0 {
			return errors.New("the node has ignored the list of datacenters, since its release is too old")
		}
		if err := s.awaitResidency(ctx, made); err != nil {
			return err
		}
	}
	return s.printNamespaces(made, made)
}

// GetNamespace shows one.
func (s *Session) GetNamespace(ctx context.Context, name string) error {
	var n namespace
	if err := s.get(ctx, namespacePath(name), &n); err != nil {
		return err
	}
	return s.printNamespaces(n, n)
}

// ListNamespaces shows those that the node's datacenter knows.
func (s *Session) ListNamespaces(ctx context.Context) error {
	var all struct {
		Namespaces []namespace `json:"namespaces"`
	}
	if err := s.get(ctx, httpapi.NamespacesPath, &all); err != nil {
		return err
	}
	return s.printNamespaces(all, all.Namespaces...)
}

func (s *Session) printNamespaces(answer any, all ...namespace) error {
	if s.JSON {
		return s.printJSON(answer)
	}
	t := table{{"NAMESPACE", "VERSION", "LIMITS", "ORIGINS", "ACTORS", "KEYS", "STATE BYTES", "STANDBY", "DATACENTERS"}}
	for _, n := range all {
		var limits []string
		for _, name := range slices.Sorted(maps.Keys(n.Limits)) {
			limits = append(limits, fmt.Sprintf("%s=%d", name, n.Limits[name]))
		}
		t.add(n.Name, n.Version, cmp.Or(strings.Join(limits, ","), "-"), cmp.Or(strings.Join(n.Origins, ","), "-"),
			n.used("actors", n.Usage.Actors), n.used("keys", n.Usage.Keys), n.used("state_bytes", n.Usage.StateBytes),
			cmp.Or(n.Standby, "not chosen"), cmp.Or(strings.Join(n.Datacenters, ","), anyDatacenter))
	}
	err := t.print(s.Out)
	s.printBlocks(all)
	return err
}

// used shows a count beside its quota, if it has one.
func (n *namespace) used(quota string, count int64) string {
	if limit, ok := n.Quotas[quota]; ok {
		return fmt.Sprintf("%d/%d", count, limit)
	}
	return fmt.Sprint(count)
}
