package main

import (
	"context"
	"fmt"
	"os"

	"golang.org/x/term"

	"berth.dev/berth/internal/base/release"
)

type versionCmd struct{}

func (versionCmd) Run() error {
	_, err := fmt.Println("berth", release.String())
	return err
}

type upgradeCmd struct {
	Finish upgradeFinishCmd `cmd:"" help:"Turn on what the new release adds, once every node runs it. There is no way back."`
}

type upgradeFinishCmd struct {
	sessionFlags
	Yes bool `help:"Do not ask for confirmation. It is asked only at a terminal."`
}

func (*upgradeFinishCmd) Help() string {
	return `Until this is run, the cluster behaves as the last release did, and any node can go back to that. It changes nothing
unless every node answers and runs the new release, but for those of a datacenter that has been declared lost. It is safe to repeat.`
}

func (c *upgradeFinishCmd) Run(ctx context.Context) error {
	const risk = `After "berth upgrade %[1]s", no node can go back to the last release.`
	asking := vouchFlags{Yes: c.Yes || !term.IsTerminal(int(os.Stdin.Fd()))}
	if err := asking.confirm("finish", risk); err != nil {
		return err
	}
	s := c.session()
	return s.End(s.FinishUpgrade(ctx))
}
