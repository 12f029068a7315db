package auth

import (
	"crypto/ed25519"
	"encoding/base64"
	"encoding/json"
	"slices"
	"strings"
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
)

// FuzzToken splices bytes into a good token. Nothing but that very token may pass.
func FuzzToken(f *testing.F) {
	o := newOffice(f)
	good := o.sign(o.customer, "alice", browser, 24*time.Hour)
	f.Add(uint16(0), uint16(0), "")
	f.Add(uint16(len(good)), uint16(0), "=")
	f.Add(uint16(0), uint16(strings.Index(good, ".")), encode(`{"alg":"none"}`))
	f.Fuzz(func(t *testing.T, at, cut uint16, splice string) {
		from := min(int(at), len(good))
		token := good[:from] + splice + good[min(from+int(cut), len(good)):]
		switch _, err := o.Check(token); {
		case strings.NewReplacer("\r", "", "\n", "").Replace(token) == good && token != good: // base64 skips those
		case (err == nil) != (token == good || token == ""):
			t.Fatalf("%q got %v", token, err)
		case err != nil && err.Code != wire.CodeUnauthenticated:
			t.Fatalf("the refusal is %v", err)
		}
	})
}

func encode(text string) string { return base64.RawURLEncoding.EncodeToString([]byte(text)) }

// FuzzClaims has a customer sign whatever it likes with its own key. That must get it no further than its own namespace.
func FuzzClaims(f *testing.F) {
	o := newOffice(f)
	for _, scope := range []string{
		`"role":"client","namespace":"acme","actor":"doc","prefix":"a/","allow":["list","move"]`, `"role":"admin","namespace":"acme"`,
		`"role":"host","namespace":"acme","namespace":"*"`, `"role":"monitor","Namespace":"*","key":""`,
	} {
		f.Add(`"typ":"JWT"`, `{"aud":["ours"],"sub":"a","exp":1e10,"nbf":0,"berth":{`+scope+`}}`)
	}
	f.Fuzz(func(t *testing.T, header, claims string) {
		signed := encode(`{"alg":"EdDSA","kid":"`+o.keys.Keys[1].ID+`",`+header+`}`) + "." + encode(claims)
		p, err := o.Check(signed + "." + encode(string(ed25519.Sign(o.customer.private, []byte(signed)))))
		if err != nil {
			return
		}
		if p.Anonymous() || p.Has(Operate) || p.Has(Scrape) || p.Namespace() != "acme" || p.covers("other", p.actor, p.prefix) {
			t.Fatalf("it is taken for %v", p)
		}
	})
}

func FuzzKeys(f *testing.F) {
	f.Add([]byte(`{"keys": [{"kid": "a", "kty": "OKP", "crv": "Ed25519", "x": "` + encode(strings.Repeat("x", 32)) + `", "namespace": "*"}]}`))
	f.Fuzz(func(t *testing.T, text []byte) {
		file, err := ParseKeys(text)
		if err != nil || len(file.Keys) == 0 {
			return
		}
		for _, key := range file.Keys {
			ed25519.Verify(key.public(), nil, make([]byte, ed25519.SignatureSize)) // which panics at a wrong length
		}
		text, _ = json.Marshal(file)
		if again, err := ParseKeys(text); err != nil || !slices.Equal(again.Keys, file.Keys) {
			t.Fatalf("%v reads back as %v, %v", file, again, err)
		}
	})
}
