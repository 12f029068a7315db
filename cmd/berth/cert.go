package main

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"berth.dev/berth/internal/cluster"
	"berth.dev/berth/internal/net/pki"
	"berth.dev/berth/internal/node"
	"berth.dev/berth/internal/ops/provision"
	"berth.dev/berth/internal/wire"
)

type certCmd struct {
	Issue     certIssueCmd     `cmd:"" help:"Give one node a new key and certificate, for the first time or to renew it."`
	Check     certCheckCmd     `cmd:"" help:"Say whether a node would take its certificate files, and when they expire."`
	Authority certAuthorityCmd `cmd:"" help:"Make a new authority, to replace a cluster's."`
}

type certIssueCmd struct {
	Node   string   `arg:"" help:"The node's name."`
	Dir    string   `default:"cluster" help:"The folder that 'berth init' wrote."`
	DC     string   `name:"dc" help:"The node's datacenter, if the folder does not list the node."`
	Host   []string `placeholder:"NAME" help:"A name or address for its HTTPS, besides the one that the folder lists."`
	Days   uint16   `default:"3650" help:"How long it lasts, unless the authority ends sooner."`
	CACert string   `name:"ca-cert" and:"ca" placeholder:"FILE" help:"Sign with this authority, and not the folder's."`
	CAKey  string   `name:"ca-key" and:"ca" placeholder:"FILE" help:"Its key."`
}

func (c *certIssueCmd) Run() error {
	manifest, err := provision.ReadManifest(filepath.Join(c.Dir, provision.ManifestFile))
	if err != nil {
		return err
	}
	subject, listed := manifest.Subject(c.Node)
	subject.Datacenter, subject.Hosts = cmp.Or(subject.Datacenter, c.DC), append(subject.Hosts, c.Host...)
	switch {
	case c.Days == 0:
		return errors.New("--days must be at least 1, or the certificate has expired before its node reads it")
	case !listed && c.DC == "":
		return fmt.Errorf("%s lists no node named %q: for a new one, give its datacenter with --dc", c.Dir, c.Node)
	case c.DC != "" && c.DC != subject.Datacenter:
		return fmt.Errorf("%s is in %s, and a node never changes its datacenter", c.Node, subject.Datacenter)
	case !wire.ValidName(c.Node) || c.Node[0] == '.' || !wire.ValidName(subject.Datacenter):
		return errors.New("a name is 1 to 64 letters, digits, dots, dashes or underscores")
	}
	signer := cmp.Or(provision.Signer{Cert: c.CACert, Key: c.CAKey}, provision.SignerIn(c.Dir))
	if err := signer.Certify(c.Dir, subject, min(pki.Life, time.Duration(c.Days)*24*time.Hour)); err != nil {
		return err
	}
	fmt.Printf("Wrote a key and certificate in %s. Copy its .pem files to the node, which takes them up within seconds.\n",
		filepath.Join(c.Dir, c.Node))
	return nil
}

type certCheckCmd struct {
	Config string `required:"" placeholder:"FILE" help:"The node's file."`
}

func (c *certCheckCmd) Run() error {
	config, err := cluster.LoadConfig(c.Config)
	if err != nil {
		return err
	}
	credentials, err := node.Credentials(config)
	if err != nil {
		return err
	}
	fmt.Printf("The certificates of %s are good until %s.\n", config.Name, credentials.Expires().Format(time.DateOnly))
	return nil
}

type certAuthorityCmd struct {
	Out string `arg:"" help:"The folder to write it in."`
}

func (c *certAuthorityCmd) Run() error {
	signer, err := provision.NewSigner(c.Out)
	if err == nil {
		fmt.Printf("Wrote %s and %s. Have everyone trust it before it signs anything.\n", signer.Cert, signer.Key)
	}
	return err
}
