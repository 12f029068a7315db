package auth

import (
	"bytes"
	"crypto/ed25519"
	"encoding/base64"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"berth.dev/berth/internal/cluster"
	"berth.dev/berth/internal/net/bearer"
	"berth.dev/berth/internal/sdkcore/attempt"
	"berth.dev/berth/internal/tenant/namespace"
	"berth.dev/berth/internal/wire"
)

const clusterID = "ours"

var browser = Scope{Role: RoleClient, Namespace: "acme", Actor: "doc", Prefix: "alice/"}

// office is a Gate that trusts the operator's key for everything, and the customer's for acme.
type office struct {
	testing.TB
	*Gate
	file               string
	keys               Keys
	operator, customer *Signer
}

func newOffice(t testing.TB) *office {
	o := &office{TB: t, file: filepath.Join(t.TempDir(), "keys.json")}
	o.operator, o.customer = o.newSigner(), o.newSigner()
	o.keys.Keys = []Key{o.operator.Key(Everywhere), o.customer.Key("acme")}
	o.must(o.keys.Write(o.file))
	namespaces := namespace.NewSet(nil)
	namespaces.Learn(&wire.Namespace{Name: "acme", Version: 1, Origins: []string{"https://*.acme.example", "http://localhost:*"}})
	var err error
	o.Gate, err = NewGate(clusterID, cluster.Auth{Keys: o.file, Origins: []string{"https://all.example"}}, namespaces)
	o.must(err)
	return o
}

func (o *office) must(err error) {
	if o.Helper(); err != nil {
		o.Fatal(err)
	}
}

func (o *office) newSigner() *Signer {
	s, err := NewSigner(filepath.Join(o.TempDir(), "key.pem"))
	o.must(err)
	return s
}

func (o *office) sign(s *Signer, subject string, scope Scope, life time.Duration) string {
	token, err := s.Sign(clusterID, subject, scope, time.Now().Add(life))
	o.must(err)
	return token
}

func (o *office) pass(token string) *Pass {
	p, err := o.Check(token)
	if o.Helper(); err != nil {
		o.Fatal(err)
	}
	return p
}

// handmade is a token as a customer's own library would make it, with some claims changed, or removed by a nil.
func (o *office) handmade(method jwt.SigningMethod, key any, changes jwt.MapClaims) string {
	c := jwt.MapClaims{"sub": "alice", "aud": clusterID, "exp": time.Now().Add(time.Hour).Unix(), "berth": browser, "theirs": "is ignored"}
	maps.Copy(c, changes)
	maps.DeleteFunc(c, func(_ string, value any) bool { return value == nil })
	token := jwt.NewWithClaims(method, c)
	token.Header["kid"] = o.keys.Keys[1].ID
	text, err := token.SignedString(key)
	o.must(err)
	return text
}

func TestBadTokens(t *testing.T) {
	o := newOffice(t)
	with := func(claim string, value any) string {
		return o.handmade(jwt.SigningMethodEdDSA, o.customer.private, jwt.MapClaims{claim: value})
	}
	scoped := func(pairs ...any) string {
		scope := map[string]any{"role": RoleClient, "namespace": "acme"}
		for pair := range slices.Chunk(pairs, 2) {
			scope[pair[0].(string)] = pair[1]
		}
		return with("berth", scope)
	}
	good := with("nbf", time.Now().Add(skew/2).Unix())
	o.pass(good)
	parts, wide := strings.Split(good, "."), strings.Split(scoped(), ".")
	for name, c := range map[string]struct{ token, says string }{
		"unsigned":                 {o.handmade(jwt.SigningMethodNone, jwt.UnsafeAllowNoneSignatureType, nil), "EdDSA"},
		"the public key as secret": {o.handmade(jwt.SigningMethodHS256, []byte(o.keys.Keys[1].public()), nil), "EdDSA"},
		"another's signature":      {o.handmade(jwt.SigningMethodEdDSA, o.newSigner().private, nil), "EdDSA"},
		"widened afterwards":       {parts[0] + "." + wide[1] + "." + parts[2], "EdDSA"},
		"an unknown key":           {o.sign(o.newSigner(), "alice", browser, time.Hour), "no key"},
		"another cluster's":        {with("aud", "theirs"), "another cluster"},
		"any cluster's":            {with("aud", nil), "lacks"},
		"endless":                  {with("exp", nil), "lacks"},
		"just expired":             {with("exp", time.Now().Unix()-1), "expired"},
		"early":                    {with("nbf", time.Now().Add(time.Hour).Unix()), "not valid yet"},
		"for nothing":              {with("berth", nil), "bad claim"},
		"misspelt":                 {scoped("actor", "doc", "prefx", "a"), "unknown"},
		"an empty prefix":          {scoped("actor", "doc", "prefix", ""), "empty"},
		"a null actor":             {scoped("actor", nil), "empty"},
		"a prefix of any actor":    {scoped("prefix", "a"), "needs an actor"},
		"a narrowed admin":         {scoped("role", RoleAdmin, "actor", "doc"), "only a client"},
		"allowed too much":         {scoped("allow", []string{"inspect"}), "cannot be allowed"},
		"another namespace's":      {scoped("namespace", "other"), "only for acme"},
		"a customer's own admin":   {scoped("role", RoleAdmin, "namespace", Everywhere), "only for acme"},
		"huge":                     {with("sub", strings.Repeat("x", MaxToken)), "longer"},
		"no JWT":                   {"swordfish", "not a JWT"},
	} {
		for range 2 { // the second time, perhaps from the cache
			_, err := o.Check(c.token)
			if err.GetCode() != wire.CodeUnauthenticated || !strings.Contains(err.Detail, c.says) || strings.Contains(err.Detail, c.token) {
				t.Errorf("%s: got %v, want it to say %q", name, err, c.says)
			}
		}
	}
}

func TestANarrowedTokenStaysWithinItsBounds(t *testing.T) {
	o := newOffice(t)
	byPrefix := o.pass(o.sign(o.customer, "alice", browser, time.Hour))
	byKey := o.pass(o.sign(o.customer, "alice", Scope{Role: RoleClient, Namespace: "acme", Actor: "doc", Key: "alice/1"}, time.Hour))
	for key, want := range map[string][2]bool{
		"acme/doc/alice/1": {true, true}, "acme/doc/alice/12": {true, false}, "acme/doc/alice/../bob": {true, false},
		"acme/doc/alice": {}, "acme/doc/bob/alice/1": {}, "acme/docs/alice/1": {}, "acme2/doc/alice/1": {}, "/lost/us-east": {},
	} {
		if got := [2]bool{byPrefix.NeedKey(Call, key) == nil, byKey.NeedKey(Call, key) == nil}; got != want {
			t.Errorf("%s: got %v, want %v", key, got, want)
		}
	}
	lister := o.pass(o.sign(o.customer, "alice", Scope{Role: RoleClient, Namespace: "acme", Actor: "doc", Allow: []string{"list"}}, time.Hour))
	for prefix, want := range map[string]bool{"acme/doc/": true, "acme/doc/a": true, "acme/doc": false, "acme/": false, "": false} {
		if got := o.AdmitListing(lister, prefix) == nil; got != want {
			t.Errorf("listing %q: got %v", prefix, got)
		}
	}
}

func TestANarrowedTokenHasIdempotencyKeysOfItsOwn(t *testing.T) {
	o := newOffice(t)
	keyOf := func(subject string, scope Scope, life time.Duration, key string) string {
		m := &wire.Request{IdempotencyKey: key}
		o.pass(o.sign(o.customer, subject, scope, life)).Confine(m)
		return m.IdempotencyKey
	}
	const hook = "0123456789abcdefghjk/$destroy"
	alice, backend := keyOf("alice", browser, time.Hour, hook), keyOf("", Scope{Role: RoleClient, Namespace: "acme"}, time.Hour, hook)
	if backend == hook || alice == hook || alice == backend || alice == keyOf("bob", browser, time.Hour, hook) || alice == keyOf("bob", browser, time.Hour, alice) {
		t.Errorf("keys collide: alice has %q, and the backend %q", alice, backend)
	}
	if next := keyOf("alice", browser, 2*time.Hour, hook); next != alice {
		t.Errorf("a repeat under the next token has %q, not %q", next, alice)
	}
}

func TestAClientKnowsWhichTokensShareKeys(t *testing.T) {
	o, wide := newOffice(t), Scope{Role: RoleClient, Namespace: "acme"}
	tokens := []string{""}
	for _, subject := range []string{"alice", "bob"} {
		for _, scope := range []Scope{browser, wide, {Role: RoleAdmin, Namespace: "acme"}, {Role: RoleClient, Namespace: "acme", Actor: "other"}} {
			tokens = append(tokens, o.sign(o.customer, subject, scope, time.Hour))
		}
	}
	tokens = append(tokens, o.sign(o.customer, "", wide, time.Hour))
	keyOf := func(token string) string {
		m := &wire.Request{IdempotencyKey: "order-7"}
		o.pass(token).Confine(m)
		return m.IdempotencyKey
	}
	for i, a := range tokens {
		for j, b := range tokens {
			if shared := keyOf(a) == keyOf(b); shared != (bearer.KeyScopeOf(a) == bearer.KeyScopeOf(b)) {
				t.Errorf("a client is wrong about tokens %d and %d, for which sharing keys is %v", i, j, shared)
			}
		}
	}
}

func TestEverySubjectHasIdempotencyKeysOfItsOwn(t *testing.T) {
	o, wide := newOffice(t), Scope{Role: RoleClient, Namespace: "acme"}
	keyOf := func(subject string, scope Scope, op wire.Op, method, body string) string {
		m := &wire.Request{Op: op, Method: method, Body: []byte(body), IdempotencyKey: "order-7"}
		o.pass(o.sign(o.customer, subject, scope, time.Hour)).Confine(m)
		return m.IdempotencyKey
	}
	first := keyOf("alice", wide, wire.Op_CALL, "pay", "5")
	for _, other := range []string{
		keyOf("bob", wide, wire.Op_CALL, "pay", "5"), keyOf("", wide, wire.Op_CALL, "pay", "5"), keyOf("alice", browser, wire.Op_CALL, "pay", "5"),
	} {
		if wire.WithoutFingerprint(other) == wire.WithoutFingerprint(first) {
			t.Errorf("two callers share the key %q", first)
		}
	}
	for _, call := range [][2]string{{"pay", "6"}, {"see", "5"}, {"pay5", ""}} {
		other := keyOf("alice", wide, wire.Op_CALL, call[0], call[1])
		if other == first || wire.WithoutFingerprint(other) != wire.WithoutFingerprint(first) {
			t.Errorf("%v has %q beside %q, want another fingerprint of the same key", call, other, first)
		}
	}

	// If an outcome query missed the receipt of its call, the call would run again on the key's next actor.
	var query wire.Request
	plan := attempt.New(attempt.Intent{Op: wire.Op_CALL, Method: "pay", Body: []byte("5"), IdempotencyKey: "order-7"}, 0, time.Second, nil)
	plan.Next(&query, 0)
	plan.Answered(&wire.Reply{Error: &wire.Error{Code: wire.CodeStaleActor, Maybe: true}}, 0)
	plan.Next(&query, 0)
	if got := keyOf("alice", wide, query.Op, query.Method, string(query.Body)); query.Op != wire.Op_INQUEST || got != first {
		t.Errorf("the %v looks for %q, want %q", query.Op, got, first)
	}
}

func TestWhatIsOpenEndsWithItsToken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o, ended := newOffice(t), make(chan string, 8)
		var log bytes.Buffer
		go o.Run(t.Context(), slog.New(slog.NewTextHandler(&log, nil)))
		watch := func(name, token string) *Watch {
			return o.Watch(o.pass(token), "", func(why *wire.Error) { ended <- name + ": " + why.Detail })
		}
		after := func(d time.Duration, want string) {
			t.Helper()
			time.Sleep(d)
			synctest.Wait()
			got := ""
			for len(ended) > 0 {
				got += <-ended
			}
			if got != want {
				t.Fatalf("ended %q, want %q", got, want)
			}
		}
		brief, rotated := o.sign(o.customer, "alice", browser, time.Minute), o.sign(o.operator, "alice", browser, time.Hour)
		watch("left", brief)
		watch("stopped", brief).Stop()
		watch("kept", brief).Refresh(rotated)
		after(time.Minute-sweepEvery, "")
		after(sweepEvery, "left: the token has expired")

		watch("usurped", rotated).Refresh(o.sign(o.operator, "mallory", browser, time.Hour))
		after(0, "usurped: the token has another subject or scope than the one that it is to replace")

		private := base64.RawURLEncoding.EncodeToString(o.operator.private.Seed())
		o.must(os.WriteFile(o.file, fmt.Appendf(nil, `{"keys": [{"kid": "slip", "d": %q}]}`, private), 0o600))
		after(sweepEvery, "")
		if text := log.String(); !strings.Contains(text, "is private") || strings.Contains(text, private) {
			t.Errorf("a private key among the public ones is logged as: %s", text)
		}

		o.must(o.keys.Withdraw(o.keys.Keys[0].ID))
		o.must(o.keys.Write(o.file))
		after(sweepEvery, "kept: the token is signed by a key that has been withdrawn")
		if _, err := o.Check(rotated); err == nil {
			t.Error("the cache has outlived the key")
		}
	})
}

func TestOrigins(t *testing.T) {
	o := newOffice(t)
	for origin, want := range map[string]bool{
		"https://all.example": true, "https://app.acme.example": true, "http://localhost:5173": true,
		"http://all.example": false, "https://all.example.evil.example": false, "https://notacme.example": false,
		"https://app.acme.example.evil.example": false, "http://localhost.evil.example:80": false, "null": false,
	} {
		if got := o.Welcomes(origin, "acme"); got != want || o.Welcomes(origin, "other") != (origin == "https://all.example") {
			t.Errorf("%s: got %v", origin, got)
		}
	}
	for _, bad := range []string{"", "example.com", "https://example.com/", "https://*example.com", "https://example.*", "https://*", "null"} {
		if CheckOrigins([]string{bad}) == nil {
			t.Errorf("%q is taken for an origin", bad)
		}
	}
}

func TestAGuardedNodeHasNothingForStrangers(t *testing.T) {
	o := newOffice(t)
	o.namespaces.MarkComplete()
	for right := Call; right != 0; right <<= 1 {
		for _, namespace := range []string{"acme", "default", ""} {
			if err := o.Admit(o.pass(""), right, namespace, "doc", "k"); err.GetCode() != wire.CodeUnauthenticated {
				t.Errorf("right %d in %q: got %v", right, namespace, err)
			}
		}
	}
}

func (o *office) call(token string) {
	if err := o.AdmitKey(o.pass(token), Call, "acme/doc/alice/1"); err != nil {
		o.Fatal(err)
	}
}

func TestACallAllocatesNothing(t *testing.T) {
	o := newOffice(t)
	token := o.sign(o.customer, "alice", browser, time.Hour)
	if n := testing.AllocsPerRun(100, func() { o.call(token) }); n != 0 {
		t.Errorf("%v allocations", n)
	}
}

func BenchmarkCheck(b *testing.B) {
	o := newOffice(b)
	token := o.sign(o.customer, "alice", browser, time.Hour)
	p := o.pass(token)
	for name, check := range map[string]func(){
		"a frame":       func() { o.AdmitKey(p, Call, "acme/doc/alice/1") },
		"a known token": func() { o.Check(token) },
		"a new token":   func() { o.verify(o.trust.Load(), token) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.ReportAllocs(); b.Loop(); {
				check()
			}
		})
	}
}

// All its holders would have the same idempotency keys.
func TestANarrowedTokenNeedsASubject(t *testing.T) {
	o := newOffice(t)
	if _, err := o.customer.Sign(clusterID, "", browser, time.Now().Add(time.Hour)); err == nil {
		t.Error("such a token was made")
	}
	signed := encode(`{"alg":"EdDSA","kid":"`+o.keys.Keys[1].ID+`"}`) + "." +
		encode(`{"aud":"ours","exp":1e10,"berth":{"role":"client","namespace":"acme","actor":"doc"}}`)
	if _, err := o.Check(signed + "." + encode(string(ed25519.Sign(o.customer.private, []byte(signed))))); !strings.Contains(err.GetDetail(), "needs a sub") {
		t.Errorf("a narrowed token with no subject gets %v", err)
	}
}

func TestKeyFilesThatAreOpenToAllAreRefused(t *testing.T) {
	o := newOffice(t)
	private := filepath.Join(t.TempDir(), "key.pem")
	_, err := NewSigner(private)
	o.must(err)
	for mode, good := range map[os.FileMode][2]bool{0o600: {true, true}, 0o440: {true, true}, 0o644: {false, true}, 0o666: {false, false}} {
		o.must(errors.Join(os.Chmod(private, mode), os.Chmod(o.file, mode)))
		_, signerErr := ReadSigner(private)
		if _, keysErr := ReadKeys(o.file); [2]bool{signerErr == nil, keysErr == nil} != good {
			t.Errorf("with the mode %04o: %v, and %v", mode, signerErr, keysErr)
		}
	}
}

// The TypeScript SDK reads a token's subject and narrowing with JSON.parse, and must find what the node finds.
func TestClaimsThatCanBeReadInTwoWaysAreRefused(t *testing.T) {
	o := newOffice(t)
	const wide = `"role":"client","namespace":"acme"`
	for claims, good := range map[string]bool{
		`"sub":"ann","Theirs":{"Sub":1},"theirs":1,"theirs":2,"berth":{` + wide + `}`: true,

		`"Sub":"ann","berth":{` + wide + `}`:                         false,
		`"\u017fub":"ann","berth":{` + wide + `}`:                    false,
		`"sub":"ann","SUB":"bob","berth":{` + wide + `}`:             false,
		`"sub":"ann","sub":null,"berth":{` + wide + `}`:              false,
		`"sub":"ann","Berth":{` + wide + `,"actor":"doc"}`:           false,
		`"sub":"ann","berth":{` + wide + `,"Actor":"doc"}`:           false,
		`"sub":"ann","berth":{"actor":"doc"},"berth":{` + wide + `}`: false,
	} {
		signed := encode(`{"alg":"EdDSA","kid":"`+o.keys.Keys[1].ID+`"}`) + "." + encode(`{"aud":"ours","exp":1e10,`+claims+`}`)
		_, err := o.Check(signed + "." + encode(string(ed25519.Sign(o.customer.private, []byte(signed)))))
		if good && err != nil || !good && !strings.Contains(err.GetDetail(), "lower case") {
			t.Errorf("misread: %s got %v", claims, err)
		}
	}
}

// A node that took the whole of the promised second would break the promise whenever its timer was late.
func TestWhatIsOpenEndsWellWithinASecond(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o, ended := newOffice(t), make(chan time.Time)
		watch := func(token string) {
			o.Watch(o.pass(token), "", func(*wire.Error) { ended <- time.Now() })
		}
		expiry := time.Now().Add(time.Minute)
		watch(o.sign(o.operator, "alice", browser, time.Minute))
		watch(o.sign(o.customer, "alice", browser, time.Hour))
		time.Sleep(time.Second - time.Millisecond)
		go o.Run(t.Context(), slog.New(slog.DiscardHandler))
		if late := (<-ended).Sub(expiry); late != 0 {
			t.Errorf("too late: it ended %v after its expiry", late)
		}

		withdrawn := time.Now()
		o.must(o.keys.Withdraw(o.keys.Keys[1].ID))
		o.must(o.keys.Write(o.file))
		if late := (<-ended).Sub(withdrawn); late > time.Second/2 {
			t.Errorf("too late: it ended %v after its key was withdrawn", late)
		}
	})
}
