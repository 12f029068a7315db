package report

import "time"

// Cores divides the time of some cores. In a report these are shares of the whole.
type Cores struct {
	Computing float64 `json:"computing"`
	Kernel    float64 `json:"kernel"` // which includes sending and receiving
	Stolen    float64 `json:"stolen"` // by the other tenants of a virtual machine
	Disk      float64 `json:"disk"`   // idle, while a thread waits for the disk
	Idle      float64 `json:"idle"`
}

func (c Cores) total() float64 { return c.Computing + c.Kernel + c.Stolen + c.Disk + c.Idle }

// plus adds a multiple of other.
func (c Cores) plus(times float64, other Cores) Cores {
	return Cores{
		c.Computing + times*other.Computing, c.Kernel + times*other.Kernel, c.Stolen + times*other.Stolen,
		c.Disk + times*other.Disk, c.Idle + times*other.Idle,
	}
}

func (c Cores) shares() Cores {
	if c.total() <= 0 {
		return Cores{}
	}
	return Cores{}.plus(1/c.total(), c)
}

func (c Counters) minus(earlier Counters) Counters {
	return Counters{
		AtS: c.AtS - earlier.AtS, CPU: c.CPU.plus(-1, earlier.CPU), TCPSegments: c.TCPSegments - earlier.TCPSegments,
		BytesWritten: c.BytesWritten - earlier.BytesWritten, BytesRead: c.BytesRead - earlier.BytesRead,
		WriteRequests: c.WriteRequests - earlier.WriteRequests, DiskBusyS: c.DiskBusyS - earlier.DiskBusyS,
	}
}

// MachineProfile is what one machine did in a period.
type MachineProfile struct {
	Address   string   `json:"address,omitempty"`
	Processes []string `json:"processes,omitempty"`
	Cores     Cores    `json:"cores"`
	// RoundTripMS is of its own echoes, to the other machines of its datacenter.
	RoundTripMS     Percentiles `json:"bare_round_trip_ms,omitzero"`
	TCPSegmentsPerS float64     `json:"tcp_segments_per_s"`
	WrittenMBPerS   float64     `json:"disk_written_mb_per_s"`
	ReadMBPerS      float64     `json:"disk_read_mb_per_s"`
	WritesPerS      float64     `json:"disk_writes_per_s"`
	DiskBusy        float64     `json:"disk_busy"` // the share of the time with a request under way, summed over its disks
}

// addMachine leaves seconds in NodeCores and WorkerCores, which its caller turns into shares.
func (p *Profile) addMachine(m Readings, gained Counters, trips []time.Duration) {
	if gained.AtS <= 0 { // it was frozen for all of a short phase
		return
	}
	if m.HasNode {
		p.NodeCores = p.NodeCores.plus(1, gained.CPU)
	} else {
		p.WorkerCores = p.WorkerCores.plus(1, gained.CPU)
	}
	p.Machines = append(p.Machines, MachineProfile{
		Address: m.Machine, Processes: m.Processes, Cores: gained.CPU.shares(), RoundTripMS: percentilesOf(trips),
		TCPSegmentsPerS: gained.TCPSegments / gained.AtS, WrittenMBPerS: gained.BytesWritten / 1e6 / gained.AtS,
		ReadMBPerS: gained.BytesRead / 1e6 / gained.AtS, WritesPerS: gained.WriteRequests / gained.AtS, DiskBusy: gained.DiskBusyS / gained.AtS,
	})
}
