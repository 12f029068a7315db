package directory

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"slices"
	"strings"

	"berth.dev/berth/internal/base/kv"
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

// The catalog lists what each datacenter's hosts have ever run, so that a mistyped name or method creates nothing.
// A method leaves it only when no host has that method, and another of its namespace needs the room. But see Forget.

// The whole catalog goes in one Renew (lists.go). It is bounded, or one namespace's hosts could make that too large
// to send, and so end everybody's leases.
const (
	maxCatalogBytes = wire.MaxFrame / 2
	methodOverhead  = 3 // in a Renew
	// A namespace's part is bounded too, and to a fraction of what is still free, so that a latecomer finds room.
	maxPartBytes, partOfFree = 256 << 10, 16
)

// overflowMark is the entry that says that the catalog has had no room for some method of a namespace. It is stored and sent
// as a method is, and never leaves. What is missing there may exist, so it is not refused with a final error.
func overflowMark(namespace string) string { return namespace + "//" }

func (d *Directory) loadCatalog() {
	d.catalogSize = catalogSize{byNamespace: map[string]int{}, users: map[string]int{}, inUse: map[string]int{}}
	d.t.Scan(lead.Catalog, "", nil, func(method, _ []byte) bool {
		d.methods = append(d.methods, string(method))
		d.catalogSize.add(string(method))
		return true
	})
	d.methodsSum = checksum(d.methods)
}

// checksum is cryptographic, so that no tenant can add methods that leave it unchanged, and keep the catalog from spreading.
func checksum(methods []string) uint64 {
	if len(methods) == 0 {
		return 0
	}
	sum := sha256.Sum256([]byte(strings.Join(methods, "\x00")))
	return binary.BigEndian.Uint64(sum[:])
}

func has(sorted []string, method string) bool {
	_, found := slices.BinarySearch(sorted, method)
	return found
}

func anyWithPrefix(sorted []string, prefix string) bool {
	i, _ := slices.BinarySearch(sorted, prefix)
	return i < len(sorted) && strings.HasPrefix(sorted[i], prefix)
}

// Announce adds a host's methods, each a "namespace/name/method", to this datacenter's catalog.
// It returns the size of the catalog if it had to rebuild that, and otherwise 0.
func (d *Directory) Announce(methods []string) (rebuiltBytes int) {
	var unknown, added, marks []string
	for _, method := range methods {
		if _, known := slices.BinarySearch(d.methods, method); !known {
			unknown = append(unknown, method)
		}
	}
	slices.Sort(unknown)
	unknown = slices.Compact(unknown)
	add := func(method string) {
		d.catalogSize.add(method)
		added = append(added, method)
		d.t.Write(kv.Put, lead.Catalog, method, nil, nil)
	}
	for _, method := range unknown {
		if d.catalogSize.fits(method) {
			add(method)
		} else {
			marks = append(marks, overflowMark(wire.NamespaceOf(method)))
		}
	}
	if len(marks) > 0 {
		d.t.Note("left a method out of a full catalog")
	}
	fitted := added // sorted
	for _, mark := range slices.Compact(marks) {
		if !has(d.methods, mark) && !has(fitted, mark) && d.catalogSize.total < maxCatalogBytes {
			add(mark)
		}
	}
	if len(added) == 0 {
		return 0
	}
	d.methods = slices.Concat(d.methods, added) // the old list may be in a Renew
	slices.Sort(d.methods)
	d.methodsSum = checksum(d.methods)
	return d.catalogSize.total
}

// Use keeps those of a host's methods that the catalog has from leaving it, until they are given to Release.
func (d *Directory) Use(methods []string) (listed []string) {
	for _, method := range methods {
		if i, known := slices.BinarySearch(d.methods, method); known {
			listed = append(listed, d.methods[i]) // the host's own copy need not stay in memory
			d.catalogSize.use(d.methods[i], 1)
		}
	}
	return listed
}

// Release undoes a Use.
func (d *Directory) Release(listed []string) {
	for _, method := range listed {
		d.catalogSize.use(method, -1)
	}
}

// MakeRoom takes methods that are not in use out of the catalog, longest first, as far as a host's new ones need their room.
// Otherwise one bad host would keep its namespace from ever adding a method. It returns what Announce does.
func (d *Directory) MakeRoom(methods []string) (rebuiltBytes int) {
	defer d.Release(d.Use(methods))
	wanted := map[string]int{}
	for _, method := range slices.Compact(slices.Sorted(slices.Values(methods))) {
		if _, known := slices.BinarySearch(d.methods, method); !known {
			wanted[wire.NamespaceOf(method)] += len(method)
		}
	}
	c, removed := &d.catalogSize, map[string]bool{}
	var marks []string
	for _, namespace := range slices.Sorted(maps.Keys(wanted)) {
		// Each new method takes up to four times its length from what is free, and so a little from every namespace's part.
		fits := func() bool { return c.hasRoom(namespace, wanted[namespace], 4*wanted[namespace]) }
		if fits() || c.inUse[namespace] == c.byNamespace[namespace] {
			continue
		}
		if mark := overflowMark(namespace); !has(d.methods, mark) { // it is shorter than any method that leaves
			c.add(mark)
			marks = append(marks, mark)
			d.t.Write(kv.Put, lead.Catalog, mark, nil, nil)
		}
		for _, method := range d.unused(namespace) {
			if fits() {
				break
			}
			c.remove(method)
			removed[method] = true
			d.t.Write(kv.Delete, lead.Catalog, method, nil, nil)
		}
	}
	if len(removed)+len(marks) == 0 {
		return 0
	}
	d.methods = slices.DeleteFunc(slices.Concat(d.methods, marks), func(method string) bool { return removed[method] }) // the old list may be in a Renew
	slices.Sort(d.methods)
	d.methodsSum = checksum(d.methods)
	return c.total
}

// Forget takes an option that no host has out of the catalog.
func (d *Directory) Forget(method string) {
	i, known := slices.BinarySearch(d.methods, method)
	if !known || d.catalogSize.users[method] > 0 {
		return
	}
	d.catalogSize.remove(method)
	d.t.Write(kv.Delete, lead.Catalog, method, nil, nil)
	d.methods = slices.Concat(d.methods[:i], d.methods[i+1:]) // the old list may be in a Renew
	d.methodsSum = checksum(d.methods)
}

// unused returns a namespace's methods that are not in use, longest first.
func (d *Directory) unused(namespace string) (methods []string) {
	first, _ := slices.BinarySearch(d.methods, namespace+"/")
	for _, method := range d.methods[first:] {
		if wire.NamespaceOf(method) != namespace {
			break
		}
		if d.catalogSize.users[method] == 0 {
			methods = append(methods, method)
		}
	}
	slices.SortStableFunc(methods, func(a, b string) int { return cmp.Compare(len(b), len(a)) })
	return methods
}

// Kinds yields each "namespace/name" in this datacenter's catalog.
func (d *Directory) Kinds(yield func(string) bool) {
	last := ""
	for _, method := range d.methods {
		if kind := wire.KindOf(method); kind != last {
			if last = kind; !yield(kind) {
				return
			}
		}
	}
}

// InAnyCatalog reports whether some datacenter is known to have run a "namespace/name/method".
func (d *Directory) InAnyCatalog(method string) bool {
	return has(d.methods, method) || slices.ContainsFunc(d.peers, func(p *peer) bool { return has(p.methods.get(), method) })
}

// CatalogsSum returns a number that changes with any datacenter's catalog.
func (d *Directory) CatalogsSum() uint64 {
	sum := d.methodsSum
	for _, p := range d.peers {
		sum += p.methods.sum
	}
	return sum
}

// catalogSize counts the catalog's bytes as it grows, so that a method which does not fit costs no pass over it.
type catalogSize struct {
	byNamespace map[string]int
	total       int
	users       map[string]int // by method
	inUse       map[string]int // the bytes of the methods that have users, by namespace
}

func (c *catalogSize) fits(method string) bool {
	return c.hasRoom(wire.NamespaceOf(method), len(method), 0)
}

// hasRoom reports whether a namespace could add so many bytes, if so many fewer were free.
func (c *catalogSize) hasRoom(namespace string, bytes, less int) bool {
	free := maxCatalogBytes - c.total - less
	return c.byNamespace[namespace]+bytes <= min(maxPartBytes, free/partOfFree)
}

func (c *catalogSize) use(method string, users int) {
	if c.users[method] == 0 {
		c.inUse[wire.NamespaceOf(method)] += len(method)
	}
	if c.users[method] += users; c.users[method] == 0 {
		c.inUse[wire.NamespaceOf(method)] -= len(method)
		delete(c.users, method)
	}
}

func (c *catalogSize) remove(method string) {
	c.byNamespace[wire.NamespaceOf(method)] -= len(method)
	c.total -= len(method) + methodOverhead
}

func (c *catalogSize) add(method string) {
	namespace, _, _ := wire.SplitKey(method)
	c.byNamespace[namespace] += len(method)
	c.total += len(method) + methodOverhead
	if method == overflowMark(namespace) {
		c.use(method, 1)
	}
}

// NeedMethod returns an error unless a datacenter runs the key's actor name, and the method if one is given.
func (d *Directory) NeedMethod(dc wire.DC, key, method string) *wire.Error {
	methods, behind := d.methods, false
	if p := d.peer(dc); p != nil {
		if d.lost(p) {
			return wire.Errorf(wire.CodeUnknownHome, "%s has been declared lost", d.name(dc))
		}
		behind, methods = p.methods.behind(), p.methods.get()
	}
	if len(methods) == 0 {
		return wire.Errorf(wire.CodeNoHost, "no host is known in %s yet", d.name(dc))
	}
	kind := wire.KindOf(key)
	prefix := key[:len(kind)+1]
	named := anyWithPrefix(methods, prefix)
	switch {
	case named && (method == "" || has(methods, prefix+method)):
		return nil
	case behind:
		return wire.Errorf(wire.CodeNoHost, "no host in %s is known to run %s%s, but a newer list of its methods is on its way", d.name(dc), prefix, method)
	case has(methods, overflowMark(wire.NamespaceOf(key))):
		return wire.Errorf(wire.CodeNoHost, "no host in %s is known to run %s%s, but the namespace's list of methods there has been full", d.name(dc), prefix, method)
	case named:
		return wire.Errorf(wire.CodeUnknownMethod, "%s has no method %q", kind, method)
	}
	return wire.Errorf(wire.CodeUnknownName, "no host in %s has ever run %s", d.name(dc), kind)
}
