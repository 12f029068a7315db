package report

import (
	"time"

	"berth.dev/berth/internal/wire"
)

// Readings are what one machine has noted of where a run's time went. New turns them into each period's Profile.
type Readings struct {
	Machine string // its address, if the run has several
	// Processes names those that it runs, and HasNode says whether one is a node. Otherwise it is a worker.
	Processes []string
	HasNode   bool
	// Counters were read as each phase began, and as the last one ended. There are none on a system without /proc.
	Counters []Counters
	Echoes   []Echo
	Calls    []SampledCall
	Names    []string // of the processes that Calls refer to
	Steps    []StepTime
}

// Counters are a machine's running totals.
type Counters struct {
	AtS float64
	// These are the seconds of all the cores that the run may use.
	CPU                      Cores
	TCPSegments              float64 // sent
	BytesWritten, BytesRead  float64 // of its disks
	WriteRequests, DiskBusyS float64
}

// Echo is one bare TCP round trip to a machine of the same datacenter.
type Echo struct{ At, Trip time.Duration }

// StepTime is how long a machine took for a step that is not timed, such as the sweep.
type StepTime struct {
	Name    string
	Seconds float64
	Ended   time.Time // only puts the report's steps in order, so clocks need not agree
}

// AddStep notes that the machine has finished a step.
func (m *Readings) AddStep(name string, took time.Duration) {
	m.Steps = append(m.Steps, StepTime{name, took.Seconds(), time.Now()})
}

// SampledCall is a call to an awake actor that has either failed, or was local. It has no pointers, since a generator keeps many.
type SampledCall struct {
	Due, Wait     time.Duration
	Write, Failed bool
	Node, Host    uint16 // in Readings.Names: where its last attempt went, and who answered
	Timed         bool   // the nodes have said where its time went
	StagesUS      [len(stages)]uint32
}

// stages are the parts of a call's wait, in the order of SetStages.
var stages = [...]struct{ name, description string }{
	{"generator", "the generator's lateness"},
	{"earlier_attempts", "in the client: earlier attempts"},
	{"client_queue", "in the client's queue"},
	{"client_link", "client to node, and back"},
	{"gateway", "in the gateway"},
	{"forward_link", "to another gateway, and back"},
	{"host_link", "node to host, and back"},
	{"host", "in the host, until its turn"},
	{"handler", "the handler"},
	{"other_saves", "waiting for other Saves"},
	{"save_link", "its Save to the leader, and back"},
	{"inbox", "in the leader's inbox"},
	{"commit", "the commit"},
	{"node_queues", "in nodes' queues for sending"},
	{"host_queues", "in the host's queues for sending"},
}

// SetStages divides the call's Wait, given when it was sent, when its last attempt was, and what that attempt's reply said.
func (c *SampledCall) SetStages(sent, lastSent time.Duration, t *wire.Timing) {
	t.Received(&t.NodeQueuesUs)
	c.Timed, c.StagesUS = true, [...]uint32{
		wire.Microseconds(sent - c.Due), wire.Microseconds(lastSent - sent), t.CallerQueueUs, t.Unexplained(c.Due + c.Wait - lastSent),
		t.GatewayUs, t.ForwardLinkUs, t.HostLinkUs, t.HostUs, t.HandlerUs,
		t.OtherSavesUs, t.SaveLinkUs, t.InboxUs, t.CommitUs, t.NodeQueuesUs, t.HostQueuesUs,
	}
}
