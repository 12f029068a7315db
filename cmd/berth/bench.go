package main

import (
	"context"
	"os"
	"time"

	"berth.dev/berth/internal/bench"
	"berth.dev/berth/internal/bench/workload"
	"berth.dev/berth/internal/dev"
	"berth.dev/berth/internal/memory"
)

type benchCmd struct {
	Load  benchRunCmd   `cmd:"" name:"run" default:"withargs" help:"Run a workload: 'berth bench FILE' for short. 'berth bench run --help' lists the flags."`
	Board benchBoardCmd `cmd:"" help:"Have thousands of WebSockets listen to one actor, and check every delivery."`
	Merge benchMergeCmd `cmd:"" help:"Check and report on a run from its generators' parts."`
}

type benchRunCmd struct {
	File        string  `arg:"" help:"The workload: see workloads/README.md."`
	Scale       float64 `default:"1" help:"Multiplies the population and the rates. 0.01 suits a small machine."`
	JSON        string  `name:"json" placeholder:"OUT" help:"Write the whole report to this file."`
	HTTP        bool    `name:"http" help:"Send the load over HTTP, and not through the Go client."`
	Concurrency int     `placeholder:"N" help:"Requests under way from each origin in setup and in the sweep. The default is 512 to 8192, by the population."`
	Cluster     string  `placeholder:"FILE" help:"Use the running cluster that this cluster.json describes."`
	Part        string  `placeholder:"DIR" help:"Save the record here, for 'berth bench merge'."`

	Dir        string `group:"A fresh cluster" placeholder:"DIR" help:"Its folder, which is kept. The default is a temporary one."`
	Port       int    `group:"A fresh cluster" help:"The first of at most 500 ports. The default is any that are free."`
	NodesPerDC int    `group:"A fresh cluster" name:"nodes-per-dc" placeholder:"3" help:"1, or 3 to 16."`
	Shards     int    `group:"A fresh cluster" placeholder:"N" help:"The default is four for each node of a datacenter."`
	HostsPerDC int    `group:"A fresh cluster" name:"hosts-per-dc" placeholder:"2" help:"Host processes in each datacenter."`

	NodeMemory memory.Size `group:"A fresh cluster" placeholder:"4GiB" help:"Each node's memory budget. By default the nodes share half of the machine's memory."`
	HostMemory memory.Size `group:"A fresh cluster" placeholder:"2GiB" help:"Each host's memory budget. By default the hosts share a quarter of the machine's memory."`

	Name    string        `group:"One of several generators" name:"run" placeholder:"NAME" help:"The run's name, new to the cluster and the same for all."`
	StartAt time.Time     `group:"One of several generators" placeholder:"TIME" help:"Time 0, in RFC 3339. It must leave room for everyone's setup."`
	Origins []workload.DC `group:"One of several generators" placeholder:"DC" help:"The datacenters whose load this one sends. The default is all."`
	Share   bench.Share   `group:"One of several generators" placeholder:"N/OF" help:"Which share of those datacenters' load it sends."`
}

func (c *benchRunCmd) Run(ctx context.Context) error {
	return bench.Run(ctx, bench.Options{
		File: c.File, Scale: c.Scale, HTTP: c.HTTP, Concurrency: c.Concurrency, Cluster: c.Cluster,
		Fresh: dev.Options{Dir: c.Dir, Port: c.Port, NodesPerDC: c.NodesPerDC, Shards: c.Shards, HostsPerDC: c.HostsPerDC, NodeMemory: c.NodeMemory, HostMemory: c.HostMemory},
		Name:  c.Name, StartAt: c.StartAt, PartDir: c.Part, Slice: bench.Slice{Origins: c.Origins, Share: c.Share},
		Output: benchOutput(c.JSON),
	})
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

type benchMergeCmd struct {
	Parts []string      `arg:"" name:"dir" help:"The --part folder of each generator."`
	Skew  time.Duration `default:"5ms" help:"The most by which any two generators' clocks differed."`
	JSON  string        `name:"json" placeholder:"OUT" help:"Write the whole report to this file."`
}

func (c *benchMergeCmd) Run() error { return bench.Merge(c.Parts, c.Skew, benchOutput(c.JSON)) }

func benchOutput(json string) bench.Output {
	return bench.Output{JSON: json, Report: os.Stdout, Progress: os.Stderr}
}
