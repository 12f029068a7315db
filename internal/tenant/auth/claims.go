package auth

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/golang-jwt/jwt/v5"

	"berth.dev/berth/internal/wire"
)

// The roles that a token may have.
const (
	RoleClient  = "client"
	RoleHost    = "host"
	RoleAdmin   = "admin"
	RoleMonitor = "monitor"
)

// Everywhere stands for all namespaces, and for the cluster itself.
const Everywhere = "*"

// Scope is the claim "berth": what a token is good for.
type Scope struct {
	Role      string `json:"role"`
	Namespace string `json:"namespace"`
	// These narrow a client's token to one actor name, and to the keys with a prefix or to one key.
	Actor  string `json:"actor,omitempty"`
	Prefix string `json:"prefix,omitempty"`
	Key    string `json:"key,omitempty"`
	// Allow gives a client some of "destroy", "move" and "list".
	Allow []string `json:"allow,omitempty"`
	// NoCreate confines a client to the actors that exist.
	NoCreate bool `json:"no_create,omitempty"`
}

type claims struct {
	jwt.RegisteredClaims
	Berth Scope `json:"berth"`
}

var errAmbiguous = errors.New("a name is in the wrong case, or repeated")

// UnmarshalJSON refuses claims that another reader would take differently.
func (c *claims) UnmarshalJSON(text []byte) error {
	if err := needExactNames(text, "aud", "exp", "nbf", "sub", "berth"); err != nil {
		return err
	}
	type plain claims
	return json.Unmarshal(text, (*plain)(c))
}

// needExactNames refuses a JSON object that has one of the names twice, or in another case. Go would take "Sub" for "sub",
// and merge two objects of one name, where JavaScript does neither. A client that mistook its token's subject would
// repeat a request under another subject's idempotency keys, and that would take effect twice.
func needExactNames(object []byte, names ...string) error {
	decoder := json.NewDecoder(bytes.NewReader(object))
	if first, err := decoder.Token(); err != nil || first != json.Delim('{') {
		return err // the caller's own decoding deals with what is not an object
	}
	seen := make([]bool, len(names))
	for decoder.More() {
		token, err := decoder.Token()
		if err != nil {
			return err
		}
		name, _ := token.(string)
		i := slices.IndexFunc(names, func(known string) bool { return strings.EqualFold(known, name) })
		if i >= 0 {
			if names[i] != name || seen[i] {
				return errAmbiguous
			}
			seen[i] = true
		}
		if err := decoder.Decode(new(json.RawMessage)); err != nil {
			return err
		}
	}
	return nil
}

// UnmarshalJSON refuses a field that is unknown or empty. A misspelling, or a variable
// that was never set, would otherwise make a token that is wider than was meant.
func (s *Scope) UnmarshalJSON(text []byte) error {
	if err := needExactNames(text, "role", "namespace", "actor", "prefix", "key", "allow", "no_create"); err != nil {
		return err
	}
	var fields map[string]any
	if err := json.Unmarshal(text, &fields); err != nil {
		return err
	}
	for name, value := range fields {
		if value == nil || value == "" {
			return fmt.Errorf("berth.%.32s is empty", name)
		}
	}
	type plain Scope
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	return decoder.Decode((*plain)(s))
}

var allowances = map[string]Right{"destroy": Destroy, "move": Move, "list": List}

const overActors = Call | Locate | Destroy | Move | List | Inspect

// needsSubject is true of a narrowed token. Its holders do not trust each other, and with no subject would share their
// idempotency keys, and so could read each other's saved replies. Nor could one of them be revoked.
func (s *Scope) needsSubject() bool { return s.Actor != "" }

// rights checks a Scope, and says what it may do within its bounds.
func (s *Scope) rights() (Right, error) {
	everywhere := s.Namespace == Everywhere
	switch {
	case !everywhere && !wire.ValidName(s.Namespace):
		return 0, errors.New(`the namespace must be a name, or "*"`)
	case s.Role != RoleClient && (s.Actor != "" || s.Prefix != "" || s.Key != "" || len(s.Allow) > 0 || s.NoCreate):
		return 0, errors.New("only a client's token has an actor, a prefix, a key, allowances or no_create")
	case s.Role == RoleAdmin && everywhere:
		return overActors | Scrape | Operate, nil
	case s.Role == RoleAdmin:
		return overActors, nil
	case s.Role == RoleMonitor && everywhere:
		return Scrape, nil
	case s.Role == RoleHost && !everywhere:
		return Call | Locate | Run, nil
	case s.Role == RoleClient && !everywhere:
		return s.clientRights()
	}
	return 0, errors.New(`the role must be client or host with a namespace, monitor with "*", or admin with either`)
}

func (s *Scope) clientRights() (Right, error) {
	rights := Call | Locate
	switch {
	case s.Prefix != "" && s.Key != "":
		return 0, errors.New("a token has a prefix or a key, and not both")
	case s.Actor == "" && s.Prefix+s.Key != "":
		return 0, errors.New("a prefix or a key needs an actor name")
	case s.Actor == "":
		rights |= Destroy | Move
	case !wire.ValidName(s.Actor):
		return 0, errors.New("the actor is not a valid name")
	}
	for _, name := range s.Allow {
		if allowances[name] == 0 || name == "list" && s.Key != "" {
			return 0, fmt.Errorf("%.32q cannot be allowed: only destroy, move and, without a key, list", name)
		}
		rights |= allowances[name]
	}
	return rights, nil
}
