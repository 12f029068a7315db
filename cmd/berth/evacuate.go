package main

import (
	"context"
	"fmt"
)

type dcEvacuateCmd struct {
	DC     string `arg:"" name:"dc" help:"The datacenter to empty."`
	Cancel bool   `help:"Stop, and let it take actors again. Nothing moves back."`
	vouchFlags
}

func (*dcEvacuateCmd) Help() string {
	return `Each actor moves to the nearest datacenter that may run it, and new ones are created there. Other homes take another standby.
The datacenter goes on taking calls, and keeps its vote. It is safe to stop and repeat this: what has begun goes on until --cancel.`
}

func (c *dcEvacuateCmd) Run(ctx context.Context) error {
	s := c.session()
	if c.Cancel {
		return s.End(s.CancelEvacuation(ctx, c.DC))
	}
	if err := s.Evacuate(ctx, c.DC); err != nil {
		return s.End(err)
	}
	fmt.Fprintf(s.Notes, "It may be switched off. Should another be declared lost meanwhile, that one's actors wait until %s is back or is declared lost.\n"+
		"Afterwards, run `berth dc evacuate %[1]s --cancel`.\n", c.DC)
	return nil
}
