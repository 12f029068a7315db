package cli

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"strings"

	"berth.dev/berth/internal/node/httpapi"
	"berth.dev/berth/internal/wire"
)

// Actor names a key.
type Actor struct{ Namespace, Name, Key string }

func (a Actor) String() string { return printable(a.Name + "/" + a.Key) }

// target returns the path and query of one of the actor's routes. They follow "/v1", or "/v1/admin".
func (a Actor) target(route string) string {
	return httpapi.ActorTarget(a.Namespace, a.Name, a.Key, route)
}

// Action is a request that may take effect. Its ID and IdempotencyKey are optional.
type Action struct {
	Actor
	ID, IdempotencyKey string
	// Durability is what a call asks for, or empty for the default.
	Durability string
}

// outcome is what an action found out.
type outcome struct {
	ID         string         `json:"id"`
	Home       string         `json:"home,omitempty"`
	Host       string         `json:"host,omitempty"`
	Generation uint64         `json:"generation,omitempty"`
	Durability string         `json:"durability,omitempty"`
	Reply      *httpapi.Value `json:"reply,omitempty"`
}

// act always sends an idempotency key, so that it can say how to repeat a request that is left in doubt.
func (s *Session) act(ctx context.Context, a Action, method, suffix string, body []byte) (outcome, []byte, error) {
	a.IdempotencyKey = cmp.Or(a.IdempotencyKey, rand.Text()[:16])
	return s.send(ctx, a, method, suffix, body)
}

func (s *Session) send(ctx context.Context, a Action, method, suffix string, body []byte) (outcome, []byte, error) {
	header := http.Header{}
	if a.IdempotencyKey != "" {
		// Under its usual spelling, net/http would send the request again by itself if a connection that it had used broke.
		header["idempotency-key"] = []string{a.IdempotencyKey}
	}
	if a.ID != "" {
		header.Set("Berth-Actor-Id", a.ID)
	}
	if a.Durability != "" {
		header.Set("Berth-Durability", a.Durability)
	}
	header, body, err := s.do(ctx, request{method, "/v1" + a.target(suffix), header, body})
	durability := header.Get("Berth-Durability")
	if err == nil && a.Durability == wire.DurabilityReplicated && durability != a.Durability { // an older node ignores the request
		err = &Problem{Code: wire.CodeNotReplicated, Detail: wire.UnconfirmedCopy, Retryable: true, Executed: "maybe", ID: header.Get("Berth-Actor-Id")}
	}
	if p, ok := errors.AsType[*Problem](err); ok && p.inDoubt() {
		p.ofActor, p.IdempotencyKey, p.ID = true, a.IdempotencyKey, cmp.Or(p.ID, a.ID)
	}
	generation, _ := strconv.ParseUint(header.Get("Berth-Generation"), 10, 64) // not every answer has one
	return outcome{
		ID: header.Get("Berth-Actor-Id"), Home: header.Get("Berth-Home"), Host: header.Get("Berth-Host"), Generation: generation, Durability: durability,
	}, body, err
}

// Call is a call's own part of an Action.
type Call struct {
	Method   string
	Body     []byte
	Home     string
	NoCreate bool
}

// Call prints the actor's reply as it is, but for a last newline after JSON.
func (s *Session) Call(ctx context.Context, a Action, c Call) error {
	query := url.Values{}
	if c.Home != "" {
		query.Set("home", c.Home)
	}
	if c.NoCreate {
		query.Set("create", "false")
	}
	o, reply, err := s.act(ctx, a, http.MethodPost, "/call/"+url.PathEscape(c.Method)+"?"+query.Encode(), c.Body)
	if err != nil {
		return err
	}
	if o.Reply = new(httpapi.ValueOf(reply)); s.JSON {
		return s.printJSON(o)
	}
	if o.Reply.JSON != nil && !bytes.HasSuffix(reply, []byte("\n")) {
		reply = append(reply, '\n')
	}
	_, err = s.Out.Write(reply)
	return err
}

// Move rehomes an actor.
func (s *Session) Move(ctx context.Context, a Action, home string) error {
	body, _ := json.Marshal(map[string]string{"home": home}) // strings never fail
	for {
		o, _, err := s.act(ctx, a, http.MethodPost, "/move", body)
		p, ok := errors.AsType[*Problem](err)
		if !ok || !strings.HasPrefix(p.Detail, wire.StillMoving) {
			return s.tell(o, err, "%v (%s) is now homed in %s.", a, o.ID, o.Home)
		}
		fmt.Fprintf(s.Notes, "Waiting: %s.\n", p.Detail)
		a.IdempotencyKey, a.ID = p.IdempotencyKey, p.ID
	}
}

// Reschedule restarts an actor on another host.
func (s *Session) Reschedule(ctx context.Context, a Action) error {
	o, _, err := s.act(ctx, a, http.MethodPost, "/reschedule", nil)
	return s.tell(o, err, "%v (%s) is now at generation %d.", a, o.ID, o.Generation)
}

// Destroy ends an actor.
func (s *Session) Destroy(ctx context.Context, a Action) error {
	o, _, err := s.act(ctx, a, http.MethodDelete, "", nil)
	// A key remembers only so many idempotency keys. A tenant that has used them up must not keep an operator from ending its actor.
	if p, ok := errors.AsType[*Problem](err); ok && p.Code == wire.CodeOverloaded && !p.inDoubt() && a.IdempotencyKey == "" {
		o, _, err = s.send(ctx, a, http.MethodDelete, "", nil)
	}
	return s.tell(outcome{ID: o.ID}, err, "%v (%s) is destroyed.", a, o.ID)
}

// tell reports an outcome, unless there was an error instead.
func (s *Session) tell(o outcome, err error, format string, args ...any) error {
	if err != nil {
		return err
	}
	return s.report(o, format, args...)
}
