package auth

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"berth.dev/berth/internal/cluster"
	"berth.dev/berth/internal/net/limit"
	"berth.dev/berth/internal/tenant/namespace"
	"berth.dev/berth/internal/wire"
)

const (
	// MaxToken bounds a token's length.
	MaxToken = 4 << 10
	// cached is how many tokens a node remembers having checked, at about 400 bytes each.
	cached = 1 << 16
	// skew is how far ahead the clock of a token's maker may be. A token's end gets no such grace.
	skew = time.Minute
)

// A Gate checks tokens for one node. It is safe for concurrent use.
type Gate struct {
	// Leaderless, if set before the first request, may give a refusal that says why the node cannot become current soon.
	Leaderless func() *wire.Error

	cfg        cluster.Auth
	namespaces *namespace.Set
	parser     *jwt.Parser
	anonymous  *Pass
	trust      atomic.Pointer[trust]

	unauthenticated, forbidden atomic.Uint64
	overRate                   atomic.Uint64
	meters                     sync.Map // namespace → *meter

	mu      sync.Mutex
	watches map[*Watch]struct{}
}

// trust is one version of the file of keys, and the tokens that have been checked by it.
type trust struct {
	keys  []Key
	byID  map[string]Key
	cache [cached]atomic.Pointer[Pass] // each has one place, by its digest
}

// NewGate reads the keys of the cluster with an ID. Call Run next.
func NewGate(id string, cfg cluster.Auth, namespaces *namespace.Set) (*Gate, error) {
	g := &Gate{cfg: cfg, namespaces: namespaces, anonymous: &Pass{open: cfg.Open}, watches: map[*Watch]struct{}{}}
	g.parser = jwt.NewParser(jwt.WithValidMethods([]string{jwt.SigningMethodEdDSA.Alg()}), jwt.WithAudience(id),
		jwt.WithExpirationRequired(), jwt.WithLeeway(skew), jwt.WithStrictDecoding())
	if len(cfg.Open) > 0 {
		g.anonymous.rights = overActors | Run | Scrape
	}
	if err := CheckOrigins(cfg.Origins); err != nil {
		return nil, err
	}
	g.trust.Store(new(trust))
	_, err := g.reload()
	return g, err
}

// reload reports whether the keys have changed.
func (g *Gate) reload() (bool, error) {
	if g.cfg.Keys == "" {
		return false, nil
	}
	file, err := ReadKeys(g.cfg.Keys)
	if err != nil || slices.Equal(file.Keys, g.trust.Load().keys) {
		return false, err
	}
	next := &trust{keys: file.Keys, byID: map[string]Key{}}
	for _, key := range file.Keys {
		next.byID[key.ID] = key
	}
	g.trust.Store(next)
	return true, nil
}

// Guarded returns an error unless everyone needs a token, and somebody can have one.
func (g *Gate) Guarded() error {
	switch {
	case len(g.cfg.Open) > 0:
		return fmt.Errorf("auth.open lets anyone into %q", g.cfg.Open[0])
	case len(g.trust.Load().keys) == 0:
		return errors.New("auth.keys names no key to check tokens by")
	}
	return nil
}

// Check returns the Pass for a token, or for none if it is empty.
func (g *Gate) Check(token string) (*Pass, *wire.Error) {
	return g.CheckPaying(token, func() bool { return true })
}

// CheckPaying is Check, but calls pay before it checks a signature, which only a token that is not in the cache needs.
// If pay returns false, the token is refused as overloaded.
func (g *Gate) CheckPaying(token string, pay func() bool) (*Pass, *wire.Error) {
	switch {
	case token == "":
		return g.anonymous, nil
	case len(token) > MaxToken:
		return nil, g.count(unauthenticated("is longer than %d bytes", MaxToken))
	}
	var room [1 << 10]byte // for most tokens, and on the stack
	digest, t := sha256.Sum256(append(room[:0], token...)), g.trust.Load()
	slot := &t.cache[binary.LittleEndian.Uint32(digest[:])%cached]
	p := slot.Load()
	if p == nil || p.digest != digest {
		if !pay() {
			return nil, wire.Errorf(wire.CodeOverloaded, "the node has too many new tokens to check")
		}
		var err *wire.Error
		if p, err = g.verify(t, token); err != nil {
			return nil, g.count(err)
		}
		p.digest = digest
		slot.Store(p)
	}
	if !time.Now().Before(p.expires) {
		return nil, g.count(expired())
	}
	return p, nil
}

func (g *Gate) verify(t *trust, token string) (*Pass, *wire.Error) {
	var (
		c      claims
		signer Key
	)
	_, err := g.parser.ParseWithClaims(token, &c, func(parsed *jwt.Token) (_ any, err error) {
		id, _ := parsed.Header["kid"].(string)
		if signer = t.byID[id]; signer.ID == "" {
			return nil, errUnknownKey
		}
		return signer.public(), nil
	})
	if err != nil {
		return nil, explain(err)
	}
	scope := &c.Berth
	rights, err := scope.rights()
	switch {
	case err != nil:
		return nil, unauthenticated("has a bad claim \"berth\": %v", err)
	case signer.Namespace != Everywhere && signer.Namespace != scope.Namespace:
		return nil, unauthenticated("is signed by a key that may sign only for %s", signer.Namespace)
	case scope.needsSubject() && c.Subject == "":
		return nil, unauthenticated("is narrowed, and so needs a sub")
	case len(c.Subject) > wire.MaxSubject:
		return nil, unauthenticated("has a sub that is longer than %d bytes", wire.MaxSubject)
	}
	chargedTo := limit.Subject{Name: c.Subject, Narrowed: scope.Actor != ""}
	return &Pass{signer: signer, expires: c.ExpiresAt.Time, chargedTo: chargedTo, bounds: bounds{
		rights: rights, role: scope.Role, subject: c.Subject, noCreate: scope.NoCreate,
		namespace: scope.Namespace, actor: scope.Actor, prefix: cmp.Or(scope.Key, scope.Prefix), exact: scope.Key != "",
	}}, nil
}

var errUnknownKey = errors.New("unknown key")

// explain uses none of the library's words, which may quote what was sent.
func explain(err error) *wire.Error {
	switch {
	case errors.Is(err, errUnknownKey):
		return unauthenticated("names in its kid no key that this node trusts")
	case errors.Is(err, errAmbiguous):
		return unauthenticated("has a claim, or a field of \"berth\", that is repeated or not in lower case")
	case errors.Is(err, jwt.ErrTokenSignatureInvalid), errors.Is(err, jwt.ErrTokenUnverifiable):
		return unauthenticated("is not signed with EdDSA by the key that it names")
	case errors.Is(err, jwt.ErrTokenExpired):
		return expired()
	case errors.Is(err, jwt.ErrTokenNotValidYet):
		return unauthenticated("is not valid yet")
	case errors.Is(err, jwt.ErrTokenInvalidAudience):
		return unauthenticated("is for another cluster")
	case errors.Is(err, jwt.ErrTokenRequiredClaimMissing):
		return unauthenticated("lacks the claim exp or aud")
	}
	return unauthenticated("is not a JWT, or its claim \"berth\" has a field that is unknown, empty or of the wrong type")
}

func expired() *wire.Error { return unauthenticated("has expired") }

func unauthenticated(format string, args ...any) *wire.Error {
	return wire.Errorf(wire.CodeUnauthenticated, "the token "+format, args...)
}

// Admit returns an error unless a Pass has a right over an actor's key, in a namespace that exists.
// It also refuses a caller that an operator has stopped, or that is over its subject's rate: see Gate.charge.
// Only those who would be let in learn that a namespace does not exist; and anyone at a node with open namespaces, who has most likely mistyped.
func (g *Gate) Admit(p *Pass, right Right, namespace, name, key string) *wire.Error {
	err := g.count(p.Need(right, namespace, name, key))
	if err == nil && right == Locate { // which a tenant has, and so could keep its namespace's connections with
		return g.RetryableIfStale(g.Blocked(p, p.namespace))
	}
	if right == Public || right&overCluster != 0 {
		return err
	}
	if err != nil && !p.Anonymous() {
		g.countRefusalOf(p, p.namespace)
		return err
	}
	if err != nil && p.rights == 0 {
		return err
	}
	record := g.namespaces.Get(namespace)
	if record == nil || record.Deleted {
		return cmp.Or(g.RetryableIfStale(g.namespaces.Need(namespace)), err, g.needCurrent(p, right))
	}
	if err != nil {
		return err
	}
	return g.charge(p, right, record)
}

// AdmitKey is Admit for a joined key.
func (g *Gate) AdmitKey(p *Pass, right Right, joined string) *wire.Error {
	namespace, name, key := wire.SplitKey(joined)
	return g.Admit(p, right, namespace, name, key)
}

// AdmitListing is Admit for the joined keys that start with a prefix.
func (g *Gate) AdmitListing(p *Pass, prefix string) *wire.Error {
	namespace, name, key := wire.SplitKey(prefix)
	if strings.Count(prefix, "/") < 2 {
		name = "" // it is only the start of a name, and so of others too
	}
	return g.Admit(p, List, namespace, name, key)
}

// Denials counts those who have been turned away, by the two codes for that.
func (g *Gate) Denials() (unauthenticated, forbidden uint64) {
	return g.unauthenticated.Load(), g.forbidden.Load()
}

func (g *Gate) count(denial *wire.Error) *wire.Error {
	switch denial.GetCode() {
	case wire.CodeUnauthenticated:
		g.unauthenticated.Add(1)
	case wire.CodeForbidden:
		g.forbidden.Add(1)
	}
	return denial
}
