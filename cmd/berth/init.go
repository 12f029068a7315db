package main

import (
	"errors"
	"fmt"

	"berth.dev/berth/internal/ops/provision"
)

type initCmd struct {
	Plan string `arg:"" help:"A JSON list of datacenters and their nodes' addresses."`
	Out  string `default:"cluster" help:"The folder to write, which must be missing or empty."`

	CACert string `name:"ca-cert" placeholder:"FILE" help:"Your own authority, followed by its issuers up to the root. Default: a new one."`
	CAKey  string `name:"ca-key" placeholder:"FILE" help:"Its key, which is not copied. Without it, each node gets a request for you to sign."`
}

func (*initCmd) Help() string {
	return `The plan lists 1 to 32 datacenters, each with one node or at least three:

    {"datacenters": [
       {"name": "us-east", "nodes": [{"address": "10.0.0.1:7701", "http": "10.0.0.1:7700"}, ...]},
       ...],
     "round_trips_ms": {"us-east": {"us-west": 65, ...}, ...}}

Round trips are optional; without them, list the most central datacenter first. So are "namespaces", and "shards",
which can never change: the default is 20 for each node of the largest datacenter, up to 256, and 4 if that has one node.
Keep it a multiple of the nodes.
The five most central datacenters vote, unless "voters" names two to five.
With "standby": false, the state of those namespaces is not copied to a second datacenter.

"http" is served under TLS unless it is on loopback. Start it with http:// or https:// to say otherwise. List under
"hosts" any names that all nodes answer to, such as a load balancer's.`
}

func (c *initCmd) Run() error {
	plan, err := provision.ReadPlan(c.Plan)
	if err != nil {
		return err
	}
	if c.CAKey != "" && c.CACert == "" {
		return errors.New("--ca-key needs --ca-cert")
	}
	plan.Signer = provision.Signer{Cert: c.CACert, Key: c.CAKey}
	manifest, err := plan.Init(c.Out)
	if err != nil {
		return err
	}
	if c.CACert != "" && c.CAKey == "" {
		fmt.Printf("First have your authority sign each node's %s, and save that beside it as %s.\n", provision.RequestFile, provision.CertFile)
	}
	fmt.Printf(`Wrote a folder for each of %d nodes in %s. Copy each to its machine, and there run:

  berth node --config %[3]s --create    once, and never again
  berth node --config %[3]s

Hosts and clients need %[4]s, and a token: berth token --dir %[2]s --help
Keep the authority's key and %[5]s off the nodes.
`, len(manifest.Processes), c.Out, provision.ConfigPath("", "NAME"), provision.CAFile, provision.SignerFile)
	return nil
}
