package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/alecthomas/kong"
	"github.com/posener/complete"
	"github.com/willabides/kongplete"

	"berth.dev/berth/internal/ops/cli"
)

// completionTime bounds how long a Tab waits. It outlasts a status that waits for a node.
const completionTime = 2 * time.Second

// Each shell is told to run berth itself, with the line so far in COMP_LINE.
var completionScripts = map[string]string{
	"bash": "complete -o default -C berth berth",
	"zsh":  "autoload -U +X bashcompinit && bashcompinit\ncomplete -o default -C berth berth",
	"fish": "complete -c berth -f -a '(env COMP_LINE=(commandline -cp) berth)'",
}

// A shell puts a completion on the command line as it is, and keys are anyone's to choose.
var plainWord = regexp.MustCompile(`^[\w./@+,-]+$`)

type completionCmd struct {
	Shell string `arg:"" enum:"bash,zsh,fish" help:"bash, zsh or fish."`
}

func (*completionCmd) Help() string {
	return `It completes commands and flags, and a running cluster's datacenters, actor names and keys. With berth on your PATH, add one of these:

  source <(berth completion bash)   # to ~/.bashrc
  source <(berth completion zsh)    # to ~/.zshrc, after compinit
  berth completion fish | source    # to ~/.config/fish/config.fish`
}

func (c *completionCmd) Run() error {
	_, err := fmt.Println(completionScripts[c.Shell])
	return err
}

// completeIfAsked prints completions and exits, if it is a shell that runs this process for them.
func completeIfAsked(parser *kong.Kong) {
	kongplete.Complete(parser, kongplete.WithPredictors(map[string]complete.Predictor{
		"dir": complete.PredictDirs("*"),
		"dc": fromCluster(func(ctx context.Context, s *cli.Session, _ cli.Actor) (names []string) {
			s.DC = "" // it may be the word that is half typed
			cluster, _ := s.Cluster(ctx)
			for _, d := range cluster.Datacenters {
				names = append(names, d.Name)
			}
			return names
		}),
		"name": fromCluster(func(ctx context.Context, s *cli.Session, typed cli.Actor) []string {
			names, _ := s.Names(ctx, typed.Namespace)
			return names
		}),
		"key": fromCluster(func(ctx context.Context, s *cli.Session, typed cli.Actor) (keys []string) {
			page, _ := s.Actors(ctx, typed, cli.Paging{Limit: 200})
			for _, a := range page.Actors {
				keys = append(keys, a.Key)
			}
			return keys
		}),
	}))
}

// fromCluster asks the cluster that the line names. One that does not answer completes nothing.
func fromCluster(predict func(context.Context, *cli.Session, cli.Actor) []string) complete.PredictFunc {
	return func(args complete.Args) []string {
		ctx, cancel := context.WithTimeout(context.Background(), completionTime)
		defer cancel()
		words := strings.Fields(strings.ReplaceAll(os.Getenv("COMP_LINE"), "=", " "))
		flag := func(name string) string {
			if i := slices.Index(words, name); i >= 0 && i+1 < len(words) {
				return words[i+1]
			}
			return ""
		}
		flags := sessionFlags{URL: flag("--url"), Dir: flag("--dir"), DC: flag("--dc")}
		namespace := cmp.Or(flag("--namespace"), flag("-n"), os.Getenv("BERTH_NAMESPACE"), "default")
		found := predict(ctx, flags.session(), cli.Actor{Namespace: namespace, Name: args.LastCompleted, Key: args.Last})
		return slices.DeleteFunc(found, func(word string) bool { return !plainWord.MatchString(word) })
	}
}
