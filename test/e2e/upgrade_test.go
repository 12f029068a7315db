package e2e

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/coder/websocket"
	"golang.org/x/sync/errgroup"

	"berth.dev/berth/internal/base/release"
	"berth.dev/berth/internal/node/status"
	"berth.dev/berth/internal/ops/dev"
	"berth.dev/berth/internal/wire"
	"berth.dev/berth/test/releases"
)

// These tests run the last release beside this one, and open what each release has stored.
// old_cluster_test.go starts them, and old_data_test.go lists what they store.

var beforeTheLast = releases.All[:len(releases.All)-1]

func fromEachRelease(t *testing.T, test func(*testing.T, releases.Release)) {
	t.Parallel()
	for _, r := range releases.All {
		t.Run(r.Number, func(t *testing.T) { test(t, r) })
	}
}

// This needs no cluster, so it starts at once. On a fresh machine the others would each hold their cores while they waited for a build.
func TestEachReleaseBuilds(t *testing.T) {
	fromEachRelease(t, func(t *testing.T, r releases.Release) {
		t.Parallel()
		r.Build(t)
	})
}

func TestAnUpgradeFailsNoCall(t *testing.T) {
	w := startOld(t, releases.Last(), 3)
	// Neighbours must be built alike. Under the race detector a new node is so much slower than the old ones that, on a busy
	// machine, it rightly declares itself slow and stays unready. The other tests here mix no datacenter, and keep the detector.
	binary := filepath.Join(t.TempDir(), "berth")
	run(t, ".", "go", "build", "-o", binary, "../../cmd/berth")
	homes := []string{usEast, usWest, euWest}
	w.startHosts(w.oldProbes(), usEast, usWest, euWest, apNortheast)
	w.awaitHosts(homes...)
	w.awaitHosts(apNortheast)
	checkStored := w.store()
	load := w.startLoads(homes...)

	// Each datacenter begins with another node, so that in every shard old and new leaders meet.
	turn := func(n int) (nodes []dev.Process) {
		for i, dc := range everywhere {
			nodes = append(nodes, w.processes("node", dc)[(n+i)%3])
		}
		return nodes
	}
	step := func(what string, act func()) {
		began := time.Now()
		act()
		load.progress()
		t.Logf("%4.1f s: %s", time.Since(began).Seconds(), what)
	}
	roll := func(what, binary string, n int) {
		step(what, func() {
			defer w.holdSockets(turn(n + 1)[0])()
			w.roll(binary, turn(n)...)
		})
	}
	wipe := func(binary string, node dev.Process) {
		w.each(w.Wipe, node)
		w.install(binary, node)
		w.each(w.Start, node)
		w.ready(w.processes("node", node.DC)...)
	}

	roll("the first nodes go forward", binary, 0)
	step("old nodes fill a new one's empty disk", func() { wipe(binary, turn(1)[1]) })
	roll("the second go forward", binary, 1)
	step("a datacenter is cut off", func() {
		w.add(apNortheast, "far", 1)
		w.must(w.Cut(w.ctx, []string{apNortheast}, nil, false))
		w.until("the cut is noticed", func() bool { return w.once(usEast, "POST", "far/call/get", "").refused() })
		w.add(apNortheast, "far", 2)
		load.progress()
		w.must(w.Heal(w.ctx))
		w.add(usEast, "far", 3)
	})
	roll("the last go forward", binary, 2)
	w.statusOnce(usEast, fmt.Sprint("The cluster is still at version ", w.old.Version))

	roll("the first go back", w.old.Berth, 0)
	step("new nodes fill an old one's empty disk", func() { wipe(w.old.Berth, turn(1)[0]) })
	roll("the second go back", w.old.Berth, 1)
	roll("the last go back", w.old.Berth, 2)
	checkStored(usWest)
	w.refusesAsNotUpgraded("upgrade finish", "the node that was asked")

	roll("the first go forward again", binary, 0)
	roll("the second go forward again", binary, 1)
	last := turn(2)[4]
	step("all but one go forward again", func() { w.roll(binary, turn(2)[:4]...) })
	w.statusOnce(usEast, "The nodes run different releases: "+w.old.Shown+" on 1 and "+release.Number)
	w.refusesAsNotUpgraded("upgrade finish", last.Name)
	step("finish waits for a node that is down", func() {
		w.each(w.Stop, last)
		if code, _, notes := w.try("upgrade finish"); code != 5 || !strings.Contains(notes, "do not answer: "+last.Name) {
			t.Fatalf("with a node down, finish exited with %d: %s", code, notes)
		}
		w.expectFormat(w.old.Version, w.processes("node", "")...)
		w.roll(binary, last)
	})
	step("the upgrade is finished", w.finishUpgrade)

	step("the old binary is refused", func() { w.refusesOldBinary(binary, turn(0)[2]) })
	step("the hosts are upgraded", func() {
		defer w.holdSockets(turn(0)[0])()
		old := w.hosts[usWest]
		w.startHosts(buildProbes(t), usWest)
		for i, s := range w.kinds {
			w.until("a new host serves", func() bool { return s.try(unique(), "get", "").host() == w.hosts[usWest][len(old)+i].name })
			old[i].stop()
		}
	})
	roll("new leaders load sessions with their methods, and without", binary, 1)
	w.awaitHosts(usEast, usWest) // whose hosts began before and after the upgrade was finished
	load.stop()
	checkStored(usWest)
}

// holdSockets opens a socket to an actor of each shard in us-west. The check that it returns requires them all to be open still,
// and their actors to know who is at the other end.
func (w *oldWorld) holdSockets(through dev.Process) (check func()) {
	keys := w.keyOfEachShard(w.kinds[0].kind)
	keys = append(keys, w.keyOfEachShard(w.kinds[1].kind)...)
	sockets := make([]probeSocket, len(keys))
	var dialling errgroup.Group
	for i, key := range keys {
		s := w.kinds[i*len(w.kinds)/len(keys)]
		dialling.Go(func() error {
			s.ask("PUT", key, "", unique())
			url := through.URL + "/v1/namespaces/default/actors/" + s.kind + "/" + key + "/connect?name=ada"
			for deadline := time.Now().Add(patience); ; time.Sleep(50 * time.Millisecond) {
				conn, response, err := websocket.Dial(w.ctx, url, nil) //nolint:bodyclose // Dial does
				if response == nil || response.StatusCode != http.StatusTooManyRequests || time.Now().After(deadline) {
					sockets[i] = probeSocket{s, conn}
					return err
				}
			}
		})
	}
	w.must(dialling.Wait())
	allHear("hello ada, one of 1", sockets...)

	// A socket answers its node's pings only while it is read.
	var hearing errgroup.Group
	for _, v := range sockets {
		hearing.Go(func() error {
			defer func() { _ = v.conn.CloseNow() }()
			if _, heard, err := v.conn.Read(w.ctx); string(heard) != "ada: still here" {
				return fmt.Errorf("a socket to a %s actor heard %q: %w", v.kind, heard, err)
			}
			return nil
		})
	}
	return func() {
		for _, v := range sockets {
			_ = v.conn.Write(w.ctx, websocket.MessageText, []byte("still here")) // a failure shows in the read
		}
		defer time.AfterFunc(patience, func() {
			for _, v := range sockets {
				_ = v.conn.CloseNow()
			}
		}).Stop()
		w.must(hearing.Wait())
	}
}

func (w *oldWorld) refusesAsNotUpgraded(command, because string) {
	w.Helper()
	_, out, notes := w.try(command + " --json")
	if !strings.Contains(out, `"`+wire.CodeNotUpgraded+`"`) || !strings.Contains(notes, because) {
		w.Fatalf("berth %s was not refused for %q: %s%s", command, because, out, notes)
	}
}

// finishUpgrade repeats the command, as it asks to if a busy machine makes a node late.
func (w *oldWorld) finishUpgrade() {
	w.Helper()
	w.until("the upgrade is finished", func() bool {
		code, out, notes := w.try("upgrade finish")
		if code != 5 && code != 6 && out != fmt.Sprintf("The cluster is at version %d.\n", wire.NewestVersion) {
			w.Fatalf("finish exited with %d: %s%s", code, out, notes)
		}
		return code == 0
	})
	if s := w.status(euWest); s.ClusterVersion != wire.NewestVersion {
		w.Fatalf("the status shows version %d", s.ClusterVersion)
	}
}

// folderFormats has the format of a node's data folder under each version of the cluster.
var folderFormats = map[uint32]int{wire.Version1: 5, wire.Version2: 6, wire.Version3: 7, wire.Version4: 8}

func (w *oldWorld) expectFormat(version uint32, nodes ...dev.Process) {
	w.Helper()
	want := folderFormats[version]
	for _, node := range nodes {
		text, err := os.ReadFile(filepath.Join(node.Data, "store/label"))
		w.must(err)
		var label struct{ Format int }
		if w.must(json.NewDecoder(bytes.NewReader(text)).Decode(&label)); label.Format != want {
			w.Fatalf("%s has format %d; want %d", node.Name, label.Format, want)
		}
	}
}

// refusesOldBinary starts a node of an upgraded cluster with the old binary, on its own disk and then on an empty one.
func (w *oldWorld) refusesOldBinary(binary string, node dev.Process) {
	w.expectFormat(wire.NewestVersion, w.processes("node", "")...)
	w.each(w.Stop, node)
	out, err := exec.CommandContext(w.ctx, w.old.Berth, "node", "--config", filepath.Join(node.Data, "../node.json")).CombinedOutput()
	refusal := fmt.Sprintf("has format %d, and this version of Berth reads up to %d", folderFormats[wire.NewestVersion], folderFormats[w.old.Version])
	if err == nil || !strings.Contains(string(out), refusal) {
		w.Fatalf("on an upgraded folder, the old binary ended with %v: %s", err, out)
	}

	w.each(w.Wipe, node)
	w.install(w.old.Berth, node)
	w.each(w.Start, node)
	w.until("the status names the old node", func() bool {
		return slices.ContainsFunc(w.status(usEast).Problems, func(p status.Problem) bool {
			return strings.HasPrefix(p.Summary, node.Name+" runs an earlier release")
		})
	})
	if a := fetch("GET", node.URL+"/readyz", ""); a.Status != http.StatusServiceUnavailable || w.nodeStatus(usEast, node.Name).State != status.Unreachable {
		w.Fatalf("on an empty folder, the old binary has joined: %d %s", a.Status, a.Body)
	}

	w.expectFormat(w.old.Version, node)
	w.roll(binary, node)
	w.expectFormat(wire.NewestVersion, node)
}

// Every process of a release crashes, and this one starts on what is left. Then the release's backup replaces a datacenter.
func TestWhatEachReleaseStoredOpensWhole(t *testing.T) {
	fromEachRelease(t, openAfterACrash)
}

func openAfterACrash(t *testing.T, r releases.Release) {
	w := startOld(t, r, 3)
	w.startHosts(w.oldProbes(), usEast, usWest)
	w.awaitHosts(usEast, usWest)
	checkStored := w.store()
	backup := filepath.Join(t.TempDir(), "backup")
	w.oldBerth("backup", backup, "--dc", usWest)
	w.killHosts(usEast, usWest)
	w.each(w.Kill, w.processes("node", "")...)
	w.must(w.cluster.Stop())

	w.up()
	w.expectFormat(w.old.Version, w.processes("node", "")...)
	// This release has written each node.json anew, as it does for an added node. The old one gets past that to the folder.
	config := filepath.Join(w.processes("node", "")[0].Data, "../node.json")
	if out, _ := exec.Command(w.old.Berth, "node", "--config", config, "--create").CombinedOutput(); !bytes.Contains(out, []byte("already holds a store")) {
		t.Errorf("the release cannot read a configuration that was written for its cluster: %s", out)
	}
	w.startHosts(buildProbes(t), usEast, usWest)
	w.awaitHosts(usEast, usWest)
	checkStored(usWest)
	w.finishUpgrade()

	w.lose(usWest)
	w.newBerth("restore", backup, "--dc", usEast)
	w.newBerth("restore", "release", usWest, "--afresh", "--dc", usEast)
	checkStored(usEast)
}

// The first release made no copies.
func TestAnOldNamespaceSurvivesALostDatacenterOnceItsStandbyIsOn(t *testing.T) {
	w := startOld(t, releases.First(), 1)
	w.startHosts(w.oldProbes(), usEast, usWest)
	w.awaitHosts(usEast, usWest)
	checkStored := w.store()
	w.killHosts(usEast, usWest)
	w.must(w.cluster.Stop())
	w.up()
	w.startHosts(buildProbes(t), usEast, usWest)
	w.awaitHosts(usEast, usWest)
	w.finishUpgrade()

	w.statusOnce(usEast, "The state of acme and default is kept only in each actor's home")
	w.newBerth("namespace", "set", "default", "--standby", "on")
	w.oldBerth("namespace", "set", "default", "--limit", "actors=100000") // which must not undo a setting that it does not know
	w.statusOnce(usEast, "The state of acme is kept only")
	w.awaitCopied(usWest)
	checkStored(usWest) // and so the alarms have rung
	for _, s := range w.kinds {
		s.call("after", "note", `"later;"`, "")
	}
	w.awaitCopied(usWest)

	w.lose(usWest)
	checkStored(usEast)
	for _, s := range w.kinds {
		if state := w.in(usEast, s).call("after", "get", "", "").Body; !strings.Contains(state, `"log":"later;`) {
			t.Errorf("%s has lost writes that were copied: %s", s.kind, state)
		}
	}
}

// awaitCopied waits until all that a datacenter has answered so far is in its standby.
func (w *oldWorld) awaitCopied(dc string) {
	written := time.Now()
	w.until(dc+" is copied", func() bool {
		since := time.Since(written).Seconds() - 1 // the lag that is shown may be a second old
		return slices.ContainsFunc(w.status(dc).Datacenters, func(d status.Datacenter) bool {
			return d.Name == dc && d.Standby != nil && d.Standby.SeededPercent == nil && d.Standby.LagSeconds < since
		})
	})
}

// upgradeNodes restarts some datacenters of one node with this release. Unless theirs is the last, they must all stop first.
func (w *oldWorld) upgradeNodes(dcs ...string) {
	if w.old.Release == releases.Last() {
		w.rollSingleNodes(binary, dcs...)
		return
	}
	var nodes []dev.Process
	for _, dc := range dcs {
		nodes = append(nodes, w.processes("node", dc)...)
	}
	w.each(w.Stop, nodes...)
	w.install(binary, nodes...)
	w.each(w.Start, nodes...)
	w.ready(nodes...)
}

// rollSingleNodes is for datacenters of one node, each of which stops meanwhile. So they take turns.
func (w *oldWorld) rollSingleNodes(binary string, dcs ...string) {
	for _, dc := range dcs {
		w.roll(binary, w.processes("node", dc)...)
	}
}

// Until the upgrade is finished, the old release must be able to go on from whatever new nodes have done, rare things included.
// What it then does to the same actors must reach a standby later.
func TestAClusterGoesBackAfterNewNodesHaveRestoredALostDatacenter(t *testing.T) {
	w := startOld(t, releases.Last(), 1)
	copies := &oldCopies{oldWorld: w, home: usEast, counts: map[string]int{}}
	copies.restartBehind("old", binary)
	w.rollSingleNodes(binary, everywhere[1:]...)
	w.startHosts(w.oldProbes(), usEast, usWest, euWest)
	w.awaitHosts(usEast, usWest, euWest)
	w.newBerth("namespace", "create", "fresh")
	w.newBerth("namespace", "revoke", "fresh", "mallory")
	checkStored := w.store()
	backup := filepath.Join(t.TempDir(), "backup")
	w.newBerth("backup", backup, "--dc", usWest)
	w.oldBerth("backup", "verify", backup)
	w.lose(usWest)
	w.newBerth("restore", backup, "--dc", usEast)
	w.newBerth("restore", "release", usWest, "--afresh", "--dc", usEast)
	copies.readOnANewerHost(w.oldProbes()[0])

	others := []string{euWest, euCentral, apNortheast}
	copies.restartBehind("unfinished", w.old.Berth)
	w.rollSingleNodes(w.old.Berth, others...)
	checkStored(usEast)
	for _, s := range w.kinds {
		w.in(usEast, s).call("state", "note", `"went back;"`, "")
	}

	copies.restartBehind("back", binary)
	w.rollSingleNodes(binary, others...)
	if standbys := copies.standbys(); len(standbys) > 1 {
		t.Errorf("the shards have spread over %s before the upgrade is finished", standbys)
	}
	w.refusesAsNotUpgraded(w.archiveCommand(euWest), "an archive")
	w.finishUpgrade()
	copies.finished = true
	w.newBerth("namespace", "set", "default", "--standby", "on")
	copies.restartBehind("finished", binary)
	w.useWhatIsNew(euWest, euCentral)
	copies.writeUntilSpread()
	w.lose(usEast)
	copies.check(euWest)
	for _, s := range w.kinds {
		if state := w.in(euWest, s).call("state", "get", "", "").Body; !strings.Contains(state, "went back;") {
			t.Errorf("%s has lost what it wrote under the old release: %s", s.kind, state)
		}
	}
	w.expectAllThatIsNew(slices.Concat(w.processes("node", euWest), w.processes("node", euCentral), w.processes("node", apNortheast))...)
}

// lose destroys a datacenter, and declares that.
func (w *oldWorld) lose(dc string) {
	w.killHosts(dc)
	w.must(w.Lose(w.ctx, dc))
	w.declareLostOnceSilent(dc)
}

func (w *oldWorld) declareLostOnceSilent(dc string) {
	w.until(dc+" is declared lost", func() bool {
		code, _, _ := w.try("dc declare-lost --yes " + dc)
		return code == 0
	})
}

// An upgrade does not wait for a lost datacenter. If that was only cut off, it returns with the old binary, and must still stop.
func TestADatacenterThatWasWronglyDeclaredLostStopsAfterAnUpgrade(t *testing.T) {
	fromEachRelease(t, func(t *testing.T, r releases.Release) {
		if r == releases.First() { // which the next test covers
			soak(t)
		}
		returnAfterAnUpgrade(t, r, func(*oldWorld) {})
	})
}

// The first release knows nothing of datacenters that come and go.
func TestALostDatacenterOfTheFirstReleaseStopsThoughAnotherHasItsPlace(t *testing.T) {
	returnAfterAnUpgrade(t, releases.First(), func(w *oldWorld) {
		node := w.processes("node", usEast)[0].URL
		w.run(0, "dc retire --yes "+apNortheast+" --url "+node)
		moon := fmt.Sprintf(`{"name": "moon", "nodes": [{"name": "moon-1", "address": "127.0.0.1:%d"}]}`, w.options.Port+499) // where nothing listens
		w.until("a datacenter is added", func() bool {
			return fetch("POST", node+"/v1/admin/datacenters", moon, "Authorization", "Bearer "+w.cluster.Manifest().Token).Status == 200
		})
	})
}

func returnAfterAnUpgrade(t *testing.T, r releases.Release, meanwhile func(*oldWorld)) {
	w := startOld(t, r, 1)
	counters := w.counters(apNortheast)
	w.must(w.Cut(w.ctx, []string{apNortheast}, nil, false))
	w.declareLostOnceSilent(apNortheast)
	w.upgradeNodes(everywhere[:4]...)
	w.finishUpgrade()
	meanwhile(w)
	counters.add(apNortheast) // it has yet to hear

	w.must(w.Heal(w.ctx))
	for key := range counters.last {
		w.until("the lost datacenter stops "+key, func() bool {
			return strings.Contains(w.once(apNortheast, "POST", key+"/call/get", "").Body, "declared lost")
		})
	}
}

// A node that is made with the new binary for a cluster that has yet to be upgraded must not upgrade it.
func TestAnOldConfigurationMakesAFolderThatItsReleaseOpens(t *testing.T) {
	w, nodes, _ := startBetweenNewNodes(t, releases.Last())
	w.ready(nodes...)
	w.expectFormat(w.old.Version, nodes...)
}

// The old node dials one of the new ones, and is dialled by the other.
func TestNodesBeforeTheLastReleaseAreRefused(t *testing.T) {
	t.Parallel()
	for _, r := range beforeTheLast {
		t.Run(r.Number, func(t *testing.T) {
			w, nodes, programs := startBetweenNewNodes(t, r)
			for _, p := range programs {
				w.until(p.name+" says why", func() bool { return strings.Contains(p.output(), "runs beside no node of a release before 0.3.0") })
			}
			if a := fetch("GET", nodes[1].URL+"/readyz", ""); a.Status != http.StatusServiceUnavailable {
				t.Errorf("the old node has joined: %d %s", a.Status, a.Body)
			}
			w.expectFormat(r.Version, nodes...)
		})
	}
}

// startBetweenNewNodes has a release plan three datacenters of one node. This one makes their folders, and runs all but the second.
func startBetweenNewNodes(t *testing.T, r releases.Release) (w *oldWorld, nodes []dev.Process, programs []*probeHost) {
	w = &oldWorld{world: &world{T: t}}
	port := runInParallel(t)
	w.ctx, w.old = t.Context(), r.Build(t)
	dir := t.TempDir()
	plan := fmt.Sprintf(`{"datacenters": [%s]}`, strings.Join([]string{plannedAt("a", port), plannedAt("b", port+2), plannedAt("c", port+4)}, ","))
	w.must(os.WriteFile(filepath.Join(dir, "plan.json"), []byte(plan), 0o600))
	run(t, dir, w.old.Berth, "init", "plan.json")

	for i, runs := range []string{binary, w.old.Berth, binary} {
		name := fmt.Sprintf("%c-node-1", 'a'+i)
		config := filepath.Join(dir, "cluster", name, "node.json")
		run(t, dir, binary, "node", "--config", config, "--create")
		programs = append(programs, w.spawn(name, nil, runs, "node", "--config", config))
		nodes = append(nodes, dev.Process{Name: name, URL: fmt.Sprintf("http://127.0.0.1:%d", port+2*i+1), Data: filepath.Join(config, "../data")})
	}
	return w, nodes, programs
}

func plannedAt(dc string, port int) string {
	return fmt.Sprintf(`{"name": %q, "nodes": [{"address": "127.0.0.1:%d", "http": "127.0.0.1:%d"}]}`, dc, port, port+1)
}
