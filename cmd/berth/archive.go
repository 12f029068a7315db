package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"berth.dev/berth/internal/ops/archive"
	"berth.dev/berth/internal/ops/cli"
	"berth.dev/berth/internal/wire"
)

type archiveCmd struct {
	sessionFlags
	Place string        `arg:"" help:"A folder, or s3://BUCKET/PREFIX. The datacenters of a cluster may share one."`
	Every time.Duration `default:"1m" help:"How often to store the actors that have changed."`
	Keep  days          `default:"30d" placeholder:"30d" help:"How far back actors can be restored. Older history is removed."`
	Once  bool          `help:"Make one pass, and end."`
	keyFlag
}

func (c *archiveCmd) Run(ctx context.Context) error {
	if c.Every <= 0 {
		return errors.New("--every must be above 0")
	}
	place, err := archive.OpenPlace(c.Place)
	if err != nil {
		return err
	}
	path, err := c.path()
	if err != nil {
		return err
	}
	if made, err := archive.MakeKey(ctx, path, place); err != nil {
		return err
	} else if made {
		fmt.Fprintf(os.Stderr, "Made a key, in %s. Keep a copy away from this machine: without it, nothing can be restored.\n", path)
	}
	key, err := archive.ReadKey(path)
	if err != nil {
		return err
	}
	if c.Once {
		c.Every = 0
	}
	http.DefaultTransport.(*http.Transport).MaxIdleConnsPerHost = cli.MaxOffers // or most questions would need a new connection
	s := c.session()
	return s.End(s.Archive(ctx, archive.Archive{Place: place, Key: key}, c.Every, time.Duration(c.Keep)))
}

// days is a duration that may also be given in days.
type days time.Duration

func (d *days) UnmarshalText(text []byte) error {
	duration, err := time.ParseDuration(string(text))
	if number, inDays := strings.CutSuffix(string(text), "d"); inDays {
		var n float64
		n, err = strconv.ParseFloat(number, 64)
		duration = time.Duration(math.Min(n*24*float64(time.Hour), float64(maxRound)))
	}
	if *d = days(duration); err != nil || duration < time.Second {
		return fmt.Errorf("%q is not a length of time of a second or more, such as 30d or 12h", text)
	}
	return nil
}

// moment is a time that has passed. It must have a zone, or it would be another on another machine.
type moment struct{ at time.Time }

func (m *moment) UnmarshalText(text []byte) (err error) {
	typed := strings.ToUpper(strings.Replace(strings.TrimSpace(string(text)), " ", "T", 1))
	if m.at, err = time.Parse(time.RFC3339, typed); err != nil {
		m.at, err = time.Parse("2006-01-02T15:04Z07:00", typed)
	}
	switch {
	case err != nil || m.at.UnixMilli() <= 0:
		return fmt.Errorf("%q is not a date and a time with its zone, such as 2027-01-05T09:00:00Z", text)
	case time.Until(m.at) > time.Minute:
		return fmt.Errorf("%s is yet to come: it is now %s", text, time.Now().UTC().Format(time.RFC3339))
	}
	return nil
}

func (m *moment) millis() uint64 {
	if m == nil {
		return archive.Latest
	}
	return wire.Millis(m.at)
}

type keyFlag struct {
	KeyFile string `name:"key" env:"BERTH_ARCHIVE_KEY_FILE" placeholder:"FILE" help:"The archive's key, an age identity. 'berth archive' makes one if there is none. Default: berth/archive.key in your configuration folder."`
}

func (f *keyFlag) path() (string, error) {
	if f.KeyFile != "" {
		return f.KeyFile, nil
	}
	dir, err := os.UserConfigDir()
	if err != nil {
		return "", fmt.Errorf("name the archive's key with --key: %w", err)
	}
	return filepath.Join(dir, "berth", "archive.key"), nil
}

func (f *keyFlag) open(places []string) (archives []archive.Archive, _ error) {
	if len(places) == 0 {
		return nil, errors.New("name an archive with --from")
	}
	for _, name := range places {
		place, err := archive.OpenPlace(name)
		if err != nil {
			return nil, err
		}
		if !archive.IsPlace(name) {
			return nil, fmt.Errorf("%q is not an archive's folder, and nothing else will do here", name)
		}
		archives = append(archives, archive.Archive{Place: place})
	}
	path, err := f.path()
	if err != nil {
		return nil, err
	}
	key, err := archive.ReadKey(path)
	for i := range archives {
		archives[i].Key = key
	}
	return archives, err
}

type historyArgs struct {
	keyArgs
	From []string `required:"" sep:"none" placeholder:"PLACE" help:"The archive. Repeat this if datacenters have places of their own."`
	keyFlag
}

func (a *historyArgs) run(ctx context.Context, s *cli.Session, actor cli.Actor) error {
	archives, err := a.open(a.From)
	if err != nil {
		return err
	}
	return s.History(ctx, actor, archives)
}

// rewindFlags are those of a restore that only an archive allows.
type rewindFlags struct {
	At        *moment  `group:"From an archive" placeholder:"TIME" help:"Put actors back as they were then, such as 2027-01-05T09:00:00Z. Those that have been destroyed since are made again, under new IDs."`
	Undo      *moment  `group:"From an archive" placeholder:"TIME" help:"Undo the restores with --at or --undo since then. Each prints its time. Actors that they made are destroyed."`
	Namespace string   `group:"From an archive" short:"n" help:"Only this namespace's actors. With --prefix or --only, the default is $$BERTH_NAMESPACE, or else default."`
	Prefix    []string `group:"From an archive" sep:"none" placeholder:"NAME[/KEY-PREFIX]" help:"Only the actors of this name whose keys start so. It may be repeated."`
	Only      []string `group:"From an archive" sep:"none" placeholder:"NAME/KEY" help:"Only this actor. It may be repeated."`
	WrittenBy *uint64  `group:"From an archive" name:"written-by-version" placeholder:"VERSION" help:"Only the actors that hosts of this version have written since that time."`
	DryRun    bool     `group:"From an archive" help:"Only list what --at or --undo would do."`
	keyFlag   `group:"From an archive"`
}

func (f *rewindFlags) given() bool {
	return f.At != nil || f.Undo != nil || f.Namespace != "" || len(f.Prefix)+len(f.Only) > 0 || f.WrittenBy != nil || f.DryRun
}

// choice refuses an empty name, which is most likely an unset variable and must not stand for every actor.
func (f *rewindFlags) choice() (choice cli.Choice, _ error) {
	namespace := cmp.Or(f.Namespace, os.Getenv("BERTH_NAMESPACE"), "default")
	if !wire.ValidName(namespace) {
		return choice, fmt.Errorf("no namespace can be named %q", namespace)
	}
	for _, prefix := range f.Prefix {
		name, key, _ := strings.Cut(prefix, "/")
		if !wire.ValidName(name) {
			return choice, fmt.Errorf("--prefix takes NAME or NAME/KEY-PREFIX, and %q is neither", prefix)
		}
		choice.Prefixes = append(choice.Prefixes, wire.JoinKey(namespace, name, key))
	}
	for _, actor := range f.Only {
		name, key, _ := strings.Cut(actor, "/")
		if !wire.ValidName(name) || !wire.ValidKey(key) {
			return choice, fmt.Errorf("--only takes NAME/KEY, and %q is not that", actor)
		}
		choice.Keys = append(choice.Keys, wire.JoinKey(namespace, name, key))
	}
	if f.Namespace != "" && len(f.Prefix)+len(f.Only) == 0 {
		choice.Prefixes = []string{namespace + "/"}
	}
	return choice, nil
}

func (c *restoreCmd) fromArchives(ctx context.Context, s *cli.Session, pace cli.Pace, asNew cli.AsNew) error {
	f := &c.From.rewindFlags
	switch {
	case len(c.From.Overwrite) > 0:
		return errors.New("--overwrite is for a backup's file: to put one actor back from an archive, use --at and --only")
	case f.Undo != nil && (f.At != nil || f.WrittenBy != nil || asNew.Always):
		return errors.New("--undo takes none of --at, --written-by-version and --as-new")
	case f.At == nil && f.Undo == nil && (f.DryRun || f.WrittenBy != nil):
		return errors.New("--dry-run and --written-by-version need --at")
	}
	choice, err := f.choice()
	if err != nil {
		return err
	}
	archives, err := f.open(c.From.Files)
	if err != nil {
		return err
	}
	if f.At == nil && f.Undo == nil {
		return s.RestoreNewest(ctx, archives, choice, pace, asNew)
	}
	return s.Rewind(ctx, archives, cli.Rewind{
		Choice: choice, At: cmp.Or(f.At, f.Undo).millis(), Undo: f.Undo != nil, WrittenBy: f.WrittenBy, DryRun: f.DryRun,
		Pace: pace, AsNew: asNew, ProgressBar: isTerminal(os.Stderr),
		Confirm: func(plan string) error {
			return (&vouchFlags{Yes: c.From.Yes}).confirm("restore", strings.ReplaceAll(plan, "%", "%%"))
		},
	})
}
