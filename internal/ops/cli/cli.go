// Package cli is what the commands do that ask a running cluster: a request to a node's HTTP interface,
// and its answer as a table for people, or as JSON and an exit code for scripts.
package cli

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"net/http/httptrace"
	"slices"
	"sync/atomic"
	"time"

	"berth.dev/berth/internal/net/bearer"
	"berth.dev/berth/internal/wire"
)

const (
	// A node answers within wire.MaxTimeout, unless it is frozen.
	timeout = wire.MaxTimeout + 2*time.Second
	// connectTime is how long a node has to take a connection, if there is another to try. A machine that is gone refuses nothing.
	connectTime = 2 * time.Second
)

// Session is where one command sends its requests and prints.
type Session struct {
	Target
	JSON bool
	// Out gets the result, and Notes whatever is only for people.
	Out, Notes io.Writer

	reached atomic.Value // the last node that took a connection, and so the first to try
}

type request struct {
	method, path string
	header       http.Header
	body         []byte
}

// do sends a request to the first node that takes a connection. It never sends one twice.
func (s *Session) do(ctx context.Context, r request) (http.Header, []byte, error) {
	nodes, err := s.nodes()
	if err != nil {
		return nil, nil, err
	}
	reached, _ := s.reached.Load().(string)
	first := max(slices.Index(nodes, reached), 0)
	var why error // the first of them was not reached
	for i, node := range slices.Concat(nodes[first:], nodes[:first]) {
		maxWait := connectTime
		if i == len(nodes)-1 {
			maxWait = timeout
		}
		header, body, err := r.try(ctx, node, s.tokens(node), maxWait)
		if !errors.Is(err, errUnreached) {
			s.reached.Store(node)
			return header, body, err
		}
		why = cmp.Or(why, err)
	}
	return nil, nil, s.nobodyListens(why)
}

var errUnreached = errors.New("took no connection")

// try returns errUnreached only if nothing was sent.
func (r request) try(ctx context.Context, node string, tokens *bearer.Keeper, maxWait time.Duration) (http.Header, []byte, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	ctx, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	var connected atomic.Bool
	timer := time.AfterFunc(maxWait, func() { giveUp(errUnreached) })
	defer timer.Stop()
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { connected.Store(true); timer.Stop() }})

	header, body, err := r.send(ctx, node, tokens)
	if failure, ok := errors.AsType[*net.OpError](err); ok && failure.Op == "dial" {
		return nil, nil, fmt.Errorf("%s %w: %w", node, errUnreached, failure)
	}
	if !connected.Load() && errors.Is(context.Cause(ctx), errUnreached) {
		return nil, nil, fmt.Errorf("%s %w within %v", node, errUnreached, maxWait)
	}
	return header, body, err
}

func (r request) send(ctx context.Context, node string, tokens *bearer.Keeper) (http.Header, []byte, error) {
	out, err := http.NewRequestWithContext(ctx, r.method, node+r.path, bytes.NewReader(r.body))
	if err != nil {
		return nil, nil, err
	}
	maps.Copy(out.Header, r.header)
	if err := tokens.Authorize(out); err != nil {
		return nil, nil, err
	}
	var body []byte
	response, err := http.DefaultClient.Do(out)
	if err == nil {
		defer response.Body.Close()
		body, err = io.ReadAll(response.Body)
	}
	switch {
	case err != nil:
		return nil, nil, unanswered(err, r.method != http.MethodGet)
	case response.StatusCode >= http.StatusMultipleChoices:
		return nil, nil, problemIn(node, response, body)
	}
	return response.Header, body, nil
}

// decode makes a request, and decodes its answer.
func (s *Session) decode(ctx context.Context, r request, answer any) (http.Header, error) {
	header, body, err := s.do(ctx, r)
	if err != nil {
		return nil, err
	}
	if err := json.Unmarshal(body, answer); err != nil {
		return nil, fmt.Errorf("the answer is not a Berth node's: %w", err)
	}
	return header, nil
}

func (s *Session) get(ctx context.Context, path string, answer any) error {
	_, err := s.decode(ctx, request{method: http.MethodGet, path: path}, answer)
	return err
}

func (s *Session) printJSON(v any) error {
	encoder := json.NewEncoder(s.Out)
	encoder.SetIndent("", "  ")
	encoder.SetEscapeHTML(false)
	return encoder.Encode(v)
}

// report prints a result as JSON, or else a line for people.
func (s *Session) report(result any, format string, args ...any) error {
	if s.JSON {
		return s.printJSON(result)
	}
	_, err := fmt.Fprintf(s.Out, format+"\n", args...)
	return err
}

// End gives a script the problem that ended a command, if one did, and returns the error for people.
func (s *Session) End(err error) error {
	if problem, ok := errors.AsType[*Problem](err); ok && s.JSON {
		_ = s.printJSON(problem) // the error itself matters more
	}
	return err
}
