package telemetry

import (
	"context"
	"io"
	"log/slog"
	"maps"
	"strings"
	"sync"

	"golang.org/x/time/rate"

	"berth.dev/berth/internal/base/logqueue"
)

const (
	// A burst has room for a line about each shard, or each node, of a large cluster.
	linesAtOnce, linesPerSecond = 64, 1
	// Berth's own messages are constants, but those of libraries are not. Any beyond this many share one limit.
	maxMessages = 256
	// maxValue bounds each text in a line, in bytes. A tenant may have written it, as in the error with which its host left.
	maxValue = 2 << 10
)

// NewLog writes lines of JSON or text. It limits how often each message is written, but for those of the debug level,
// and the next line that passes has the number that did not, as "dropped". Long texts are cut short.
// A writer that blocks stops nobody. Call flush before the process exits.
func NewLog(w io.Writer, asJSON bool, level slog.Level) (_ *slog.Logger, flush func()) {
	options := &slog.HandlerOptions{Level: level, ReplaceAttr: shorten}
	var handler slog.Handler = slog.NewTextHandler(w, options)
	if asJSON {
		handler = slog.NewJSONHandler(w, options)
	}
	queued := logqueue.New(handler)
	return slog.New(throttled{queued, &quotas{byMessage: map[string]*quota{}}}), queued.Flush
}

func shorten(_ []string, a slog.Attr) slog.Attr {
	if kind := a.Value.Kind(); kind == slog.KindString || kind == slog.KindAny {
		if text := a.Value.String(); len(text) > maxValue {
			return slog.String(a.Key, strings.ToValidUTF8(text[:maxValue], "")+"...")
		}
	}
	return a
}

type throttled struct {
	slog.Handler
	quotas *quotas
}

func (t throttled) Handle(ctx context.Context, line slog.Record) error {
	if line.Level > slog.LevelDebug {
		dropped, ok := t.quotas.take(&line)
		if !ok {
			return nil
		}
		if dropped > 0 {
			line = line.Clone()
			line.AddAttrs(slog.Int("dropped", dropped))
		}
	}
	return t.Handler.Handle(ctx, line)
}

func (t throttled) WithAttrs(attrs []slog.Attr) slog.Handler {
	return throttled{t.Handler.WithAttrs(attrs), t.quotas}
}

func (t throttled) WithGroup(name string) slog.Handler {
	return throttled{t.Handler.WithGroup(name), t.quotas}
}

type quotas struct {
	mu        sync.Mutex
	byMessage map[string]*quota
}

type quota struct {
	*rate.Limiter
	dropped int
}

func (all *quotas) take(line *slog.Record) (dropped int, ok bool) {
	all.mu.Lock()
	defer all.mu.Unlock()
	message := line.Message
	if all.byMessage[message] == nil && len(all.byMessage) >= maxMessages {
		maps.DeleteFunc(all.byMessage, func(_ string, q *quota) bool { return q.dropped == 0 && q.TokensAt(line.Time) >= linesAtOnce })
		if len(all.byMessage) >= maxMessages {
			message = ""
		}
	}
	q := all.byMessage[message]
	if q == nil {
		q = &quota{Limiter: rate.NewLimiter(linesPerSecond, linesAtOnce)}
		all.byMessage[message] = q
	}
	if !q.AllowN(line.Time, 1) {
		q.dropped++
		return 0, false
	}
	dropped, q.dropped = q.dropped, 0
	return dropped, true
}
