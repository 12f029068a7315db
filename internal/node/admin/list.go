package admin

import (
	"bytes"
	"context"
	"slices"
	"strings"
	"sync"

	"berth.dev/berth/internal/wire"
)

const (
	// maxListing is how many listings a node has the leaders work on at once.
	maxListing = 2
	// maxRounds bounds the work of one page, which among tombstones may find nothing.
	maxRounds = 8
)

// List returns a page of the actors that this datacenter knows of, in the order of their keys.
// Only a page with no Next is the last.
func (a *Admin) List(ctx context.Context, m *wire.List) *wire.Listed {
	if err := a.validateList(m); err != nil {
		return &wire.Listed{Error: err}
	}
	leave, err := a.admit(m.Prefix)
	if err != nil {
		return &wire.Listed{Error: err}
	}
	defer leave()
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if a.listing.Acquire(ctx, 1) != nil {
		return &wire.Listed{Error: wire.Errorf(wire.CodeTimeout, "the listings before this one have yet to end")}
	}
	defer a.listing.Release(1)

	page := &wire.Listed{Next: m.From}
	for range maxRounds {
		wanted := int(m.Limit) - len(page.Actors)
		parts, err := a.listShards(ctx, m.Prefix, page.Next, share(wanted, a.cfg.Cluster.Shards))
		if err != nil {
			return &wire.Listed{Error: err}
		}
		actors, next := merge(m.Prefix, parts, wanted)
		page.Actors, page.Next = append(page.Actors, actors...), next
		if len(actors) == wanted || len(next) == 0 {
			break
		}
	}
	return page
}

func (a *Admin) validateList(m *wire.List) *wire.Error {
	namespace, _, ok := strings.Cut(m.Prefix, "/")
	switch {
	case !ok || !wire.ValidName(namespace): // the node has checked that it exists
		return wire.Errorf(wire.CodeUnknownNamespace, "there is no namespace named %.64q", namespace)
	case len(m.Prefix)+len(m.From) > 2*(wire.MaxName+1)+wire.MaxKey:
		return wire.Errorf(wire.CodeBadRequest, "the prefix and cursor are longer than any key")
	}
	return validateLimit(m.Limit)
}

func validateLimit(limit uint32) *wire.Error {
	if limit < 1 || limit > wire.MaxPage {
		return wire.Errorf(wire.CodeBadRequest, "the limit must be from 1 to %d", wire.MaxPage)
	}
	return nil
}

// share is how many actors to ask of each shard. Keys hash evenly, so a little over an even share nearly always fills the page.
func share(wanted, shards int) uint32 { return uint32(min(wanted, wanted/shards*3/2+8)) }

func (a *Admin) listShards(ctx context.Context, prefix string, from []byte, limit uint32) ([]*wire.Listed, *wire.Error) {
	here := a.cfg.Self.DC()
	parts := make([]*wire.Listed, a.cfg.Cluster.Shards)
	var asking sync.WaitGroup
	for shard := range parts {
		asking.Go(func() {
			parts[shard] = ask[*wire.Listed](ctx, a, wire.LeaderAddr(here), wire.Shard(shard), func(seq uint64) wire.Message {
				return &wire.List{Seq: seq, Prefix: prefix, From: from, Limit: limit}
			})
		})
	}
	asking.Wait()
	for shard, part := range parts {
		if part == nil {
			return nil, wire.Errorf(wire.CodeUnavailable, "shard %d in %s cannot be reached", shard, a.name(here))
		} else if part.Error != nil {
			return nil, part.Error
		}
	}
	return parts, nil
}

// merge goes only as far as every shard has looked, or it would skip what one of them has yet to tell of.
func merge(prefix string, parts []*wire.Listed, limit int) (actors []*wire.Listing, next []byte) {
	for _, part := range parts {
		actors = append(actors, part.Actors...)
		if len(part.Next) > 0 && (next == nil || bytes.Compare(part.Next, next) < 0) {
			next = part.Next
		}
	}
	if next != nil {
		unseen := prefix + string(next)
		actors = slices.DeleteFunc(actors, func(actor *wire.Listing) bool { return actor.Key >= unseen })
	}
	slices.SortFunc(actors, func(a, b *wire.Listing) int { return strings.Compare(a.Key, b.Key) })
	if len(actors) > limit {
		return actors[:limit], []byte(actors[limit].Key[len(prefix):])
	}
	return actors, next
}
