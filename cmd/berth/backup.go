package main

import (
	"context"
	"errors"
	"net/http"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/alecthomas/kong"

	"berth.dev/berth/internal/ops/archive"
	"berth.dev/berth/internal/ops/backup"
	"berth.dev/berth/internal/ops/cli"
)

const maxRound = 100 * 365 * 24 * time.Hour

var errNoRate = errors.New("a rate must be above 0")

type backupCmd struct {
	sessionFlags
	Take struct {
		File  string        `arg:"" help:"Where to write it, or - for the standard output."`
		Rate  float64       `default:"inf" help:"At most so many megabytes a second. In any case it takes only the time that calls leave."`
		Round time.Duration `default:"24h" help:"At least how long it takes to back up all datacenters. Actors that moved away this recently are read from their new homes."`
	} `cmd:"" default:"withargs" help:"Back up the actors that are homed in the node's datacenter, or have just left it. This is the default."`
	Verify struct {
		File string `arg:"" help:"The backup, or - for the standard input."`
	} `cmd:"" help:"Check that a backup is whole, and say what it holds."`
	Salvage struct {
		Folders []string `arg:"" name:"folder" help:"One that a node has set aside, or the data folder of a node that is stopped."`
		To      string   `required:"" placeholder:"DIR" help:"Where to write the backups, one for each shard."`
	} `cmd:"" help:"Make backups from a node's files, with no cluster."`
	Discard struct {
		Datacenter string        `arg:"" predictor:"dc" help:"The datacenter that has set them aside."`
		OlderThan  time.Duration `required:"" placeholder:"DURATION" help:"Only those that were set aside at least so long ago. Give the time since you salvaged them, or 0s for all."`
		Namespace  string        `short:"n" help:"Only this namespace's. Default: those of all."`
		Yes        bool          `help:"Do not ask for confirmation."`
	} `cmd:"" help:"Erase the copies of actors that a datacenter has set aside. They may have writes that their actors lack, so salvage them first."`
}

func (c *backupCmd) Run(ctx context.Context, command *kong.Context) error {
	s := c.session()
	switch {
	case command.Selected().Name == "verify":
		return s.Verify(c.Verify.File)
	case command.Selected().Name == "salvage":
		return s.Salvage(ctx, c.Salvage.Folders, c.Salvage.To)
	case command.Selected().Name == "discard":
		return s.End(c.discard(ctx, s))
	case c.Take.Rate <= 0:
		return errNoRate
	case c.Take.Round < 0 || c.Take.Round > maxRound:
		return errors.New("a round must be between 0 and 100 years long")
	}
	options := backup.Options{Round: c.Take.Round}
	return s.End(s.Backup(ctx, c.Take.File, c.Take.Rate, options))
}

func (c *backupCmd) discard(ctx context.Context, s *cli.Session) error {
	const risk = "This cannot be undone. A copy that %[1]s has set aside may be all that is left of some answered writes."
	d := c.Discard
	if d.OlderThan < 0 || d.OlderThan > maxRound/2 {
		return errors.New("--older-than must be between 0 and 50 years")
	}
	if err := (&vouchFlags{Yes: d.Yes}).confirm(d.Datacenter, risk); err != nil {
		return err
	}
	return s.Discard(ctx, d.Datacenter, d.Namespace, d.OlderThan)
}

type restoreCmd struct {
	sessionFlags
	From struct {
		Files  []string `arg:"" name:"file" help:"The backups, in any order, or - for the standard input. Or else the places of archives."`
		Rate   float64  `default:"32" help:"At most so many megabytes a second."`
		Actors float64  `default:"10000" help:"At most so many actors a second."`

		rewindFlags

		// Overwrite undoes a program's mistake in an actor that is otherwise well. It is off by default because it discards acknowledged writes.
		// Give it only for actors whose present state is wrong (journal/opt-ins.md).
		Overwrite []string `sep:"none" placeholder:"NAMESPACE/NAME/KEY" help:"Restore only this actor, and discard whatever state it has now. It may be repeated."`

		// AsNew brings back the state of destroyed actors, under new IDs. It is off by default because a restore would then undo every destroy
		// since the backup. Give it after destroys that were a mistake (journal/opt-ins.md).
		AsNew bool              `help:"Treat a backup of this cluster like another's: make a new actor for each of its keys that has none."`
		Home  map[string]string `placeholder:"OLD=NEW" help:"Make the new actors whose home was OLD in the datacenter NEW. It may be repeated. Default: the node's datacenter."`
		Yes   bool              `help:"Do not ask before making new actors, or before putting actors back."`

		// SkipFailed lets a migration end without some of its actors. It is off by default because the others' calls may create empty ones
		// in their place, which shuts their state out. Give it for a kind that the new cluster is not to have (journal/importing.md).
		SkipFailed bool `help:"Make the new actors that have alarms or tasks even if others of their namespace cannot be made."`
	} `cmd:"" default:"withargs" help:"Restore a backup's actors that have lost their state, and written none since. Those of a home that was declared lost come to the node's datacenter, and fail if it has never had a host of their kind. One that already has a new home is restored there. The actors of another cluster become new ones. With --at, put actors back as an archive has them, whatever they have now. This is the default."`
	// The hold on older state keeps actors from writing, which would shut out a newer backup. It is off by default because they then serve
	// nobody until an operator acts. Leave it on if that is better than going on from older state. The gain was not measured
	// (journal/backup.md, journal/bugs/hold-comes-too-late.md).
	Hold    struct{} `cmd:"" help:"Also hold actors whose disks go back in time, until they are restored. Those that lose all of their state are held without this."`
	Release struct {
		Datacenter string `arg:"" optional:"" help:"Accept only the losses of this datacenter. The default is those of all."`
		// Afresh brings back actors that have no hook, and those whose alarms were lost. It is off by default because a hook that writes shuts
		// its actor's backup out. Give it once every backup has been restored. The gain was not measured (journal/bugs/lost-alarm-wakes-nobody.md).
		Afresh bool `help:"Also let an actor with no state and no hook for lost state start empty, and wake every affected actor once, so that its hook can set its alarms again. Those that have no home come to the node's datacenter, or else to one that runs their kind."`
	} `cmd:"" help:"End the hold, and accept the losses so far: actors that were not restored go on with older state, or with none."`
}

func (c *restoreCmd) Run(ctx context.Context, command *kong.Context) error {
	s := c.session()
	switch verb := command.Selected().Name; {
	case verb != "from":
		return s.End(s.Hold(ctx, verb == "hold", c.Release.Afresh, c.Release.Datacenter))
	case c.From.Rate <= 0 || c.From.Actors <= 0:
		return errNoRate
	case len(c.From.Overwrite) > 0 && len(c.From.Files) > 1:
		return errors.New("--overwrite takes one file")
	case len(c.From.Overwrite) > 0 && (c.From.AsNew || len(c.From.Home) > 0):
		return errors.New("--overwrite makes no new actors, so it takes neither --as-new nor --home")
	}
	http.DefaultTransport.(*http.Transport).MaxIdleConnsPerHost = cli.MaxOffers // or most would need a new connection
	pace := cli.Pace{Megabytes: c.From.Rate, Actors: c.From.Actors}
	asNew := cli.AsNew{Always: c.From.AsNew, Homes: c.From.Home, SkipFailed: c.From.SkipFailed, Confirm: c.confirm}
	if c.From.given() || slices.ContainsFunc(c.From.Files, archive.IsPlace) {
		return s.End(c.fromArchives(ctx, s, pace, asNew))
	}
	if len(c.From.Overwrite) > 0 {
		return s.End(s.Overwrite(ctx, c.From.Files[0], c.From.Overwrite, pace))
	}
	return s.End(s.Restore(ctx, c.From.Files, pace, asNew))
}

// confirm asks only a person, who may have named the wrong cluster. Nothing that exists is at risk.
func (c *restoreCmd) confirm(cluster string) error {
	flags := vouchFlags{Yes: c.From.Yes || c.From.AsNew || !isTerminal(os.Stdin)}
	return flags.confirm("restore", "The backup is of another cluster, "+strings.ReplaceAll(cluster, "%", "%%")+
		". If you %[1]s it, each of its keys that has no actor here gets a new one, whose alarms will ring.")
}
