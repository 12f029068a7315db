package main

import (
	"context"
	"errors"
	"os"
	"slices"

	"golang.org/x/term"

	"berth.dev/berth/internal/ops/archive"
	"berth.dev/berth/internal/ops/cli"
)

type exportArgs struct {
	keyArgs
	From []string `sep:"none" placeholder:"FILE|PLACE" help:"Take it from this backup or archive, and not from a cluster. If this is repeated, the newest state is taken."`
	At   *moment  `placeholder:"TIME" help:"Take the state that an archive has as of this time, such as 2027-01-05T09:00:00Z."`
	keyFlag
	Rate float64 `default:"inf" help:"At most so many megabytes a second. In any case it takes only the time that calls leave."`
}

func (a *exportArgs) run(ctx context.Context, s *cli.Session, actor cli.Actor) error {
	switch {
	case a.Rate <= 0:
		return errNoRate
	case isTerminal(os.Stdout):
		return errors.New("an export is not text: send the standard output to a file")
	case a.At != nil || slices.ContainsFunc(a.From, archive.IsPlace):
		archives, err := a.open(a.From)
		if err != nil {
			return err
		}
		return s.ExportAt(ctx, actor, archives, a.At.millis())
	case len(a.From) > 0:
		return s.ExportFrom(actor, a.From)
	}
	return s.Export(ctx, actor, a.Rate)
}

type importArgs struct {
	keyArgs
	Home string `predictor:"dc" placeholder:"DC" help:"Where to create the actor. Default: the datacenter that is asked."`
}

func (a *importArgs) run(ctx context.Context, s *cli.Session, actor cli.Actor) error {
	if isTerminal(os.Stdin) {
		return errors.New("give it an export on the standard input")
	}
	return s.Import(ctx, actor, "-", a.Home)
}

func isTerminal(f *os.File) bool { return term.IsTerminal(int(f.Fd())) }
