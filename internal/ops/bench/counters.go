package bench

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"time"

	"github.com/prometheus/procfs"
	"github.com/prometheus/procfs/blockdevice"

	"berth.dev/berth/internal/ops/bench/report"
	"berth.dev/berth/internal/ops/provision"
)

// newReadings describes this machine.
func (g *generator) newReadings() report.Readings {
	if g.machine == nil {
		return report.Readings{HasNode: g.cluster.control != nil}
	}
	r := report.Readings{Machine: g.machine.Self}
	for _, p := range g.cluster.Processes {
		if g.machine.runs(p) {
			r.Processes, r.HasNode = append(r.Processes, p.Name), r.HasNode || p.Role == provision.RoleNode
		}
	}
	return r
}

// read changes this machine's readings.
func (g *generator) read(change func(*report.Readings)) {
	g.mu.Lock()
	defer g.mu.Unlock()
	change(&g.readings)
}

// timeStep notes that this machine has finished a step of the run that is not timed, such as the sweep.
func (g *generator) timeStep(name string, began time.Time) {
	g.read(func(r *report.Readings) { r.AddStep(name, time.Since(began)) })
}

// countPhases reads this machine's counters as each phase begins, and as the last one ends.
func (g *generator) countPhases(ctx context.Context) {
	var all []report.Counters
	var network networkInterface
	if g.machine != nil {
		network = g.machine.network
	}
	for phase := range len(g.w.Phases) + 1 {
		g.await(ctx, g.w.PhaseStart(phase))
		c, err := readCounters()
		if err != nil { // as on macOS, where the report lacks these figures
			return
		}
		// The machine's own count has a tunnel's segments too, if its traffic goes through one.
		if packets := network.counters().TxPackets; packets > 0 {
			c.TCPSegments = float64(packets)
		}
		c.AtS = g.now().Seconds()
		all = append(all, c)
	}
	g.read(func(r *report.Readings) { r.Counters = all })
}

func readCounters() (c report.Counters, _ error) {
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return c, err
	}
	self, err := fs.Self()
	if err != nil {
		return c, err
	}
	stat, statErr := fs.Stat()
	status, statusErr := self.NewStatus()
	snmp, snmpErr := self.Snmp()
	if err := errors.Join(statErr, statusErr, snmpErr); err != nil {
		return c, err
	}
	for _, core := range status.CpusAllowedList {
		t := stat.CPU[int64(core)]
		c.CPU.Computing += t.User + t.Nice
		c.CPU.Kernel += t.System + t.IRQ + t.SoftIRQ
		c.CPU.Stolen += t.Steal
		c.CPU.Disk += t.Iowait
		c.CPU.Idle += t.Idle
	}
	if snmp.OutSegs != nil {
		c.TCPSegments = *snmp.OutSegs
	}
	countDisks(&c)
	return c, nil
}

// countDisks adds nothing in a container that shows no disks.
func countDisks(c *report.Counters) {
	const sectorSize = 512 // the unit of /proc/diskstats, whatever the disk's own
	fs, err := blockdevice.NewDefaultFS()
	if err != nil {
		return
	}
	disks, _ := fs.ProcDiskstats()
	for _, d := range disks {
		// Partitions, loops and mapped volumes have no device of their own. Their bytes would count twice.
		if _, err := os.Stat(filepath.Join("/sys/block", d.DeviceName, "device")); err == nil {
			c.BytesWritten += float64(d.WriteSectors * sectorSize)
			c.BytesRead += float64(d.ReadSectors * sectorSize)
			c.WriteRequests += float64(d.WriteIOs)
			c.DiskBusyS += float64(d.IOsTotalTicks) / 1000
		}
	}
}
