package bench

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"berth.dev/berth/internal/ops/bench/report"
	"berth.dev/berth/internal/ops/check"
)

// pingEvery is the pause between two readings of the coordinator's clock.
const pingEvery = 200 * time.Millisecond

var errRunFailed = errors.New("the run has failed")

// link is one machine's connection to the coordinator.
type link struct {
	url   string // ends with this machine's address and this process's ID
	tls   *tls.Config
	calls *http.Client
	epoch time.Time // when this machine's clock read 0

	mu    sync.Mutex
	clock clockFollower
}

// sharedTLS is for both ends of a link. Each shows the same certificate from the prepared folder, and accepts no other.
func sharedTLS(certFile, keyFile string) (*tls.Config, error) {
	pair, err := tls.LoadX509KeyPair(certFile, keyFile)
	return &tls.Config{
		Certificates: []tls.Certificate{pair}, MinVersion: tls.VersionTLS13,
		ClientAuth: tls.RequireAnyClientCert, InsecureSkipVerify: true, // VerifyConnection is stricter
		VerifyConnection: func(state tls.ConnectionState) error {
			if !bytes.Equal(state.PeerCertificates[0].Raw, pair.Certificate[0]) {
				return errors.New("the other machine has another prepared folder")
			}
			return nil
		},
	}, err
}

func newLink(coordinator, self string, config *tls.Config, plannedTrip time.Duration) *link {
	l := &link{url: "https://" + coordinator + "/" + url.PathEscape(self) + "/" + rand.Text(), tls: config, epoch: time.Now()}
	l.calls, l.clock.plannedTrip = l.newClient(), plannedTrip
	return l
}

func (l *link) newClient() *http.Client {
	return &http.Client{Transport: &http.Transport{TLSClientConfig: l.tls}}
}

func (l *link) post(ctx context.Context, client *http.Client, path string, body io.Reader, answer any) error {
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, l.url+path, body)
	if err != nil {
		return err
	}
	resp, err := client.Do(req)
	if err != nil {
		return err
	}
	defer func() { _ = resp.Body.Close() }()
	text, err := io.ReadAll(resp.Body)
	switch {
	case err != nil:
		return err
	case resp.StatusCode == http.StatusGone:
		return fmt.Errorf("%w: %s", errRunFailed, bytes.TrimSpace(text))
	case resp.StatusCode != http.StatusOK:
		return errors.New(string(bytes.TrimSpace(text)))
	}
	return json.Unmarshal(text, answer)
}

// followClock keeps offset at what to add to this machine's clock, until ctx ends or the run fails.
// Its requests also tell the coordinator that this machine is alive.
func (l *link) followClock(ctx context.Context, offset *atomic.Int64) error {
	client := l.newClient() // a connection of its own, with nothing queued ahead of a reading
	defer client.CloseIdleConnections()
	for deadline := time.Now().Add(joinTimeout); ctx.Err() == nil; pause(ctx, pingEvery) {
		var remote time.Duration
		attempt, cancel := context.WithTimeout(ctx, report.MaxWait)
		sent := time.Since(l.epoch)
		err := l.post(attempt, client, "/clock", nil, &remote)
		received := time.Since(l.epoch)
		cancel()
		switch {
		case err == nil:
			deadline = time.Now().Add(silenceTimeout)
			l.mu.Lock()
			l.clock.observe(sent, remote, received)
			offset.Store(int64(l.clock.offset))
			l.mu.Unlock()
		case errors.Is(err, errRunFailed):
			return err
		case time.Now().After(deadline):
			return fmt.Errorf("the coordinator is out of reach: %w", err)
		}
	}
	return nil
}

// holdClock stops the offset from jumping, once there have been enough readings for a good one.
func (l *link) holdClock(ctx context.Context) {
	const enough = 10
	for held := false; !held && ctx.Err() == nil; pause(ctx, pingEvery/10) {
		l.mu.Lock()
		held = l.clock.readings >= enough
		l.clock.running = held
		l.mu.Unlock()
	}
}

// clockUncertainty is the most by which this machine's idea of the time may have been wrong since holdClock.
func (l *link) clockUncertainty() time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	return max(l.clock.worst, l.clock.errorBound(time.Since(l.epoch)))
}

// meet returns once every machine has reached the barrier.
func (l *link) meet(ctx context.Context, barrier string, a arrival) (r release, err error) {
	query := url.Values{"agreement": {a.Agreement}, "yes": {strconv.FormatBool(a.Yes)}}
	for {
		err = l.post(ctx, l.calls, "/barrier/"+barrier+"?"+query.Encode(), nil, &r)
		if err == nil || errors.Is(err, errRunFailed) {
			return r, err
		}
		if !pause(ctx, pingEvery) {
			return r, context.Cause(ctx)
		}
	}
}

func (l *link) sendPart(ctx context.Context, facts report.Facts, history *check.History) error {
	text, err := json.Marshal(facts)
	if err != nil {
		return err
	}
	record, writer := io.Pipe()
	defer record.Close()
	go func() { writer.CloseWithError(history.Encode(writer)) }()
	return l.post(ctx, l.calls, "/part", io.MultiReader(bytes.NewReader(text), record), new(bool))
}

// sendFailure spares the other machines from waiting for this one.
func (l *link) sendFailure(ctx context.Context, why error) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), 2*time.Second)
	defer cancel()
	_ = l.post(ctx, l.calls, "/failure", strings.NewReader(why.Error()), new(any)) // if it is lost, this machine's silence ends the run
}
