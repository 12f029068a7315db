package home

import "slices"

// kindIndex finds the hosts of a kind. Kinds that the same programs run share one list, so a host that comes or goes
// changes a few lists, however many kinds it has.
type kindIndex map[string]*pool

// pool is the hosts of some kinds.
type pool struct {
	hosts   hosts
	kinds   int
	members []*membership
}

// membership is one program's part in a kindIndex.
type membership struct {
	kinds []string // each once
	pools []*pool
}

func (x kindIndex) of(kind string) hosts {
	if p := x[kind]; p != nil {
		return p.hosts
	}
	return nil
}

// enter adds a program that has no hosts in the index yet.
func (x kindIndex) enter(m *membership, kinds []string) {
	var met []*pool // with nil for the kinds that are new
	kindsOf := map[*pool][]string{}
	for _, kind := range kinds {
		p := x[kind]
		if kindsOf[p] == nil {
			met = append(met, p)
		}
		kindsOf[p] = append(kindsOf[p], kind)
	}
	*m = membership{kinds: kinds}
	for _, old := range met {
		p := old.split(len(kindsOf[old]))
		for _, kind := range kindsOf[old] {
			x[kind] = p
		}
		p.members, m.pools = append(p.members, m), append(m.pools, p)
	}
}

// split returns a pool with the same hosts, for so many of this one's kinds and no others.
func (p *pool) split(kinds int) *pool {
	if p == nil {
		return &pool{kinds: kinds}
	}
	if kinds == p.kinds {
		return p
	}
	p.kinds -= kinds
	part := &pool{hosts: slices.Clone(p.hosts), kinds: kinds, members: slices.Clone(p.members)}
	for _, m := range part.members {
		m.pools = append(m.pools, part)
	}
	return part
}

// leave takes out a program whose hosts have all been removed.
func (x kindIndex) leave(m *membership) {
	for _, p := range m.pools {
		p.members = slices.DeleteFunc(p.members, func(other *membership) bool { return other == m })
	}
	for _, kind := range m.kinds {
		if len(x[kind].members) == 0 {
			delete(x, kind)
		}
	}
	*m = membership{}
}

func (m *membership) add(s *session) {
	for _, p := range m.pools {
		p.hosts = p.hosts.with(s)
	}
}

func (m *membership) remove(s *session) {
	for _, p := range m.pools {
		p.hosts = p.hosts.without(s)
	}
}
