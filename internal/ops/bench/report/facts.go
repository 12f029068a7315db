package report

import (
	"cmp"
	"iter"
	"maps"
	"slices"
	"time"

	"berth.dev/berth/internal/ops/bench/workload"
)

// The roles by which Usage is kept.
const (
	RoleNode      = "node"
	RoleHost      = "host"
	RoleProxy     = "proxy"
	RoleGenerator = "generator"
)

// MaxExamples bounds the wrong answers that a report spells out.
const MaxExamples = 10

// RoundTrips are the times between datacenters, with no fault.
type RoundTrips [workload.MaxDCs][workload.MaxDCs]time.Duration

// Facts are what generators know of a run besides its record.
type Facts struct {
	Run        string     `json:"run"` // every key starts with it
	Started    time.Time  `json:"started"`
	File       string     `json:"file"`
	Scale      float64    `json:"scale"`
	Protocol   string     `json:"protocol"`
	Generators int        `json:"generators"`
	Nodes      int        `json:"nodes"`
	Hosts      int        `json:"hosts"`
	RoundTrips RoundTrips `json:"round_trips_ns"`
	// NonVoters are the datacenters that have no vote.
	NonVoters []workload.DC      `json:"non_voters,omitempty"`
	Workload  *workload.Workload `json:"workload"` // scaled
	Plan      workload.Plan      `json:"plan"`
	// Schedule, if it is not nil, spares New from drawing the workload's again.
	Schedule iter.Seq[workload.Op] `json:"-"`
	Setup    Setup                 `json:"setup"`
	Usage    map[string]Usage      `json:"usage"`
	// ProxyLateness is what the delay proxy added to a crossing in the timed phases. It is part of the waits.
	ProxyLateness *Percentiles `json:"proxy_lateness_ms,omitempty"`
	CopyLags      CopyLags     `json:"copied_within_s,omitempty"`
	// Samples has each process's readings by its name. New moves them into the report's timeline.
	Samples map[string]Series `json:"samples,omitempty"`
	// Readings has one entry for each machine. New moves them into the report's periods and steps.
	Readings []Readings `json:"readings,omitempty"`

	// TimeoutsByNode counts the operations of every phase that timed out, by where their last attempt went.
	TimeoutsByNode map[string]int `json:"timeouts_by_node"`
	CatchUps       []CatchUp      `json:"catch_ups,omitempty"`

	// Of a run on separate machines. ClockSkewMS is the difference between generators' clocks that the check allowed for.
	Machines    []Machine `json:"machines,omitempty"`
	ClockSkewMS float64   `json:"clock_skew_ms,omitempty"`

	// WrongAnswers counts the replies that were damaged or meant for another call. Each is a violation.
	WrongAnswers  int      `json:"wrong_answers"`
	WrongExamples []string `json:"wrong_examples,omitempty"`
	Faults        []Event  `json:"faults,omitempty"`
	FaultErrors   int      `json:"fault_errors"`
	// Unswept counts the keys that the sweep left out, because too many of its reads had failed slowly.
	Unswept int `json:"unswept,omitempty"`
	// SweptLate counts the sweep's reads that were unavailable or timed out at first, and were answered when they were repeated.
	SweptLate int `json:"swept_late,omitempty"`
	// Notes say what makes the figures less than they seem.
	Notes []string `json:"notes,omitempty"`
}

// Machine is one of the machines of a run.
type Machine struct {
	Address string `json:"address"`
	// ClockUncertaintyMS is the most by which its idea of the run's time may have been wrong.
	ClockUncertaintyMS float64 `json:"clock_uncertainty_ms"`
	// What its network interface carried in the timed phases.
	SentMBPerS     float64 `json:"sent_mb_per_s"`
	ReceivedMBPerS float64 `json:"received_mb_per_s"`
}

// CatchUp is what a node took from its start after a fault until it was ready.
type CatchUp struct {
	Node            string  `json:"node"`
	Fault           string  `json:"fault"`
	AtS             float64 `json:"at_s"`
	DurationS       float64 `json:"duration_s"`
	CaughtUp        bool    `json:"caught_up"` // if not, the figures are up to the end of the last phase
	DiskGrowthBytes int64   `json:"disk_growth_bytes"`
	// ReceivedBytes is all that its machine received meanwhile. It is known only on separate machines.
	ReceivedBytes         int64 `json:"received_bytes"`
	Snapshots             int   `json:"snapshots"`
	MostSnapshotsOfAShard int   `json:"most_snapshots_of_a_shard"`
}

// Setup counts what was made before time 0.
type Setup struct {
	Bindings  int     `json:"bindings"`
	States    int     `json:"states"`
	Awake     int     `json:"awake"`
	Retries   int     `json:"retries"`
	DurationS float64 `json:"duration_s"`
	// DigestionS is how much of that was a wait for flushes and compactions to end.
	DigestionS float64 `json:"digestion_s"`
	// MovedBack counts the actors that had failed over. Each of the Failovers needs one of the Stalls for its cause.
	MovedBack int        `json:"moved_back,omitempty"`
	Failovers []Failover `json:"failovers,omitempty"`
	Stalls    []Stall    `json:"stalls,omitempty"`
}

// Usage is what the processes of one role used in the timed phases.
type Usage struct {
	Processes int     `json:"processes"`
	CPUS      float64 `json:"cpu_s"`
	// MostCPUS is of the busiest one, which shows how even the load was.
	MostCPUS float64 `json:"most_cpu_s"`
	// The most that any one of them was seen to hold, and the sum of the most that each did.
	PeakRSSBytes    int64 `json:"peak_rss_bytes"`
	SumPeakRSSBytes int64 `json:"sum_peak_rss_bytes"`
}

// Plus is the usage of both groups of processes.
func (u Usage) Plus(other Usage) Usage {
	return Usage{
		Processes:       u.Processes + other.Processes,
		CPUS:            u.CPUS + other.CPUS,
		MostCPUS:        max(u.MostCPUS, other.MostCPUS),
		PeakRSSBytes:    max(u.PeakRSSBytes, other.PeakRSSBytes),
		SumPeakRSSBytes: u.SumPeakRSSBytes + other.SumPeakRSSBytes,
	}
}

// Event is one step of a fault.
type Event struct {
	AtS  float64 `json:"at_s"`
	What string  `json:"what"`
}

// Add takes in the facts of another machine of the same run.
func (f *Facts) Add(other Facts) {
	f.Generators += other.Generators
	f.Setup.Bindings += other.Setup.Bindings
	f.Setup.States += other.Setup.States
	f.Setup.Awake += other.Setup.Awake
	f.Setup.Retries += other.Setup.Retries
	f.Setup.MovedBack += other.Setup.MovedBack
	f.Setup.Failovers = slices.Concat(f.Setup.Failovers, other.Setup.Failovers)
	f.Setup.Stalls = slices.Concat(f.Setup.Stalls, other.Setup.Stalls)
	f.Setup.DurationS = max(f.Setup.DurationS, other.Setup.DurationS)
	f.Setup.DigestionS = max(f.Setup.DigestionS, other.Setup.DigestionS)
	f.TimeoutsByNode = maps.Clone(f.TimeoutsByNode)
	for node, count := range other.TimeoutsByNode {
		f.TimeoutsByNode[node] += count
	}
	f.CatchUps = slices.Concat(f.CatchUps, other.CatchUps)
	f.Machines = slices.Concat(f.Machines, other.Machines)
	slices.SortFunc(f.Machines, func(a, b Machine) int { return cmp.Compare(a.Address, b.Address) })
	f.Usage = maps.Clone(f.Usage)
	for role, usage := range other.Usage {
		f.Usage[role] = f.Usage[role].Plus(usage)
	}
	f.CopyLags = f.CopyLags.plus(other.CopyLags)
	f.ProxyLateness = cmp.Or(f.ProxyLateness, other.ProxyLateness)
	samples := map[string]Series{}
	maps.Copy(samples, f.Samples)
	maps.Copy(samples, other.Samples)
	f.Samples = samples
	f.Readings = slices.Concat(f.Readings, other.Readings)
	f.WrongAnswers += other.WrongAnswers
	f.WrongExamples = slices.Concat(f.WrongExamples, other.WrongExamples)
	f.WrongExamples = f.WrongExamples[:min(len(f.WrongExamples), MaxExamples)]
	f.Faults = slices.Concat(f.Faults, other.Faults)
	slices.SortStableFunc(f.Faults, func(a, b Event) int { return cmp.Compare(a.AtS, b.AtS) })
	f.FaultErrors += other.FaultErrors
	f.Unswept += other.Unswept
	f.SweptLate += other.SweptLate
	f.Notes = slices.Concat(f.Notes, other.Notes)
}
