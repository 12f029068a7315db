package main

import (
	"context"
	"os"
	"time"

	"berth.dev/berth/internal/base/memory"
	"berth.dev/berth/internal/ops/bench"
	"berth.dev/berth/internal/ops/dev"
)

type benchCmd struct {
	Load  benchRunCmd   `cmd:"" name:"run" default:"withargs" help:"Run a workload: 'berth bench FILE' for short. 'berth bench run --help' lists the flags."`
	Board benchBoardCmd `cmd:"" help:"Have thousands of WebSockets listen to one actor, and check every delivery."`

	Prepare benchPrepareCmd `cmd:"" help:"Write the folder that each machine needs for runs on separate machines."`
	Machine benchMachineCmd `cmd:"" help:"Do this machine's part of a run on separate machines."`
	Copy    benchCopyCmd    `cmd:"" help:"Measure what one plain TCP connection carries between two machines."`
	Echo    benchEchoCmd    `cmd:"" help:"Time bare TCP round trips between machines, as 'machine' does during a run."`
}

type benchLoadFlags struct {
	File        string  `arg:"" help:"The workload: see workloads/README.md."`
	Scale       float64 `default:"1" help:"Multiplies the population and the rates. 0.01 suits a small machine."`
	JSON        string  `name:"json" placeholder:"OUT" help:"Write the whole report to this file."`
	HTTP        bool    `name:"http" help:"Send the load over HTTP, and not through the Go client."`
	Concurrency int     `placeholder:"N" help:"Requests that a generator keeps under way from each origin in setup and in the sweep. The default follows the population."`
}

func (f benchLoadFlags) options(cluster string) bench.Options {
	return bench.Options{File: f.File, Scale: f.Scale, HTTP: f.HTTP, Concurrency: f.Concurrency, Cluster: cluster, Output: benchOutput(f.JSON)}
}

type benchRunCmd struct {
	benchLoadFlags
	Cluster  string `placeholder:"FILE" help:"Use the running cluster that this cluster.json describes."`
	Retiring string `placeholder:"DC" help:"A datacenter of it that you retire during the run. The last reads go through the others."`

	Dir        string `group:"A fresh cluster" placeholder:"DIR" help:"Its folder, which is kept. The default is a temporary one."`
	Port       int    `group:"A fresh cluster" help:"The first of at most 500 ports. The default is any that are free."`
	NodesPerDC int    `group:"A fresh cluster" name:"nodes-per-dc" placeholder:"3" help:"1, or 3 to 16."`
	Shards     int    `group:"A fresh cluster" placeholder:"N" help:"The default is four for each node of a datacenter."`
	HostsPerDC int    `group:"A fresh cluster" name:"hosts-per-dc" placeholder:"2" help:"Host processes in each datacenter."`

	LocalTrip  time.Duration `group:"A fresh cluster" placeholder:"6ms" help:"A round trip to add inside each datacenter. The default is none."`
	Standby    *string       `group:"A fresh cluster" enum:"on,off" placeholder:"on|off" help:"Whether it copies its state to a second datacenter."`
	NodeMemory memory.Size   `group:"A fresh cluster" placeholder:"4GiB" help:"Each node's memory budget. By default the nodes share half of the machine's memory."`
	HostMemory memory.Size   `group:"A fresh cluster" placeholder:"2GiB" help:"Each host's memory budget. By default the hosts share a quarter of the machine's memory."`
}

func (c *benchRunCmd) Run(ctx context.Context) error {
	o := c.options(c.Cluster)
	o.Retiring = c.Retiring
	o.Fresh = dev.Options{Dir: c.Dir, Port: c.Port, NodesPerDC: c.NodesPerDC, Shards: c.Shards, HostsPerDC: c.HostsPerDC}
	o.Fresh.NodeMemory, o.Fresh.HostMemory = c.NodeMemory, c.HostMemory
	o.Fresh.Standby, o.Fresh.LocalTrip = isOn(c.Standby), c.LocalTrip
	return bench.Run(ctx, o)
}

type benchPrepareCmd struct {
	Out             string   `required:"" placeholder:"DIR" help:"The folder to write, which must be missing or empty. It holds secret keys."`
	Nodes           []string `required:"" placeholder:"ADDRESS" help:"The machine of each node. Each list is split evenly among the datacenters, in order."`
	Hosts           []string `required:"" placeholder:"ADDRESS" help:"The machine of each host process."`
	Generators      []string `placeholder:"ADDRESS" help:"The machine of each generator; by default, those of the hosts. The first one writes the report."`
	Datacenters     int      `default:"5" help:"How many the workloads have weights for."`
	HostsPerProcess int      `default:"1" help:"Separate hosts in each host process."`
	Shards          int      `placeholder:"N" help:"The default is that of 'berth init'."`
	Port            int      `default:"${port}" help:"The first port. A run uses two more for each node, and one for each host process and each machine."`
	Binary          string   `placeholder:"FILE" help:"Another build of berth, if that is to run the nodes and hosts."`
}

func (c *benchPrepareCmd) Run(ctx context.Context) error {
	layout := bench.Layout{
		Datacenters: c.Datacenters, Nodes: c.Nodes, Hosts: c.Hosts, Generators: c.Generators, HostsPerProcess: c.HostsPerProcess, Port: c.Port,
	}
	return bench.Prepare(ctx, layout, c.Shards, c.Binary, c.Out)
}

type benchMachineCmd struct {
	benchLoadFlags
	Cluster string `required:"" placeholder:"FILE" help:"The cluster.json in this machine's copy of the prepared folder."`
	Self    string `required:"" placeholder:"ADDRESS" help:"This machine, as it was given to 'berth bench prepare'."`
	Data    string `required:"" placeholder:"DIR" help:"Where to make the nodes' disk folders, which are deleted at the end."`
	Logs    string `required:"" placeholder:"DIR" help:"Where to write the output of nodes and hosts."`
	Binary  string `placeholder:"FILE" help:"Another build of berth to run the nodes and hosts. The generator is still this one."`
}

func (c *benchMachineCmd) Run(ctx context.Context) error {
	return bench.RunMachine(ctx, bench.MachineOptions{Options: c.options(c.Cluster), Self: c.Self, Binary: c.Binary, Data: c.Data, Logs: c.Logs})
}

type benchCopyCmd struct {
	Listen string        `xor:"end" required:"" placeholder:"[HOST]:PORT" help:"Receive one copy here, and print its rate."`
	Into   string        `placeholder:"DIR" help:"With --listen: write it to a temporary file in this folder, and sync that."`
	To     string        `xor:"end" required:"" placeholder:"HOST:PORT" help:"Send to the machine that listens there."`
	Length time.Duration `default:"10s" help:"With --to: how long to send."`
}

func (c *benchCopyCmd) Run(ctx context.Context) error {
	if c.To != "" {
		return bench.SendCopy(ctx, c.To, c.Length)
	}
	return bench.ReceiveCopy(ctx, c.Listen, c.Into, os.Stdout)
}

type benchEchoCmd struct {
	Listen string   `required:"" placeholder:"[HOST]:PORT" help:"Answer other machines' echoes here."`
	To     []string `placeholder:"HOST:PORT" help:"Machines that listen likewise. The microseconds of each round trip to one are printed, until Ctrl-C."`
}

func (c *benchEchoCmd) Run(ctx context.Context) error {
	return bench.Echo(ctx, c.Listen, c.To, os.Stdout)
}

type benchBoardCmd struct {
	Listeners int           `default:"5000" help:"Spread over four datacenters."`
	Rate      float64       `default:"20" help:"Edits a second, from each of those datacenters in turn."`
	Length    time.Duration `default:"30s" help:"How long the edits go on."`
	Bytes     int           `default:"100" help:"The size of an edit."`
	JSON      string        `name:"json" placeholder:"OUT" help:"Write the report to this file."`
	Cluster   string        `placeholder:"FILE" help:"Use the running cluster that this cluster.json describes."`
	Dir       string        `placeholder:"DIR" help:"A fresh cluster's folder, which is kept. The default is a temporary one."`
	Port      int           `help:"The first of a fresh cluster's 500 ports. The default is any that are free."`
}

func (c *benchBoardCmd) Run(ctx context.Context) error {
	return bench.Board(ctx, bench.BoardOptions{
		Listeners: c.Listeners, Rate: c.Rate, Length: c.Length, Bytes: c.Bytes, Cluster: c.Cluster,
		Fresh: dev.Options{Dir: c.Dir, Port: c.Port}, Output: benchOutput(c.JSON),
	})
}

func benchOutput(json string) bench.Output {
	return bench.Output{JSON: json, Report: os.Stdout, Progress: os.Stderr}
}
