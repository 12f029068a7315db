package directory

import (
	"cmp"
	"slices"

	"berth.dev/berth/internal/cluster/quorum"
	"berth.dev/berth/internal/wire"
)

// maxNamedApart bounds the namespaces that have names of their own, since every Renew and Grant carries those.
const maxNamedApart = 16

// names is the holders that a home has named. It is replaced, and never changed.
type names struct {
	common quorum.Set               // for every namespace
	apart  []*wire.NamespaceHolders // sorted, and with none of those
}

// parseNames takes the fields of a message: the holders of all namespaces together, and those that count for only some.
func parseNames(all uint32, apart []*wire.NamespaceHolders) names {
	for _, own := range apart {
		all &^= own.Holders
	}
	return names{quorum.Set(all), apart}
}

func (n names) all() quorum.Set {
	all := n.common
	for _, own := range n.apart {
		all |= quorum.Set(own.Holders)
	}
	return all
}

func (n names) find(namespace string) (int, bool) {
	return slices.BinarySearchFunc(n.apart, namespace, func(own *wire.NamespaceHolders, name string) int { return cmp.Compare(own.Namespace, name) })
}

func (n names) of(namespace string) quorum.Set {
	if i, found := n.find(namespace); found {
		return n.common | quorum.Set(n.apart[i].Holders)
	}
	return n.common
}

// with adds holders for a namespace, or for all if that is empty or there is no room.
func (n names) with(namespace string, holders quorum.Set) names {
	if holders&^n.of(namespace) == 0 {
		return n
	}
	own := &wire.NamespaceHolders{Namespace: namespace, Holders: uint32((n.of(namespace) | holders) &^ n.common)}
	switch i, found := n.find(namespace); {
	case found:
		return names{n.common, slices.Replace(slices.Clone(n.apart), i, i+1, own)}
	case namespace != "" && len(n.apart) < maxNamedApart:
		return names{n.common, slices.Insert(slices.Clone(n.apart), i, own)}
	}
	return names{common: n.common | holders}.union(names{apart: n.apart})
}

func (n names) union(other names) names {
	n = n.with("", other.common)
	for _, own := range other.apart {
		n = n.with(own.Namespace, quorum.Set(own.Holders))
	}
	return n
}

// within returns some or all of the names that are also among others.
func (n names) within(other names) names {
	both := names{common: n.common & other.common}
	for _, own := range other.apart {
		both = both.with(own.Namespace, n.of(own.Namespace)&other.of(own.Namespace))
	}
	return both
}

func (n names) covers(other names) bool {
	return other.common&^n.common == 0 &&
		!slices.ContainsFunc(other.apart, func(own *wire.NamespaceHolders) bool { return quorum.Set(own.Holders)&^n.of(own.Namespace) != 0 })
}
