package directory

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"strings"

	"berth.dev/berth/internal/kv"
	"berth.dev/berth/internal/lead"
	"berth.dev/berth/internal/wire"
)

// The catalog lists what each datacenter's hosts have ever run, so that a mistyped name or method creates nothing.

// The whole catalog goes with a Renew when it has changed. It is bounded, or one namespace's hosts could make that too large
// to send, and so end everybody's leases.
const (
	maxCatalogBytes = wire.MaxFrame / 2
	methodOverhead  = 3 // in a Renew
	// A namespace's part is bounded too, and to a fraction of what is still free, so that a latecomer finds room.
	maxPartBytes, partOfFree = 256 << 10, 16
)

func (d *Directory) loadCatalog() {
	d.catalogSize = catalogSize{byNamespace: map[string]int{}}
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

// newsFor returns the catalog, unless a peer has said that it has it.
func (d *Directory) newsFor(p *peer) []string {
	if p.hasMethods == d.methodsSum {
		return nil
	}
	return d.methods
}

// Lists reports whether this datacenter's catalog has a "namespace/name".
func (d *Directory) Lists(kind string) bool { return anyWithPrefix(d.methods, kind+"/") }

func anyWithPrefix(sorted []string, prefix string) bool {
	i, _ := slices.BinarySearch(sorted, prefix)
	return i < len(sorted) && strings.HasPrefix(sorted[i], prefix)
}

// Announce adds a host's methods, each a "namespace/name/method", to this datacenter's catalog.
// It returns the size of the catalog if it had to rebuild that, and otherwise 0.
func (d *Directory) Announce(methods []string) (rebuiltBytes int) {
	var unknown, added []string
	for _, method := range methods {
		if _, known := slices.BinarySearch(d.methods, method); !known {
			unknown = append(unknown, method)
		}
	}
	slices.Sort(unknown)
	unknown = slices.Compact(unknown)
	for _, method := range unknown {
		if d.catalogSize.fits(method) {
			d.catalogSize.add(method)
			added = append(added, method)
			d.t.Write(kv.Put, lead.Catalog, method, nil, nil)
		}
	}
	if len(added) < len(unknown) {
		d.t.Note("left a method out of a full catalog")
	}
	if len(added) == 0 {
		return 0
	}
	d.methods = slices.Concat(d.methods, added) // the old list may be in a Renew
	slices.Sort(d.methods)
	d.methodsSum = checksum(d.methods)
	return d.catalogSize.total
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

// catalogSize counts the catalog's bytes as it grows, so that a method which does not fit costs no pass over it.
type catalogSize struct {
	byNamespace map[string]int
	total       int
}

func (c *catalogSize) fits(method string) bool {
	namespace, _, _ := wire.SplitKey(method)
	free := maxCatalogBytes - c.total
	return c.byNamespace[namespace]+len(method) <= min(maxPartBytes, free/partOfFree)
}

func (c *catalogSize) add(method string) {
	namespace, _, _ := wire.SplitKey(method)
	c.byNamespace[namespace] += len(method)
	c.total += len(method) + methodOverhead
}

// NeedMethod returns an error unless a datacenter runs the key's actor name, and the method if one is given.
func (d *Directory) NeedMethod(dc wire.DC, key, method string) *wire.Error {
	methods := d.methods
	if p := d.peer(dc); p != nil {
		if d.lost(p) {
			return wire.Errorf(wire.CodeUnknownHome, "%s has been declared lost", d.name(dc))
		}
		methods = p.methods
	}
	if len(methods) == 0 {
		return wire.Errorf(wire.CodeNoHost, "no host is known in %s yet", d.name(dc))
	}
	kind := wire.KindOf(key)
	prefix := key[:len(kind)+1]
	if !anyWithPrefix(methods, prefix) {
		return wire.Errorf(wire.CodeUnknownName, "no host in %s has ever run %s", d.name(dc), kind)
	}
	if _, known := slices.BinarySearch(methods, prefix+method); !known && method != "" {
		return wire.Errorf(wire.CodeUnknownMethod, "%s has no method %q", kind, method)
	}
	return nil
}

// NeedHostVersion returns an error unless another datacenter has lately had a host for the key of that version or higher.
func (d *Directory) NeedHostVersion(dc wire.DC, key string, version uint64) *wire.Error {
	kind := wire.KindOf(key)
	if version == 0 || slices.ContainsFunc(d.peer(dc).newest, func(n *wire.Newest) bool { return n.Kind == kind && n.HostVersion >= version }) {
		return nil
	}
	d.t.Note("kept an actor from an older datacenter")
	return wire.NoNewerHost(d.name(dc), kind, version)
}
