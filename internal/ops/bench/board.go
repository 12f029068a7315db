package bench

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/coder/websocket"
	"golang.org/x/sync/errgroup"

	"berth.dev/berth/internal/base/clock"
	"berth.dev/berth/internal/base/event"
	"berth.dev/berth/internal/ops/bench/testactor"
	"berth.dev/berth/internal/ops/bench/workload"
	"berth.dev/berth/internal/ops/dev"
)

// The board is homed in the first datacenter. Its listeners and editors are there and in the next three.
const (
	boardHome    = workload.DC(0)
	boardOrigins = 4
	// boardTimeout is how long after the last edit a delivery counts as lost.
	boardTimeout = 30 * time.Second
)

// BoardOptions says how to run the benchmark of WebSockets.
type BoardOptions struct {
	Listeners int
	Rate      float64 // edits a second
	Length    time.Duration
	Bytes     int // of an edit
	Cluster   string
	Fresh     dev.Options
	Output
}

// BoardReport is what it found. A delivery is timed from when its edit was due, and its floor is light's way from editor to home to listener.
type BoardReport struct {
	Listeners       int     `json:"listeners"`
	Edits           int     `json:"edits"`
	Deliveries      int     `json:"deliveries"`
	ConnectSeconds  float64 `json:"connect_s"`
	P50OverFloorMS  float64 `json:"p50_over_floor_ms"`
	P99OverFloorMS  float64 `json:"p99_over_floor_ms"`
	MaxOverFloorMS  float64 `json:"max_over_floor_ms"`
	GatewaysAbroad  int     `json:"gateways_abroad"`
	WideAreaPerEdit float64 `json:"wide_area_pushes_per_edit"`
}

// boardRun is one board, its listeners, and the edits that the first of them in each datacenter take turns to make.
type boardRun struct {
	BoardOptions
	*target
	conns []*websocket.Conn
	edits int
	start time.Duration
}

// Board has many sockets listen to one actor, and checks that each gets every edit once, whole, and in the same order.
func Board(ctx context.Context, o BoardOptions) (err error) {
	if o.Listeners < boardOrigins || o.Rate*o.Length.Seconds() < 1 {
		return fmt.Errorf("a board needs at least %d listeners and one edit", boardOrigins)
	}
	if err := o.checkFolder(); err != nil {
		return err
	}
	if o.Cluster == "" {
		fresh, failure := startFresh(ctx, o.Fresh, o.Progress)
		if failure != nil {
			return failure
		}
		defer func() { err = errors.Join(err, fresh.stop()) }()
		o.Cluster = fresh.manifest()
	}
	r := &boardRun{BoardOptions: o, edits: int(o.Rate * o.Length.Seconds()), conns: make([]*websocket.Conn, o.Listeners)}
	if r.target, err = readTarget(o.Cluster); err != nil {
		return err
	}
	report, err := r.run(ctx)
	if err != nil {
		return err
	}
	return report.write(o.Output)
}

func (r *boardRun) run(ctx context.Context) (*BoardReport, error) {
	defer func() {
		for _, conn := range r.conns {
			if conn != nil {
				_ = conn.CloseNow() // it may be closed already
			}
		}
	}()
	began := clock.Now()
	if err := r.connect(ctx); err != nil {
		return nil, err
	}
	report := &BoardReport{Listeners: r.Listeners, Edits: r.edits, ConnectSeconds: (clock.Now() - began).Seconds()}
	before, err := r.pushesRemote(ctx)
	if err != nil {
		return nil, err
	}
	waits, err := r.measure(ctx)
	if err != nil {
		return nil, err
	}
	after, err := r.pushesRemote(ctx)
	slices.Sort(waits)
	at := func(share float64) float64 { return waits[int(share*float64(len(waits)-1))].Seconds() * 1000 }
	report.Deliveries, report.P50OverFloorMS, report.P99OverFloorMS, report.MaxOverFloorMS = len(waits), at(0.5), at(0.99), at(1)
	report.WideAreaPerEdit = (after - before) / float64(r.edits)
	for dc := boardHome + 1; dc < boardOrigins; dc++ {
		report.GatewaysAbroad += min(len(r.nodes[dc]), r.Listeners/boardOrigins)
	}
	return report, err
}

// originOf says where a listener is, or where an edit is made.
func originOf(n int) workload.DC { return workload.DC(n % boardOrigins) }

func (r *boardRun) connect(ctx context.Context) error {
	key := strconv.FormatInt(time.Now().UnixNano(), 36)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(512)
	for i := range r.conns {
		group.Go(func() (err error) {
			nodes := r.nodes[originOf(i)]
			url := fmt.Sprintf("%s/v1/namespaces/default/actors/%s/%s/connect?berth-home=%s&name=%d",
				nodes[i/boardOrigins%len(nodes)].URL, testactor.BoardName, key, boardHome, i)
			for range 5 { // a new cluster may not know of its hosts yet
				if r.conns[i], _, err = websocket.Dial(ctx, url, nil); err == nil { //nolint:bodyclose // it is in memory
					r.conns[i].SetReadLimit(-1)
					_, _, err = r.conns[i].Read(ctx) // the board's greeting
					break
				}
				time.Sleep(time.Second)
			}
			return err
		})
	}
	return group.Wait()
}

func (r *boardRun) due(edit int) time.Duration {
	return r.start + time.Duration(float64(edit)/r.Rate*float64(time.Second))
}

// measure returns how long each delivery took beyond its floor.
func (r *boardRun) measure(ctx context.Context) ([]time.Duration, error) {
	r.start = clock.Now() + time.Second
	ctx, cancel := context.WithTimeout(ctx, r.Length+boardTimeout)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	waits, order := make([]time.Duration, r.edits*len(r.conns)), new(sync.Map)
	for i, conn := range r.conns {
		group.Go(func() error {
			defer context.AfterFunc(ctx, func() { _ = conn.CloseNow() })() // cheaper than a context for each read
			if err := r.listen(i, order, waits[i*r.edits:][:r.edits]); err != nil {
				return fmt.Errorf("listener %d in %s: %w", i, originOf(i), err)
			}
			return nil
		})
	}
	group.Go(func() error {
		for edit := range r.edits {
			time.Sleep(r.due(edit) - clock.Now())
			if err := r.conns[originOf(edit)].Write(ctx, websocket.MessageText, fmt.Appendf(nil, "%0*d", r.Bytes, edit)); err != nil {
				return err
			}
		}
		return nil
	})
	return waits, group.Wait()
}

// listen checks and times one listener's deliveries. The order is what the first to see each number saw.
func (r *boardRun) listen(listener int, order *sync.Map, waits []time.Duration) error {
	var (
		next    = [boardOrigins]int{0, 1, 2, 3} // each editor's
		message bytes.Buffer
		want    []byte
	)
	for n := range waits {
		_, reader, err := r.conns[listener].Reader(context.Background())
		if message.Reset(); err == nil {
			_, err = message.ReadFrom(reader)
		}
		if err != nil {
			return fmt.Errorf("after %d edits: %w", n, err)
		}
		now, got := clock.Now(), message.Bytes()
		editor := int(got[min(len(got)-1, bytes.IndexByte(got, ' ')+1)]-'0') % boardOrigins
		edit := next[editor]
		next[editor] += boardOrigins
		want = fmt.Appendf(want[:0], "%d %d %0*d", n+1, editor, r.Bytes, edit)
		if first, _ := order.LoadOrStore(n, edit); !bytes.Equal(got, want) || first != edit {
			return fmt.Errorf("violation: got %.200q; want %.200q, and edit %d as others did", got, want, first)
		}
		waits[n] = now - r.due(edit) - (r.roundTrips[editor][boardHome]+r.roundTrips[boardHome][originOf(listener)])/2
	}
	return nil
}

// pushesRemote counts the frames with new posts that the home has sent to other datacenters.
func (r *boardRun) pushesRemote(ctx context.Context) (sum float64, _ error) {
	for _, node := range r.nodes[boardHome] {
		m, err := scrape(ctx, metricsURL(node), r.tokens)
		if err != nil {
			return 0, err
		}
		sum += m[`berth_events_total{event="`+string(event.PushedPosts)+`"}`]
	}
	return sum, nil
}

func (b *BoardReport) write(to Output) error {
	_, err := fmt.Fprintf(to.Report, `%d listeners, connected in %.1f s; %d edits; all %d deliveries right
over the floor: p50 %.1f ms, p99 %.1f ms, slowest %.1f ms
wide-area pushes for each edit: %.2f, to %d gateways abroad
`, b.Listeners, b.ConnectSeconds, b.Edits, b.Deliveries, b.P50OverFloorMS, b.P99OverFloorMS, b.MaxOverFloorMS, b.WideAreaPerEdit, b.GatewaysAbroad)
	if err != nil || to.JSON == "" {
		return err
	}
	return writeJSON(to.JSON, b)
}
