// Command berth runs, tries out and measures a Berth cluster. It is flags and wiring only.
package main

import (
	"context"
	"log/slog"
	"os"
	"os/signal"
	"strconv"
	"syscall"
	"time"

	"github.com/alecthomas/kong"

	"berth.dev/berth/internal/base/logqueue"
	"berth.dev/berth/internal/node/telemetry"
	"berth.dev/berth/internal/ops/dev"
)

type commands struct {
	LogFormat string     `env:"BERTH_LOG_FORMAT" enum:"text,json" default:"text" group:"Logs" help:"text or json."`
	LogLevel  slog.Level `env:"BERTH_LOG_LEVEL" default:"info" group:"Logs" help:"debug, info, warn or error."`

	Dev       devCmd       `cmd:"" help:"Run a cluster on this machine, with five datacenters by default."`
	Actor     actorCmd     `cmd:"" help:"Look at, call, list, move or destroy actors."`
	Namespace namespaceCmd `cmd:"" help:"Create, change or list namespaces."`
	Token     tokenCmd     `cmd:"" help:"Make tokens, and rotate the keys that sign them."`
	Status    statusCmd    `cmd:"" help:"Show how a cluster is, and what to do about anything that is wrong."`
	Fault     faultCmd     `cmd:"" help:"Break or mend a running 'berth dev'."`
	Bench     benchCmd     `cmd:"" help:"Run a workload, and check every answer."`
	Init      initCmd      `cmd:"" help:"Write a new cluster's configuration and identity."`
	Cert      certCmd      `cmd:"" help:"Issue, renew or check nodes' certificates."`
	Node      nodeCmd      `cmd:"" help:"Run one node; or add, remove or list them."`
	DC        dcCmd        `cmd:"" name:"dc" help:"Act on a whole datacenter."`
	Upgrade   upgradeCmd   `cmd:"" help:"Finish an upgrade to a new release."`
	Archive   archiveCmd   `cmd:"" help:"Keep the history of a datacenter's actors, in a folder or a bucket."`
	Backup    backupCmd    `cmd:"" help:"Back up a datacenter's actor state while it serves."`
	Restore   restoreCmd   `cmd:"" help:"Put actors back as they were at some time, or give those that have lost their state that of a backup."`
	Host      hostCmd      `cmd:"" help:"Host the actors of a Python program, or else the examples."`
	TestKit   testKitCmd   `cmd:"" hidden:"" help:"Run actors in memory, for the Python package's test kit."`

	Version    versionCmd    `cmd:"" help:"Print the release and the commit, as 'berth --version' does."`
	Completion completionCmd `cmd:"" help:"Print what makes a shell complete these commands."`
}

func main() {
	ctx, release := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, release) // a second signal ends the process at once
	ctx, cancel := dev.WithParent(ctx)
	defer cancel()

	var flags commands
	parser := newParser(&flags)
	completeIfAsked(parser)
	args := os.Args[1:]
	if len(args) == 0 {
		args = []string{"--help"}
	} else if args[0] == "--version" { // as a flag, every command would inherit it, and 'berth host' has its own
		args[0] = "version"
	}
	command, err := parser.Parse(args)
	parser.FatalIfErrorf(err)
	log, flush := telemetry.NewLog(os.Stderr, flags.LogFormat == "json", flags.LogLevel)
	slog.SetDefault(log)
	trustCluster(command)
	command.BindTo(ctx, (*context.Context)(nil))
	err = command.Run()
	flush()
	if err != nil {
		// A node that has failed must exit, so that it is started again, even if nobody reads why.
		time.AfterFunc(logqueue.FlushTimeout, func() { os.Exit(1) })
	}
	parser.FatalIfErrorf(err)
}

func newParser(flags *commands) *kong.Kong {
	return kong.Must(flags,
		kong.Name("berth"),
		kong.Description("Named stateful workers that exist once in the world, and are called by key from anywhere."),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true, NoExpandSubcommands: true}),
		kong.Vars{
			"dir": dev.DefaultDir, "port": strconv.Itoa(dev.DefaultPort),
			"nodes": strconv.Itoa(dev.DefaultNodesPerDC), "hosts": strconv.Itoa(dev.DefaultHostsPerDC),
		})
}
