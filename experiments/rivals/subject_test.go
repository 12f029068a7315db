package main

import (
	"context"
	"errors"
	"testing"

	"berth.dev/berth/internal/ops/bench/testactor"
)

func TestWrongAnswersAreCaught(t *testing.T) {
	for name, fault := range map[string]func(c *counter, request []byte){
		"a lost write":      func(c *counter, _ []byte) { c.count-- },
		"a repeated write":  func(c *counter, _ []byte) { c.count++ },
		"another actor":     func(c *counter, _ []byte) { c.id = []byte("other") },
		"another's request": func(_ *counter, request []byte) { copy(request, "12345678") },
	} {
		actor, s := &counter{id: []byte("only")}, newSubjects("board-", 1)[0]
		honest := func(_ context.Context, _ *subject, method string, body []byte) ([]byte, error) {
			return actor.handle(method, body), nil
		}
		faulty := func(ctx context.Context, s *subject, method string, body []byte) ([]byte, error) {
			request := append([]byte(nil), body...)
			fault(actor, request)
			return honest(ctx, s, method, request)
		}
		if err := s.call(t.Context(), honest, testactor.Write); err != nil {
			t.Fatal(err)
		}
		if err := s.call(t.Context(), faulty, testactor.Read); !errors.Is(err, errWrong) {
			t.Errorf("%s: got %v, want a wrong answer", name, err)
		}
	}
}
