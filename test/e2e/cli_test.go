package e2e

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"berth.dev/berth/client"
	"berth.dev/berth/internal/node/httpapi"
	"berth.dev/berth/internal/node/status"
)

// run runs a command, which must exit with the given code, and returns its standard output.
func (w *world) run(code int, line string) string {
	w.Helper()
	got, out, notes := w.try(line)
	if got != code {
		w.Fatalf("berth %s exited with %d; want %d\n%s%s", line, got, code, out, notes)
	}
	return out
}

func (w *world) try(line string) (code int, out, notes string) {
	w.Helper()
	command := exec.CommandContext(w.ctx, binary, append(strings.Fields(line), "--dir", w.options.Dir)...)
	var stdout, stderr strings.Builder
	command.Stdout, command.Stderr = &stdout, &stderr
	if err := command.Run(); !errors.As(err, new(*exec.ExitError)) {
		w.must(err)
	}
	return command.ProcessState.ExitCode(), stdout.String(), stderr.String()
}

func decoded[T any](w *world, text string) (v T) {
	w.Helper()
	w.must(json.Unmarshal([]byte(text), &v))
	return v
}

// statusOnce asks a datacenter for the status until its problems start with the given words, one each.
func (w *world) statusOnce(dc string, problems ...string) (s status.Status) {
	w.Helper()
	defer func() {
		if w.Failed() {
			w.Logf("the last problems were %+v", s.Problems)
		}
	}()
	w.until(fmt.Sprintf("%s has the problems %q", dc, problems), func() bool {
		code, out, _ := w.try("status --json --dc " + dc)
		s = decoded[status.Status](w, out)
		if grave := slices.ContainsFunc(s.Problems, func(p status.Problem) bool { return p.Severity == status.Error }); code != map[bool]int{true: 7}[grave] {
			w.Errorf("berth status exited with %d for the problems %+v", code, s.Problems)
		}
		return slices.EqualFunc(s.Problems, problems, func(p status.Problem, start string) bool { return strings.HasPrefix(p.Summary, start) })
	})
	return s
}

func TestTheCommandLine(t *testing.T) {
	w := start(t, 3)
	w.actorCommands()
	keys := w.listings()
	w.add(apNortheast, "far", 1)
	w.add(usEast, "far", 2)
	w.statusWhenWell()

	w.must(w.Cut(w.ctx, []string{apNortheast}, nil, false))
	w.must(w.Kill(w.ctx, "us-east-node-1")) // the one that is asked by default
	s := w.statusOnce(usEast, "No node of ap-northeast answers", "us-east-node-1 does not answer")
	for _, l := range s.Links {
		if (l.State == status.Cut) != (l.B == apNortheast) {
			t.Errorf("with ap-northeast cut off: %+v", l)
		}
	}
	if out := w.run(7, "status --nodes --shards --hosts"); !strings.Contains(out, "As seen from us-east-node-2") {
		t.Errorf("the status:\n%s", out)
	}
	w.statusOnce(apNortheast, "ap-northeast-node-1 reaches 1 of 5 datacenters")
	for _, dc := range []string{usEast, apNortheast} {
		if page := decoded[httpapi.Page](w, w.run(0, "actor list counter --prefix many/ --all --json --dc "+dc)); len(page.Actors) != keys {
			t.Errorf("%s lists %d actors; want %d", dc, len(page.Actors), keys)
		}
	}
	w.run(0, "actor get counter far --dc ap-northeast")
	w.run(5, "actor get counter far")

	// Two nodes of three are down, and then only one. If the second restarted before the first was suspended, the shards would wait for the first.
	const onTwoVoters = "us-east-node-1 does not answer: it is down, frozen or cut off. Every shard of us-east runs on two voters"
	w.must(w.Heal(w.ctx))
	w.statusOnce(euWest, onTwoVoters)
	w.must(w.Kill(w.ctx, "us-east-node-2"))
	w.statusOnce(euWest, "No shard of us-east serves: each waits for us-east-node-1 and us-east-node-2")
	w.must(w.Start(w.ctx, "us-east-node-2"))
	w.statusOnce(euWest, onTwoVoters)
	w.must(w.Start(w.ctx, "us-east-node-1"))
	w.statusOnce(usEast)
}

func (w *world) actorCommands() {
	get := func() httpapi.Inspection {
		return decoded[httpapi.Inspection](w, w.run(0, "actor get counter a/b --json --dc ap-northeast"))
	}
	w.run(3, "actor get counter a/b")
	w.run(3, "actor call counter a/b add --no-create")
	w.run(80, "actor call counter a/b")
	for range 2 {
		if out := w.run(0, "actor call counter a/b add --home us-west --idempotency-key once"); out != `{"count":1}`+"\n" {
			w.Errorf("a call printed %q", out)
		}
	}
	awake := get()
	if !awake.Awake || awake.Home != usWest || !strings.HasPrefix(awake.Host, "us-west-host") || awake.State.Size != len(`{"count":1}`) {
		w.Errorf("after a call: %+v", awake)
	}
	w.run(0, "actor reschedule counter a/b --id "+awake.ID)
	w.run(0, "actor move counter a/b eu-west")
	for range 2 { // the first does not wake it
		if moved := get(); moved.ID != awake.ID || moved.Home != euWest || moved.Awake || moved.State.Size != awake.State.Size {
			w.Errorf("after a move: %+v", moved)
		}
	}

	var completed []byte
	w.until("a completion comes before the shell would give up", func() bool {
		complete := exec.CommandContext(w.ctx, binary)
		complete.Env = append(os.Environ(), "BERTH_URL="+w.processes("node", euWest)[0].URL, "COMP_LINE=berth actor get counter a")
		out, err := complete.Output()
		w.must(err)
		completed = out
		return len(completed) > 0
	})
	if string(completed) != "a/b\n" {
		w.Errorf("a key was completed as %q", completed)
	}

	w.run(0, "actor destroy counter a/b")
	w.run(3, "actor destroy counter a/b")
	w.run(3, "actor get counter a/b --dc eu-central")
}

// insist is world.do for the Go client.
func insist(ctx context.Context, ref client.Ref, request client.Request) (client.Result, error) {
	for deadline := time.Now().Add(patience); ; time.Sleep(50 * time.Millisecond) {
		result, err := ref.Do(ctx, request)
		if failure, ok := errors.AsType[*client.Error](err); !ok || !failure.Retryable || time.Now().After(deadline) {
			return result, err
		}
	}
}

// listings makes more actors than the Go client fetches at once, destroys some, and returns how many are left.
func (w *world) listings() int {
	c := w.client(usWest)
	var want []string
	var making errgroup.Group
	making.SetLimit(200)
	for i := range 600 {
		key := fmt.Sprintf("many/%03d", i)
		ref, doomed := c.Actor("default", "counter", key), i%10 == 3
		if !doomed {
			want = append(want, key)
		}
		making.Go(func() error {
			actor, err := insist(w.ctx, ref, client.Request{Op: client.OpGetOrCreate})
			if err == nil && doomed {
				_, err = insist(w.ctx, ref.Pin(actor.ID), client.Request{Op: client.OpDestroy, IdempotencyKey: key})
			}
			return err
		})
	}
	w.must(making.Wait())

	var got []string
	for actor, err := range c.List(w.ctx, "default", "counter", "many/") {
		w.must(err)
		got = append(got, actor.Key)
	}
	if !slices.Equal(got, want) {
		w.Errorf("the client lists %q", got)
	}
	for _, dc := range []string{usEast, apNortheast} {
		w.until(dc+" lists the same, a page at a time", func() bool {
			got = nil
			for cursor := ""; got == nil || cursor != ""; {
				page := decoded[httpapi.Page](w, w.run(0, "actor list counter --prefix many/ --limit 200 --json --dc "+dc+" --cursor="+cursor))
				for _, actor := range page.Actors {
					got = append(got, actor.Key)
				}
				cursor = page.Cursor
			}
			return slices.Equal(got, want)
		})
	}
	return len(want)
}

func (w *world) statusWhenWell() {
	s := w.statusOnce(usEast)
	w.until("the table of a cluster that is well exits with 0", func() bool { // a starved machine may have elections at any time
		code, out, _ := w.try("status")
		if code != 0 && code != 7 {
			w.Fatalf("berth status exited with %d:\n%s", code, out)
		}
		return code == 0
	})
	var creates, decisions uint64
	for _, n := range s.Nodes {
		creates, decisions = creates+n.Operations["get_or_create"].Count, decisions+n.Decisions.Fast+n.Decisions.Slow
	}
	if creates < 600 || decisions < 660 || len(s.Hosts) != len(w.processes("host", "")) {
		w.Errorf("the status has %d creates, %d decisions and %d hosts", creates, decisions, len(s.Hosts))
	}
	for _, l := range s.Links {
		if l.State != status.Up || l.RoundTripMS == 0 {
			w.Errorf("with nothing cut: %+v", l)
		}
	}
}
