package main

import "context"

type dcAddCmd struct {
	DC     string `arg:"" name:"file-or-name" help:"A JSON file with the datacenter's name and nodes. Under 'berth dev', just its name."`
	NoWait bool   `help:"Return once the folders are written, and not once the datacenter serves."`
	vouchFlags
}

func (*dcAddCmd) Help() string {
	return `The file describes one datacenter as a plan for "berth init" does:

    {"name": "eu-west", "nodes": [{"address": "10.1.0.1:7701", "http": "10.1.0.1:7700"}, ...]}

This writes a folder for each of its nodes, and then waits until they serve. It needs every other datacenter that is not
lost, and is safe to stop and repeat. The second datacenter gets a vote. Any later one gets none until "berth dc voters".`
}

func (c *dcAddCmd) Run(ctx context.Context) error {
	const risk = `Once you %[1]s a datacenter, it gets every actor's key, and may become the
standby of any namespace that has one and lists no datacenters. If the cluster has one datacenter now, all of that state is copied there.`
	if err := c.confirm("add", risk); err != nil {
		return err
	}
	s := c.session()
	name, err := s.AddDatacenter(ctx, c.DC)
	if err == nil && !c.NoWait {
		err = s.AwaitDatacenter(ctx, name)
	}
	return s.End(err)
}

type dcVotersCmd struct {
	DCs []string `arg:"" name:"dc" help:"The two to five datacenters that are to vote."`
	vouchFlags
}

func (*dcVotersCmd) Help() string {
	return `Nothing pauses, but until the change ends, creates are slower and need a majority of both the old voters and the new.
It needs every datacenter that is not lost. It is safe to stop and repeat. To call a change off, name the old voters.`
}

func (c *dcVotersCmd) Run(ctx context.Context) error {
	s := c.session()
	return s.End(s.ChangeVoters(ctx, c.DCs))
}

type dcRetireCmd struct {
	DC string `arg:"" name:"dc" help:"The datacenter to take out."`
	vouchFlags
}

func (*dcRetireCmd) Help() string {
	return `This evacuates the datacenter, gives its vote to another, and removes its nodes. One that has been declared lost only loses
its vote and its nodes. It needs every datacenter that is not lost, of which two must stay. It is safe to stop and repeat.
Until its last step, "berth dc evacuate DC --cancel" calls it off.`
}

func (c *dcRetireCmd) Run(ctx context.Context) error {
	const risk = `The actors of %[1]s will move to other datacenters, and its nodes will then stop for good. Send its callers elsewhere first.
Its name can never be used again.`
	if err := c.confirm(c.DC, risk); err != nil {
		return err
	}
	s := c.session()
	return s.End(s.Retire(ctx, c.DC))
}
