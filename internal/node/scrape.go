package node

import (
	"errors"
	"maps"
	"slices"
	"strings"

	"github.com/prometheus/client_golang/prometheus"

	"berth.dev/berth/internal/base/clock"
	"berth.dev/berth/internal/base/event"
	"berth.dev/berth/internal/base/release"
	"berth.dev/berth/internal/cluster/balance"
	"berth.dev/berth/internal/cluster/quorum"
	"berth.dev/berth/internal/gateway"
	"berth.dev/berth/internal/net/arrival"
	"berth.dev/berth/internal/store"
	"berth.dev/berth/internal/wire"
	"berth.dev/berth/internal/wire/tracing"
)

// scraper reads what the node knows anyway, so a request pays nothing for a metric. Every series is there from the start,
// and no label has a value that a caller or a host chose.
type scraper struct{ *node }

// Describe implements prometheus.Collector. Saying nothing lets Collect be the one list of metrics.
func (scraper) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (s scraper) Collect(out chan<- prometheus.Metric) {
	s.requests(out)
	s.namespaceTraffic(out)
	s.events(out)
	s.shards(out)
	s.standby(out)
	s.failover(out)
	s.archive(out)
	s.replicas(out)
	s.actors(out)
	s.usage(out)
	s.network(out)
	s.machine(out)
	s.memoryUse(out)
	s.background(out)
}

// page takes the metrics of one scrape.
type page chan<- prometheus.Metric

// series is one metric. It takes a value, and then one for each label.
type series func(value float64, labels ...string)

// metric is a counter if its name says so, and otherwise a gauge.
func (p page) metric(name, help string, labels ...string) series {
	desc, kind := prometheus.NewDesc(name, help, labels, nil), prometheus.GaugeValue
	if strings.HasSuffix(name, "_total") {
		kind = prometheus.CounterValue
	}
	return func(value float64, labels ...string) {
		p <- prometheus.MustNewConstMetric(desc, kind, value, labels...)
	}
}

func one(yes bool) float64 {
	if yes {
		return 1
	}
	return 0
}

func (s scraper) requests(p page) {
	var tallies gateway.Tallies
	var pending int
	for _, l := range s.lanes {
		l.addTallies(&tallies)
		pending += l.pending()
	}
	waits := prometheus.NewDesc("berth_request_seconds", "How long requests took, at the node where they came in.", []string{"op"}, nil)
	failures := p.metric("berth_requests_failed_total", "Requests that Berth could not serve, through no fault of theirs or of the actor's.", "op")
	for op := wire.Op_CALL; op <= wire.Op_MOVE; op++ {
		counts, sum, failed := tallies.Waits(op)
		buckets, total := map[float64]uint64{}, uint64(0)
		for bucket, count := range counts {
			total += count
			buckets[gateway.WaitBound(bucket).Seconds()] = total
		}
		p <- prometheus.MustNewConstHistogram(waits, total, sum.Seconds(), buckets, tracing.Verb(op))
		failures(float64(failed), tracing.Verb(op))
	}

	stats := s.gatewayStats()
	errs := p.metric("berth_request_errors_total", "Requests that ended in an error, whoever was at fault.", "code")
	for i, code := range gateway.Codes {
		errs(float64(stats.Errors[i]), code)
	}
	refusals := p.metric("berth_refusals_total", "Requests that this node refused for overload, by what was full or behind.", "cause")
	for i, cause := range gateway.Causes {
		refusals(float64(stats.Refusals[i]), cause)
	}
	refusals(float64(s.gate.OverRate()), "subject")
	denials := p.metric("berth_denials_total", "Requests and connections that were turned away for their tokens.", "code")
	unauthenticated, forbidden := s.gate.Denials()
	denials(float64(unauthenticated), wire.CodeUnauthenticated)
	denials(float64(forbidden), wire.CodeForbidden)
	p.metric("berth_pending_requests", "Requests under way at this gateway.")(float64(pending))
	p.metric("berth_calls_in_line", "Calls that wait here for a busy actor.")(float64(stats.InLine))
	p.metric("berth_streams", "Streamed replies that pass through this gateway.")(float64(stats.Streams))
	_, sockets := s.countSockets()
	p.metric("berth_sockets", "WebSockets that this gateway holds.")(float64(sockets))
	p.metric("berth_traces_declined_total", "Sampled requests that were not traced, being over traces_per_second.")(float64(s.tracer.Declined()))
}

// events gives a metric of its own to each event that an operator watches, since those of berth_events_total may change.
func (s scraper) events(p page) {
	count := func(e event.Name) float64 { return float64(s.metrics.count(e)) }
	decisions := p.metric("berth_decisions_total", "Versions of bindings that this node decided: fast in one wide-area round, or slow.", "path")
	decisions(count(event.DecidedFast), "fast")
	decisions(count(event.DecidedSlowly), "slow")
	lapses := p.metric("berth_lease_lapses_total", "Leases that ran out, each counted by every shard that it concerned.", "lease")
	lapses(count(event.HostLapsed), "host")
	lapses(count(event.FreshnessLapsed), "freshness")
	p.metric("berth_recoveries_total", "Versions that hung, and that this node set out to finish.")(count(event.RecoveredVersion))
	p.metric("berth_majority_reads_total", "Lookups that had to ask other datacenters.")(count(event.ReadFromMajority))
	p.metric("berth_stale_route_retries_total", "Attempts that went where the actor no longer was.")(count(event.RetriedStaleRoute))
	p.metric("berth_wakes_total", "Actors that were given a host.")(count(event.Woke))
	p.metric("berth_reserved_wakes_total", "Wakes that waited for no commit, because their host had been reserved.")(count(event.WokeWithoutCommit))
	p.metric("berth_alarms_rung_total", "Times that an actor was rung for its alarms.")(count(event.RangAlarm))
	p.metric("berth_messages_shed_total", "Messages that a leader was too far behind to take. Their senders repeat them.")(count(event.Shed))
	p.metric("berth_data_losses_total", "Times that a shard found that its datacenter had lost its actors' state.")(count(event.DataLost))
}

func (s scraper) shards(p page) {
	var led, leaderless, waiting, inbox, undecided float64
	lags, unleased := make([]float64, quorum.MaxDatacenters), make([]float64, quorum.MaxDatacenters)
	for _, l := range s.leaders {
		leader := s.view.Load().Leader(s.self.DC(), l.shard)
		led, leaderless, waiting = led+one(leader == s.self), leaderless+one(leader == 0), waiting+one(l.waiting.Load() != nil)
		inbox += float64(l.inboxLength())
		if stats := l.stats.Load(); stats != nil {
			undecided += float64(stats.Undecided)
			for dc, standing := range stats.Standings {
				lags[dc], unleased[dc] = lags[dc]+float64(standing.Lag), unleased[dc]+one(!standing.Leased)
			}
		}
	}
	p.metric("berth_shards_led", "Shards that this node leads.")(led)
	p.metric("berth_shards_waiting", "Shards that this node leads, and that do not serve yet.")(waiting)
	p.metric("berth_shards_leaderless", "Shards of this datacenter for which this node knows no leader.")(leaderless)
	p.metric("berth_leader_inbox_messages", "Messages that wait for this node's leaders.")(inbox)
	p.metric("berth_directory_pending", "Versions, majority reads and marks that this node's leaders have under way.")(undecided)
	lag := p.metric("berth_feed_lag_entries", "Decisions of another datacenter that this node's leaders know themselves to lack.", "home")
	without := p.metric("berth_shards_unleased", "Shards that this node leads without another datacenter's freshness lease.", "home")
	for dc, d := range s.nodes().Datacenters {
		if wire.DC(dc) != s.self.DC() && !d.Retired {
			lag(lags[dc], d.Name)
			without(unleased[dc], d.Name)
		}
	}
}

func (s scraper) replicas(p page) {
	var held, moving float64
	for _, m := range s.store.Members() {
		if balance.Has(m, s.self) { // only then is its word current
			held, moving = held+1, moving+one(balance.Moving(m))
		}
	}
	p.metric("berth_replicas", "Shards of which this node holds a replica.")(held)
	p.metric("berth_replicas_moving", "Those of them that are taking one node in place of another.")(moving)
}

func (s scraper) actors(p page) {
	hosts := map[string]float64{}
	var awake, concurrency float64
	byNamespace := s.connectedHosts()
	listHosts(byNamespace) // which marks the slow ones
	for _, h := range slices.Concat(slices.Collect(maps.Values(byNamespace))...) {
		switch {
		case h.Silent:
			hosts["silent"]++
		case h.Draining:
			hosts["draining"]++
		case h.Slow:
			hosts["slow"]++
		default:
			hosts["serving"]++
		}
		awake, concurrency = awake+float64(h.Awake), concurrency+h.Concurrency
	}
	connected := p.metric("berth_hosts", "Hosts connected to this node. Each connects to every node of its datacenter.", "state")
	for _, state := range []string{"serving", "draining", "slow", "silent"} {
		connected(hosts[state], state)
	}
	p.metric("berth_awake_actors", "Actors that those hosts say are awake.")(awake)
	p.metric("berth_host_concurrency", "Handlers that those hosts have lately run at a time, together. Scale hosts by it.")(concurrency)
}

func (s scraper) network(p page) {
	up := p.metric("berth_peer_up", "Whether this node and another of its datacenter hear each other.", "peer")
	lag := p.metric("berth_replica_lag_entries", "Committed entries that a peer has not acknowledged, in the shards that this node leads.", "peer")
	lagBytes := p.metric("berth_replica_lag_bytes", "The size of those entries, or of a shard's data if the peer needs a snapshot.", "peer")
	snapshots := s.store.Snapshots()
	count := p.metric("berth_snapshots_total", "Snapshots that this node has begun to send, and that it has received and installed.", "direction")
	count(float64(snapshots.Sent), "sent")
	count(float64(snapshots.Installed), "received")
	size := p.metric("berth_snapshot_bytes_total", "Bytes of snapshots that it has sent and received.", "direction")
	size(float64(snapshots.SentBytes), "sent")
	size(float64(snapshots.ReceivedBytes), "received")
	trips := map[wire.DC]float64{} // the shortest, since a busy node only ever adds to one
	for other := range s.links() {
		linked, trip := s.linked(other)
		if name := s.name(other); other.DC() == s.self.DC() {
			up(one(linked), name)
			behind := s.store.Lag(other)
			lag(float64(behind.Entries), name)
			lagBytes(float64(behind.Bytes), name)
		} else if least, met := trips[other.DC()]; linked && (!met || trip.Seconds() < least) {
			trips[other.DC()] = trip.Seconds()
		}
	}
	reachable := p.metric("berth_datacenter_reachable", "Whether this node has any way to another datacenter.", "to")
	direct := p.metric("berth_datacenter_linked", "Whether it has one that does not go round by another node.", "to")
	roundTrip := p.metric("berth_datacenter_round_trip_seconds", "The round trip of that link, while there is one.", "to")
	for i, d := range s.nodes().Datacenters {
		if dc := wire.DC(i); dc != s.self.DC() && !d.Retired {
			trip, linked := trips[dc]
			reachable(one(!s.view.Load().CutOff(dc)), d.Name)
			if direct(one(linked), d.Name); linked {
				roundTrip(trip, d.Name)
			}
		}
	}
}

func (s scraper) machine(p page) {
	p.metric("berth_node_info", "Who this node is.", "node", "datacenter", "version")(
		1, s.cluster.Node(s.self).Name, s.cluster.Datacenters[s.self.DC()].Name, release.String())
	p.metric("berth_certificate_expiry_timestamp_seconds", "When the first of this node's certificates expires.")(float64(s.credentials.Expires().Unix()))
	p.metric("berth_ready", "Whether /readyz succeeds.")(one(s.Ready() == nil))
	p.metric("berth_slow", "Whether this node is avoided for being much slower than the others of its datacenter.")(one(s.Slow()))
	p.metric("berth_speed", "This node's speed beside the others of its datacenter. It is 1 unless the node is or has lately been worse.")(s.speed())
	p.metric("berth_cost", "What its shards cost this node. Leaders are placed so as to even out cost over speed.")(s.balanced.Load().cost)
	p.metric("berth_stalled_seconds_total", "Time for which this process was kept from running.")(arrival.Stalled().Seconds())
	p.metric("berth_disk_full", "Whether this node takes no entries for lack of room, so that its shards go on without it.")(one(errors.Is(s.store.Ready(), store.ErrFull)))
	p.metric("berth_disk_bytes", "The size of this node's files.")(float64(s.store.DiskBytes()))
	if free, known := s.store.FreeBytes(); known {
		p.metric("berth_disk_free_bytes", "The room that is left on their disk.")(float64(free))
	}
	if own := s.store.OwnSpace(); own != nil {
		p.metric("berth_disk_reserve_bytes", "How much of that room it keeps for compactions and deletes.")(float64(own.Reserve))
	}
	p.metric("berth_disk_refusing", "Whether a shard that it leads refuses to create or grow actors for lack of room.")(one(s.leastSpace().RefusesGrowth()))
	debt := s.store.Debt()
	p.metric("berth_compaction_debt_bytes", "What compactions have yet to rewrite.")(float64(debt.Bytes))
	p.metric("berth_compactions_running", "Flushes and compactions under way.")(float64(debt.Running))
}

func (s scraper) background(p page) {
	stats := s.budget.Stats(clock.Now())
	p.metric("berth_background_budget_threads", "How much of this node's time background work may take at present.")(stats.Rate)
	p.metric("berth_background_seconds_total", "The time that background work has been charged, with a price for what it wrote.")(stats.Spent.Seconds())
	p.metric("berth_background_yielded_seconds_total", "The time for which background work has stood aside for calls that were held back.")(stats.Yielded.Seconds())
	p.metric("berth_call_delay_seconds", "How long calls lately waited for this node's leaders or for a commit, at the 90th percentile.")(stats.Delay.Seconds())
}
