package e2e

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"berth.dev/berth/internal/ops/archive"
	"berth.dev/berth/internal/ops/cli"
	"berth.dev/berth/internal/ops/dev"
)

// archived is a cluster, and the place of its archive.
type archived struct {
	*world
	place string
	env   []string
}

func archiveIn(w *world, place string, env ...string) *archived {
	return &archived{w, place, append(env, "BERTH_ARCHIVE_KEY_FILE="+filepath.Join(w.TempDir(), "key"))}
}

// command takes a line in which PLACE stands for the archive.
func (a *archived) command(ctx context.Context, line string) *exec.Cmd {
	command := exec.CommandContext(ctx, binary, append(strings.Fields(strings.ReplaceAll(line, "PLACE", a.place)), "--dir", a.options.Dir)...)
	command.Env = append(os.Environ(), a.env...)
	return command
}

// run returns the standard output of a command that must succeed.
func (a *archived) run(line string) string {
	a.Helper()
	var notes strings.Builder
	command := a.command(a.ctx, line)
	command.Stderr = &notes
	out, err := command.Output()
	if err != nil {
		a.Fatalf("berth %s: %v\n%s%s", line, err, out, &notes)
	}
	return string(out)
}

func (a *archived) refused(line, says string) {
	a.Helper()
	if out, err := a.command(a.ctx, line).CombinedOutput(); err == nil || !strings.Contains(string(out), says) {
		a.Fatalf("berth %s gives %v, and says %q; want %q", line, err, out, says)
	}
}

func (a *archived) pass(dc string) archive.Summary {
	a.Helper()
	return decoded[archive.Summary](a.world, a.run("archive PLACE --once --json --dc "+dc))
}

func (a *archived) rewind(at time.Time, flags string) cli.Rewound {
	a.Helper()
	return decoded[cli.Rewound](a.world, a.run("restore PLACE --json --yes --at "+at.Format(time.RFC3339Nano)+" "+flags))
}

func (a *archived) undo(restore cli.Rewound, flags string) cli.Rewound {
	a.Helper()
	return decoded[cli.Rewound](a.world, a.run("restore PLACE --json --yes --undo "+restore.Undo.Format(time.RFC3339Nano)+" "+flags))
}

func (a *archived) wantRewound(at time.Time, flags string, restored, recreated, unchanged, madeSince int) cli.Rewound {
	a.Helper()
	got := a.rewind(at, flags)
	if got.Restored != restored || got.Recreated != recreated || got.Unchanged != unchanged || got.MadeSince != madeSince {
		a.Fatalf("the restore of %s says %+v", flags, got)
	}
	return got
}

func (a *archived) get(key string) answer {
	a.Helper()
	return a.do(200, usEast, "POST", key+"/call/get", "")
}

func (a *archived) wantCounts(counts map[string]int) {
	a.Helper()
	for key, want := range counts {
		if got := a.get(key).Count; got != want {
			a.Fatalf("%s counts %d; want %d", key, got, want)
		}
	}
}

func (a *archived) query(key, sql string) string {
	a.Helper()
	out, err := a.berth("", "actor", "call", "database", key, "query", fmt.Sprintf(`{"sql": %q}`, sql), "--dc", usEast)
	if err != nil {
		a.Fatalf("%s: %v: %s", sql, err, out)
	}
	return strings.TrimSpace(out)
}

// startSeaweedFS returns the environment for a server on loopback, which has one bucket.
func startSeaweedFS(w *world, program string) []string {
	const id, secret, region = "berth", "only-for-this-test", "us-east-1"
	dir, port := w.TempDir(), w.options.Port+490
	identities := fmt.Sprintf(`{"identities": [{"name": "t", "credentials": [{"accessKey": %q, "secretKey": %q}], "actions": ["Admin"]}]}`, id, secret)
	w.must(os.WriteFile(filepath.Join(dir, "s3.json"), []byte(identities), 0o600))
	args := strings.Fields("server -s3 -s3.config=s3.json -dir=. -ip=127.0.0.1 -ip.bind=127.0.0.1 -master.telemetry=false -master.peers=none -s3.port.iceberg=0 " +
		"-master.volumeSizeLimitMB=64 -volume.minFreeSpace=0 -filer.localSocket=filer.sock -s3.localSocket=s3.sock")
	for i, service := range []string{"s3", "master", "volume", "filer"} {
		args = append(args, fmt.Sprintf("-%s.port=%d", service, port+2*i), fmt.Sprintf("-%s.port.grpc=%d", service, port+2*i+1))
	}
	server := exec.CommandContext(w.ctx, program, args...)
	server.Dir = dir
	w.must(server.Start())
	w.Cleanup(func() { _ = server.Wait() }) // the test's context has killed it
	address := fmt.Sprint("127.0.0.1:", port)
	client, err := minio.New(address, &minio.Options{Creds: credentials.NewStaticV4(id, secret, ""), Region: region, MaxRetries: 1})
	w.must(err)
	w.until("SeaweedFS takes an object", func() bool {
		_ = client.MakeBucket(w.ctx, "bucket", minio.MakeBucketOptions{}) // an earlier try may have made it
		_, err := client.PutObject(w.ctx, "bucket", "probe", strings.NewReader("x"), 1, minio.PutObjectOptions{})
		return err == nil
	})
	return []string{"AWS_ENDPOINT_URL_S3=http://" + address, "AWS_ACCESS_KEY_ID=" + id, "AWS_SECRET_ACCESS_KEY=" + secret, "AWS_SESSION_TOKEN=", "AWS_REGION=" + region}
}

func TestABadDeployIsUndoneFromABucket(t *testing.T) {
	program, err := filepath.Abs("../../bin/weed")
	if _, missing := exec.LookPath(program); err != nil || missing != nil {
		t.Skip("run `make weed` first")
	}
	w := startWith(t, dev.Options{Datacenters: 1, NodesPerDC: 1, Shards: 2, HostsPerDC: 1})
	a := archiveIn(w, "s3://bucket/prod", startSeaweedFS(w, program)...)
	for _, key := range []string{"a-written", "a-destroyed", "a-replaced", "a-still", "b-written"} {
		w.add(usEast, key, 1)
	}
	w.do(201, usEast, "PUT", "a-blank", "")
	a.query("d", "create table t(i integer primary key, v blob)")
	a.query("d", "with recursive c(x) as (select 1 union all select x+1 from c where x < 3000) insert into t(v) select randomblob(1000) from c")
	a.refused("archive s3://absent/prod --once", "bucket does not exist")
	if pass := a.pass(usEast); pass.Actors != 7 {
		t.Fatalf("the first pass says %+v", pass)
	}
	const digest = "select count(*), sum(length(v)), hex(max(v)) from t"
	good, rows := time.Now(), a.query("d", digest)

	destroyed := w.add(usEast, "a-destroyed", 2)
	for _, key := range []string{"a-destroyed", "a-replaced"} {
		w.do(200, usEast, "DELETE", key, "")
	}
	for _, key := range []string{"a-replaced", "a-new", "a-blank"} {
		w.add(usEast, key, 1)
	}
	w.add(usEast, "a-replaced", 2)
	w.add(usEast, "b-written", 2)
	a.query("d", "update t set v = 1 where i = 1500")
	if pass := a.pass(usEast); pass.Actors != 5 || pass.Destroyed != 1 || pass.ListedShards != 0 || pass.StoredBytes > 1e6 {
		t.Fatalf("the second pass says %+v", pass)
	}
	written := w.add(usEast, "a-written", 2) // which no pass has seen
	if history := decoded[[]cli.Archived](w, a.run("actor history counter a-destroyed --from PLACE --json")); len(history) != 2 || history[1].Kind != "destroyed" {
		t.Fatalf("the history is %+v", history)
	}
	a.refused("actor export counter a-destroyed --from PLACE", "had been destroyed")
	a.refused("restore PLACE --yes --at 2020-01-01T00:00Z", "no longer has anything")
	a.refused("restore PLACE --at "+good.Format(time.RFC3339Nano), "not confirmed")
	if said := w.importAs("counter", "copy", a.run("actor export counter a-destroyed --from PLACE --at "+good.Format(time.RFC3339Nano))); said != "" {
		t.Fatal(said)
	}

	a.wantRewound(good, "--prefix counter/a- --dry-run", 3, 1, 1, 1)
	a.wantRewound(good, "--prefix counter/a- --written-by-version 7", 0, 0, 0, 0)
	a.wantCounts(map[string]int{"a-written": 2})
	undo := a.wantRewound(good, "--prefix counter/a-", 3, 1, 1, 1)
	restored := map[string]int{"a-written": 1, "a-destroyed": 1, "a-replaced": 1, "a-blank": 0, "a-still": 1, "a-new": 1, "b-written": 2, "copy": 1}
	if a.wantCounts(restored); a.get("a-written").ID != written.ID || a.get("a-destroyed").ID == destroyed.ID {
		t.Fatal("an actor has lost its ID, or a destroyed one has kept it")
	}
	a.rewind(good, "--prefix counter/a-")
	a.wantCounts(restored)
	w.add(usEast, "a-new", 2)
	undone := a.undo(undo, "")
	a.wantCounts(map[string]int{"a-written": 2, "a-replaced": 2, "a-blank": 1, "a-still": 1, "a-new": 2})
	if w.do(404, usEast, "POST", "a-destroyed/call/get?create=false", ""); undone.Destroyed != 1 {
		t.Fatalf("the undo says %+v", undone)
	}
	a.undo(undone, "--only counter/a-destroyed")
	a.wantCounts(map[string]int{"a-destroyed": 1, "a-written": 2})

	damaged, at := a.query("d", digest), time.Now()
	if a.wantRewound(good, "--only database/d --written-by-version 0", 1, 0, 0, 0); a.query("d", digest) != rows {
		t.Fatal("the database is not as it was")
	}
	if a.rewind(at, "--prefix database"); a.query("d", digest) != damaged || a.query("d", "pragma integrity_check") != `{"rows":[["ok"]]}` {
		t.Fatal("the database is not as its changed pages left it")
	}

	w.until("old history has expired", func() bool {
		a.run("archive PLACE --once --keep 1s")
		return len(decoded[[]cli.Archived](w, a.run("actor history counter a-written --from PLACE --json"))) == 1
	})
	time.Sleep(300 * time.Millisecond)
	a.run("archive PLACE --once --keep 1s") // by now it removes what the last has copied
	if said := w.importAs("database", "copy", a.run("actor export database d --from PLACE")); said != "" || a.query("copy", digest) != damaged {
		t.Fatalf("the database has not outlasted its expiry: %s", said)
	}
}

// tally is what one writer knows of its counter.
type tally struct{ sent, answered []time.Time }

func countBefore(times []time.Time, limit time.Time) (n int) {
	for n < len(times) && times[n].Before(limit) {
		n++
	}
	return n
}

// undoesUnderLoad restores counters that never rest. An undo must have the last write that each had before it went back.
func (a *archived) undoesUnderLoad() {
	keys, url := []string{"busy0", "busy1", "busy2", "busy3"}, a.processes("node", usEast)[0].URL+"/v1/namespaces/default/actors/counter/"
	for i, key := range keys {
		a.add([]string{usEast, usWest}[i%2], key, 1)
	}
	a.pass(usEast)
	a.pass(usWest)
	good, last, inDoubt := time.Now(), make([]int, len(keys)), make([]int, len(keys))
	ctx, stop := context.WithCancel(a.ctx)
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	for i, key := range keys {
		last[i] = a.add(usEast, key, 2).Count
		running.Go(func() {
			for ctx.Err() == nil {
				switch added := fetch("POST", url+key+"/call/add", ""); {
				case added.Status != 200:
					inDoubt[i]++
				case added.Count <= last[i]:
					return
				default:
					last[i], inDoubt[i] = added.Count, 0
				}
			}
		})
	}
	restore := a.wantRewound(good, "--prefix counter/busy", len(keys), 0, 0, 0)
	stop()
	running.Wait()
	a.pass(usEast)
	a.undo(restore, "")
	for i, key := range keys {
		if got := a.get(key).Count; got < last[i] || got > last[i]+inDoubt[i] {
			a.Fatalf("after the undo %s counts %d, and it had counted %d", key, got, last[i])
		}
	}
}

func TestAnArchiveOutlastsKillsRivalsAndLosses(t *testing.T) {
	w := startWith(t, dev.Options{Datacenters: 3, NodesPerDC: 1, Shards: 2, HostsPerDC: 1, Standby: new(false)})
	a, homes := archiveIn(w, t.TempDir()), []string{usEast, usWest}
	a.pass(usEast)

	// Each counter is written and moved, while two archives of each home are killed again and again.
	ctx, stop := context.WithCancel(w.ctx)
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	tallies, url := make([]tally, 8), w.processes("node", usEast)[0].URL+"/v1/namespaces/default/actors/counter/"
	for i := range tallies {
		w.do(201, usEast, "PUT", fmt.Sprint("k", i), "")
		running.Go(func() {
			for n, tally := 1, &tallies[i]; ctx.Err() == nil; n++ {
				tally.sent = append(tally.sent, time.Now())
				for ctx.Err() == nil && fetch("POST", fmt.Sprint(url, "k", i, "/call/add"), "", "Idempotency-Key", fmt.Sprint(n)).Status != 200 {
					time.Sleep(50 * time.Millisecond)
				}
				tally.answered = append(tally.answered, time.Now())
				if time.Sleep(20 * time.Millisecond); n%10 == 0 {
					fetch("POST", fmt.Sprint(url, "k", i, "/move"), fmt.Sprintf(`{"home": %q}`, homes[(i+n/10)%2]))
				}
			}
		})
	}
	for i := range 4 {
		running.Go(func() {
			for ctx.Err() == nil {
				life, kill := context.WithTimeout(ctx, time.Second+rand.N(3*time.Second))
				_ = a.command(life, "archive PLACE --every 200ms --dc "+homes[i%2]).Run() // it is killed
				kill()
			}
		})
	}
	type moment struct{ passBegan, at time.Time }
	var moments []moment
	for i := range 4 {
		since := time.Now().Add(time.Second)
		w.until("both homes have a new pass", func() bool {
			status := w.status(usEast)
			east, west := status.Named(usEast).Archive, status.Named(usWest).Archive
			return east != nil && west != nil && east.Began.After(since) && west.Began.After(since) && east.UnreadActors+west.UnreadActors == 0
		})
		if moments = append(moments, moment{since, time.Now()}); i == 1 {
			w.each(w.Kill, w.processes("node", usWest)...)
			w.each(w.Start, w.processes("node", usWest)...)
		}
	}
	stop()
	running.Wait()
	for _, m := range moments {
		a.rewind(m.at, "--prefix counter")
		for i, tally := range tallies {
			if got, least, most := a.get(fmt.Sprint("k", i)).Count, countBefore(tally.answered, m.passBegan), countBefore(tally.sent, m.at); got < least || got > most {
				t.Fatalf("as of %v, k%d counts %d; want %d to %d", m.at, i, got, least, most)
			}
		}
	}

	a.undoesUnderLoad()

	// A damaged object stops a restore before it has changed anything.
	w.add(euWest, "lost", 1)
	a.pass(euWest)
	before := time.Now()
	w.add(euWest, "lost", 2)
	packs, _ := filepath.Glob(filepath.Join(a.place, "dc-"+euWest, "ns-default", "states-*"))
	w.must(os.Rename(packs[0], packs[0]+".away"))
	a.refused("restore PLACE --yes --prefix counter --at "+before.Format(time.RFC3339Nano), "nothing was restored: the archive in "+a.place+" lacks its object")
	w.must(os.Rename(packs[0]+".away", packs[0]))
	w.add(euWest, "lost", 3)

	// It serves as a backup, after the loss of a datacenter and then of the cluster.
	a.pass(euWest)
	w.must(w.Lose(w.ctx, euWest))
	w.until("it is declared lost", func() bool { _, err := w.berth("", "dc", "declare-lost", euWest, "--yes"); return err == nil })
	a.run("restore PLACE --dc " + usEast)
	w.add(usEast, "lost", 4)
	a.pass(usWest)
	a.pass(usEast)
	counts := map[string]int{"lost": 4}
	for i := range tallies {
		counts[fmt.Sprint("k", i)] = a.get(fmt.Sprint("k", i)).Count
	}
	w.must(w.cluster.Stop())
	w.options.Dir, w.options.Datacenters, w.options.Shards = t.TempDir(), 1, 3
	w.up()
	a.refused("archive PLACE --once", "the archive of another cluster")
	a.run("restore PLACE")
	a.wantCounts(counts)

	// A namespace's deletion covers the archive.
	a.place = t.TempDir()
	a.pass(usEast)
	shelf := filepath.Join(a.place, "dc-"+usEast, "ns-default")
	_, err := os.Stat(shelf)
	w.must(err)
	w.run(0, "namespace delete default --yes")
	a.pass(usEast)
	if _, err := os.Stat(shelf); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("the archive still has the namespace: %v", err)
	}
}
