package client

import (
	"context"
	"testing"

	"berth.dev/berth/internal/net/bearer"
)

func TestAReaderWhoseTokenDoesNotComeTriesAgain(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	c := &Client{tokens: bearer.Keep(func(context.Context) (string, error) {
		cancel()
		return "", context.Canceled
	})}
	if _, err := (&Output{ref: Ref{client: c}}).open(ctx, nil); !err.Retryable {
		t.Errorf("it is final: %v", err)
	}
}
