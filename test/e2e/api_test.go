package e2e

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"berth.dev/berth/actor"
	"berth.dev/berth/internal/node/httpapi"
	"berth.dev/berth/internal/tenant/auth"
	"berth.dev/berth/internal/wire"
)

// notes is an actor with something of every sort to show.
var notes = actor.Spec[int]{
	Name: "notes",
	Methods: actor.Methods[int]{
		"fill": func(ctx *actor.Context, n *int, _ []byte) ([]byte, error) {
			*n++
			ctx.Put("json", []byte(`{"a": 1}`))
			ctx.Put("text", []byte("hello"))
			ctx.Put("\xff", []byte{0xff})
			ctx.SetAlarm("tomorrow", ctx.Now().Add(24*time.Hour), nil)
			ctx.SetAlarm("now", ctx.Now(), nil)
			return []byte("not JSON"), nil
		},
		"fail": func(*actor.Context, *int, []byte) ([]byte, error) { return nil, errors.New("no") },
	},
	OnAlarm:   func(*actor.Context, *int, actor.Alarm) error { return errors.New("no mail") },
	OnConnect: func(*actor.Context, *int, actor.Conn, actor.ConnectRequest) error { return nil },
}

// To document a new response, header or field, add a request here that brings it about.
func TestTheAPIIsAsDocumented(t *testing.T) {
	const (
		listing    = "/v1/namespaces/default/actors"
		notesAt    = listing + "/notes/"
		namespaces = "/v1/admin/namespaces"
		inspection = "/v1/admin/namespaces/default/actors/"
	)
	w := startUncopied(t, 1)
	a, node := w.api(), w.processes("node", usEast)[0].URL
	w.host(usEast, notes)
	_, err := w.call(w.client(usEast).Actor("default", "notes", "k"), "fill", nil)
	w.must(err)

	dead := []string{"Berth-Actor-Id", strings.Repeat("0", 20)}
	page := []string{"Origin", "https://example.com"}
	upgrade := []string{"Connection", "Upgrade", "Upgrade", "websocket", "Sec-WebSocket-Version", "13", "Sec-WebSocket-Key", "AAAAAAAAAAAAAAAAAAAAAA=="}
	for _, c := range []struct {
		status     int
		line, body string
		headers    []string
	}{
		{201, "PUT " + listing + "/counter/k", `{"home": "eu-west"}`, nil},
		{200, "PUT " + listing + "/counter/k", "", nil},
		{400, "PUT " + listing + "/counter/homeless", `{"home": "nowhere"}`, nil},
		{200, "GET " + notesAt + "k?consistent=true", "", nil},
		{404, "GET " + notesAt + "nobody", "", nil},
		{400, "GET " + notesAt + "k?consistent=perhaps", "", nil},
		{201, "PUT " + listing + "/counter/k2", "", nil},
		{200, "GET " + listing + "?name=counter&prefix=k&limit=1", "", nil},
		{400, "GET " + listing + "?limit=1001", "", nil},

		{200, "POST " + listing + "/counter/k/call/add?create=false", "", []string{"Idempotency-Key", "once"}},
		{200, "POST " + notesAt + "k/call/fill", "", nil},
		{200, "POST " + notesAt + "k/call/fill", "", []string{"Accept", "text/event-stream"}},
		{409, "POST " + notesAt + "k/call/fill", "", dead},
		{422, "POST " + notesAt + "k/call/fail", "", nil},
		{422, "POST " + notesAt + "k/call/fail", "", []string{"Accept", "text/event-stream"}},
		{404, "POST " + notesAt + "k/call/unknown", "", nil},
		{200, "POST " + notesAt + "k/ticket", "", nil},
		{400, "POST " + notesAt + "k/ticket?count=2", "", nil},
		{101, "GET " + notesAt + "k/connect", "", upgrade},
		{426, "GET " + notesAt + "k/connect", "", nil},
		{101, "GET /v1/namespaces/default/connect/notes/k", "", upgrade},
		{404, "GET /v1/namespaces/default/connect/notes/nobody?berth-create=false", "", upgrade},

		{200, "POST " + listing + "/counter/k/reschedule", "", nil},
		{409, "POST " + listing + "/counter/k/reschedule", "", dead},
		{404, "POST " + listing + "/counter/nobody/reschedule", "", nil},
		{200, "POST " + listing + "/counter/k/move", `{"home": "ap-northeast"}`, nil},
		{409, "POST " + listing + "/counter/k/move", `{"home": "us-east"}`, dead},
		{400, "POST " + listing + "/counter/k/move", "", nil},

		{200, "GET " + inspection + "notes/k", "", nil},
		{404, "GET " + inspection + "notes/nobody", "", nil},
		{403, "GET " + inspection + "notes/k", "", page},
		{200, "GET /v1/admin/status", "", nil},
		{403, "GET /v1/admin/status", "", page},
		{200, "POST /v1/admin/vouch", `{"name": "us-east", "cut_off": true}`, nil},
		{400, "POST /v1/admin/vouch", `{"name": "us-east"}`, nil},
		{400, "POST /v1/admin/vouch", `{"name": "eu-west", "cut_off": true}`, nil},
		{200, "POST /v1/admin/upgrade/finish", "", nil},
		{400, "POST /v1/admin/upgrade/finish", `{"force": true}`, nil},
		{200, "POST /v1/admin/backup/discard", `{"datacenter": "eu-west", "shard": 0, "older_than_ms": 0}`, nil},
		{400, "POST /v1/admin/backup/discard", `{"datacenter": "eu-west", "shard": 0}`, nil},
		{400, "POST /v1/admin/backup/discard", `{"datacenter": "eu-west", "shard": 256, "older_than_ms": 0}`, nil},
		{400, "POST /v1/admin/nodes", `{"name": "us-east-second", "address": "127.0.0.1:1"}`, nil},
		{400, "DELETE /v1/admin/nodes/us-east-node-1", "", nil},
		{400, "POST /v1/admin/datacenters", `{"name": "us-east", "nodes": []}`, nil},
		{400, "POST /v1/admin/voters", `{"voters": ["us-east"]}`, nil},
		{400, "POST /v1/admin/evacuate", `{"name": "mars"}`, nil},
		{200, "GET /v1/admin/voters", "", nil},
		{401, "GET /v1/admin/voters", "", []string{"Authorization", "Bearer nothing"}},
		{101, "GET /v1/frames", "", upgrade},
		{426, "GET /v1/frames", "", nil},
		{200, "GET /v1/nodes", "", nil},
		{403, "GET /v1/nodes", "", page},
		{400, "GET /v1/admin/status?limit=1", "", nil},
		{409, "POST /v1/admin/declare-lost", `{"name": "us-east"}`, nil},
		{403, "POST /v1/admin/backup", "", page},
		{403, "POST /v1/admin/restore/hold", "", page},
		{403, "POST /v1/admin/restore/release", "", page},
		{400, "POST /v1/admin/restore", "", nil},
		{200, "POST /v1/admin/restore/hold", "", nil},
		{200, "POST /v1/admin/restore/release", "", nil},
		{200, "POST /v1/admin/restore/release", `{"afresh": true}`, nil},
		{200, "GET /debug/pprof/heap", "", nil},
		{403, "GET /debug/pprof/heap", "", page},
		{302, "GET /console", "", nil},
		{200, "GET /console/icon.svg", "", nil},
		{404, "GET /console/nothing", "", nil},
		{200, "GET /healthz", "", nil},
		{200, "GET /readyz", "", nil},
		{200, "GET /servingz", "", nil},
		{200, "GET /metrics", "", nil},
		{401, "GET /metrics", "", []string{"Authorization", "Bearer nothing"}},

		{200, "PUT " + namespaces + "/acme", `{"limits": {"requests_per_second": 5}, "origins": ["https://acme.example"]}`, nil},
		{409, "PUT " + namespaces + "/acme", "", nil},
		{200, "PUT " + namespaces + "/stopped", `{"suspended": true, "revoked_subjects": ["mallory"]}`, nil},
		{400, "PUT " + namespaces + "/stopped", `{"version": 1, "revoked_subjects": [""]}`, nil},
		{200, "GET " + namespaces + "/stopped", "", nil},
		{200, "GET " + namespaces + "/acme", "", nil},
		{404, "GET " + namespaces + "/nobody", "", nil},
		{200, "GET " + namespaces, "", nil},
		{403, "GET " + namespaces, "", page},
	} {
		a.expect(c.status, node, c.line, c.body, c.headers...)
	}

	// Tasks that have completed, been cancelled, and wait.
	var task actor.TaskRef
	ticker := listing + "/ticker/k"
	w.must(json.Unmarshal(a.expect(200, node, "POST "+ticker+"/call/start", `{"ticks": 2}`), &task))
	if events := string(a.expect(200, node, "GET "+ticker+"/output/"+task.ID, "")); !strings.HasSuffix(events, "\n\nevent: result\ndata: 2\n\n") {
		t.Errorf("the output is %q", events)
	}
	if events := string(a.expect(200, node, "GET "+ticker+"/output/"+task.ID, "", "Last-Event-ID", "999-0-1")); !strings.HasPrefix(events, "id: 0-0-0\nevent: reset\n") {
		t.Errorf("after an event that was lost, the output is %q", events)
	}
	a.expect(400, node, "GET "+ticker+"/output/"+task.ID+"?after=yesterday", "")
	a.expect(404, node, "GET "+ticker+"/output/"+dead[1], "")
	a.expect(200, node, "POST "+ticker+"/call/start", `{"ticks": 2, "every_ms": 3600000}`)
	a.expect(200, node, "POST "+ticker+"/call/cancel", "")
	a.expect(200, node, "POST "+ticker+"/call/start", `{"ticks": 2, "every_ms": 3600000}`)
	w.until("the task waits", func() bool {
		return strings.Contains(string(a.expect(200, node, "GET "+inspection+"ticker/k", "")), "waits_until")
	})
	w.until("an alarm has failed", func() bool {
		return strings.Contains(string(a.expect(200, node, "GET "+inspection+"notes/k", "")), `"error":"no mail"`)
	})

	// A first try that comes after its repeat has only read.
	read := "POST " + listing + "/counter/k/call/get"
	pinned := []string{"Idempotency-Key", "read", "Berth-Actor-Id", fetch("GET", node+listing+"/counter/k?consistent=true", "").ID}
	a.expect(200, node, read, "", append(pinned, "Berth-Attempt", "first")...)
	a.expect(200, node, read, "", append(pinned, "Berth-Attempt", "repeat")...)
	a.expect(503, node, read, "", append(pinned, "Berth-Attempt", "first")...)
	a.expect(400, node, read, "", append(pinned, "Berth-Attempt", "repeat", "Berth-Fence", "none")...)

	ann := bearing(w.sign(w.cluster.Manifest(), "ann", auth.Scope{Role: auth.RoleClient, Namespace: "default"}, time.Hour))
	w.until("the status has a subject's traffic", func() bool {
		a.expect(200, node, "GET "+notesAt+"k", "", ann...)
		return strings.Contains(string(a.expect(200, node, "GET /v1/admin/status", "")), `"subject":"ann"`)
	})

	var backedUp wire.BackedUp
	w.must(backedUp.UnmarshalVT(a.expect(200, node, "POST /v1/admin/backup", "")))
	stopped := &wire.ArchiveReport{Began: wire.Millis(time.Now().Add(-time.Hour)), EveryMs: 60_000, Unread: 1}
	a.expect(200, node, "POST /v1/admin/backup", string(wire.Marshal(&wire.Backup{Archived: stopped})), "Content-Type", "application/octet-stream")
	w.until("the status says that the archive has stopped", func() bool {
		return strings.Contains(string(a.expect(200, node, "GET /v1/admin/status", "")), "cannot be restored to any moment since")
	})
	a.expect(200, node, "POST /v1/admin/backup", string(wire.Marshal(&wire.Backup{Archived: &wire.ArchiveReport{Began: stopped.Began}})), "Content-Type", "application/octet-stream")
	nobody := &wire.Piece{Key: "default/notes/nobody", Id: dead[1]}
	a.expect(200, node, "POST /v1/admin/restore", string(wire.Marshal(&wire.Restore{
		Shard: uint32(wire.ShardOf(nobody.Key, int(backedUp.Shards))), Backup: &wire.BackupHeader{Cluster: backedUp.Cluster}, Token: 1, Pieces: []*wire.Piece{nobody},
	})), "Content-Type", "application/octet-stream")

	// The next page of an actor that has since been destroyed.
	var first httpapi.Inspection
	w.must(json.Unmarshal(a.expect(200, node, "GET "+inspection+"notes/k?limit=1", ""), &first))
	a.expect(409, node, "DELETE "+notesAt+"k", "", dead...)
	a.expect(400, node, "DELETE "+notesAt+"k?really=true", "")
	a.expect(200, node, "DELETE "+notesAt+"k", "")
	a.expect(404, node, "DELETE "+notesAt+"k", "")
	a.expect(409, node, "GET "+inspection+"notes/k?cursor="+first.Cursor, "")
	a.expect(409, node, "PUT "+notesAt+"k", `{"tombstone": "0"}`) // a try from before the destroy

	// A node on an empty disk, which waits for a datacenter that is lost. Then an actor of that datacenter.
	wiped := w.processes("node", euCentral)[0]
	w.must(w.Lose(w.ctx, apNortheast))
	w.each(w.Wipe, wiped)
	w.each(w.Start, wiped)
	w.until("its shards wait", func() bool {
		return strings.Contains(string(a.expect(200, node, "GET /v1/admin/status", "")), "No shard of eu-central serves: each has lost data")
	})
	a.expect(503, wiped.URL, "GET /readyz", "")
	a.expect(503, wiped.URL, "GET /servingz", "")
	w.until("its actor is known to be cut off", func() bool {
		_, text := a.try(node, "POST "+listing+"/counter/k/call/get", "")
		return strings.Contains(string(text), "cut_off")
	})
	w.until("it is declared lost", func() bool {
		status, _ := a.try(node, "POST /v1/admin/declare-lost", `{"name": "ap-northeast"}`)
		return status == 200
	})
	a.expect(200, node, "PUT "+listing+"/counter/k", "")
	if text := a.expect(200, node, "GET "+inspection+"counter/k", ""); !strings.Contains(string(text), `"state_lost":true`) {
		t.Errorf("an actor that was taken from a lost home: %s", text)
	}
	var adopted httpapi.Inspection
	w.must(json.Unmarshal(a.expect(200, node, "GET "+inspection+"counter/k", ""), &adopted))
	older := &wire.Piece{Key: "default/counter/k", Id: adopted.ID, Last: true, Entries: []*wire.Entry{{Key: []byte("u"), Value: []byte("{}")}}}
	a.expect(200, node, "POST /v1/admin/restore", string(wire.Marshal(&wire.Restore{
		Shard: uint32(wire.ShardOf(older.Key, int(backedUp.Shards))), Backup: &wire.BackupHeader{Cluster: backedUp.Cluster, Taken: 1000}, Token: 2, Pieces: []*wire.Piece{older},
	})), "Content-Type", "application/octet-stream")
	if text := a.expect(200, node, "GET "+inspection+"counter/k", ""); !strings.Contains(string(text), `"state_as_of":"1970-01-01T00:00:01Z"`) {
		t.Errorf("an actor that has yet to be told of its older state: %s", text)
	}
	stop := keepCalling(node + listing + "/counter/k2/call/get")
	a.expect(200, node, "GET "+namespaces+"/default/top?by=calls&seconds=1&limit=5", "") // which lacks the lost one's node
	stop()
	a.expect(400, node, "GET "+namespaces+"/default/top?by=size", "")
	a.expect(200, node, "PUT "+namespaces+"/late", "") // which the lost one does not confirm
	a.expect(400, node, "DELETE "+namespaces+"/late", `{"name": "early"}`)
	a.expect(200, node, "DELETE "+namespaces+"/late", `{"name": "late"}`)

	// A handler's error says which durability it got, if that is replicated.
	a.expect(200, node, "PUT "+namespaces+"/default", `{"standby": "on"}`)
	w.until("a replicated call is answered", func() bool {
		status, _ := a.try(node, "POST "+notesAt+"k/call/fail", "", "Berth-Durability", "replicated")
		return status == 422
	})

	// No host in these two runs notes. Then a datacenter that cannot say what it obeys.
	a.expect(200, node, "PUT "+namespaces+"/default", `{"version": 1, "datacenters": ["eu-west", "eu-central"]}`)
	w.until("the status has an obstacle", func() bool {
		return strings.Contains(string(a.expect(200, node, "GET /v1/admin/status", "")), `"obstacle"`)
	})
	a.expect(400, node, "POST /v1/admin/retire", `{"name": "mars"}`)
	a.expect(200, node, "POST /v1/admin/retire", `{"name": "ap-northeast"}`) // it goes no further while that has a vote
	a.expect(200, node, "POST /v1/admin/evacuate", `{"name": "us-west"}`)
	w.until("the status has an evacuation", func() bool {
		return strings.Contains(string(a.expect(200, node, "GET /v1/admin/status", "")), `"evacuation"`)
	})
	w.until("the datacenter is emptied", func() bool {
		_, text := a.try(node, "POST /v1/admin/evacuate", `{"name": "us-west", "begun": true}`)
		return strings.Contains(string(text), `"emptied"`)
	})
	w.isolate(usWest)
	w.until("the status has a datacenter that is unconfirmed", func() bool {
		return strings.Contains(string(a.expect(200, node, "GET /v1/admin/status", "")), `"unconfirmed"`)
	})

	w.must(w.Heal(w.ctx))
	const change, voters = "POST /v1/admin/voters", `{"voters": ["us-east", "us-west", "eu-west"]}`
	w.until("every datacenter is heard", func() bool {
		_, text := a.try(node, change, voters)
		return strings.Contains(string(text), `"waiting_for"`)
	})
	a.expect(200, node, change, voters)
	a.expect(200, node, "POST /v1/admin/datacenters", `{"name": "moon", "nodes": [{"name": "moon-1", "address": "127.0.0.1:1"}]}`)
	w.until("the status has a datacenter that is joining", func() bool {
		return strings.Contains(string(a.expect(200, node, "GET /v1/admin/status", "")), `"joining"`)
	})

	// Only a datacenter of three nodes can grow.
	w.must(w.cluster.Stop())
	w.checkLogs()
	w.options.Dir, w.options.NodesPerDC, w.options.Shards, w.options.HostsPerDC = filepath.Join(w.options.Dir, "larger"), 3, 1, 1
	w.up()
	node = w.processes("node", usEast)[0].URL
	a.expect(200, node, "POST /v1/admin/nodes", `{"name": "us-east-fourth", "address": "127.0.0.1:1"}`)
	a.expect(200, node, "DELETE /v1/admin/nodes/us-east-fourth", "")

	// Only there can a node be slower than the others.
	slow := w.processes("node", usEast)[1]
	w.must(w.Slow(w.ctx, slow.Name, 200*time.Millisecond))
	w.until("the slow node says so in its answer to a call", func() bool {
		const add = listing + "/counter/k/call/add"
		if fetch("POST", slow.URL+add, "").Header.Get("Berth-Node-Slow") == "" {
			return false
		}
		status, _ := a.try(slow.URL, "POST "+add, "")
		return status == 200
	})
	w.each(w.Resume, slow)

	// A datacenter that was copied falls silent. It was another's standby, whose next seeding then cannot end.
	untilStatusHas := func(field string) {
		w.until("the status has "+field, func() bool {
			return strings.Contains(string(a.expect(200, node, "GET /v1/admin/status", "")), `"`+field+`"`)
		})
	}
	w.succeed("namespace", "set", "default", "--standby", "on")
	var standby string
	w.until("every home is seeded", func() bool {
		s := w.status(usEast)
		for _, d := range s.Datacenters {
			if d.Standby == nil || d.Standby.SeededPercent != nil {
				return false
			}
			if d.Name == usEast {
				standby = d.Standby.Datacenters[0]
			}
		}
		return standby != ""
	})
	w.until("an actor that fails over has its home there", func() bool {
		status, _ := a.try(node, "POST "+listing+"/failover-counter/k/call/add?home="+standby, "")
		return status == 200
	})
	time.Sleep(3 * time.Second) // watermarks are sent once a second
	w.isolate(standby)
	fetch("POST", w.processes("node", standby)[0].URL+listing+"/failover-counter/k/call/add", "", "Berth-Timeout-Ms", "500") // a write that is never copied
	untilStatusHas("copied_until")
	untilStatusHas("cause")
	w.until("the actor answers elsewhere", func() bool {
		status, _ := a.try(node, "POST "+listing+"/failover-counter/k/call/add", "")
		return status == 200
	})
	w.until("it says that it has stopped that actor", func() bool {
		return strings.Contains(string(a.expect(200, w.processes("node", standby)[0].URL, "GET /v1/admin/status", "")), `"stopped_shards"`)
	})
	a.expect(200, node, "PUT "+namespaces+"/copied", `{"standby": "on"}`)
	untilStatusHas("seeded_percent")
	w.must(w.Heal(w.ctx))
	untilStatusHas("set_aside")
	w.until("the standby is turned off", func() bool {
		out, err := w.berth("", "namespace", "set", "default", "--standby", "off")
		if err != nil && !strings.Contains(out, standby+" does not answer") { // its links take a moment to come back
			t.Fatalf("%v: %s", err, out)
		}
		return err == nil
	})

	// A repeat that finds the disks full. They are the smallest, and a file with no data in it takes their room.
	counter := fetch("GET", node+listing+"/counter/k", "").ID
	nodes := w.processes("node", usEast)[:3]
	w.limitDisks(nodes, 448, 448, 448)
	for _, n := range nodes {
		ballast := filepath.Join(n.Data, "store", "state", "ballast")
		w.must(errors.Join(os.WriteFile(ballast, nil, 0o600), os.Truncate(ballast, 200<<20)))
	}
	w.until("a refusal ends the doubt", func() bool {
		_, text := a.try(node, "POST "+listing+"/counter/k/call/add", "", "Idempotency-Key", unique(), "Berth-Actor-Id", counter, "Berth-Attempt", "repeat")
		return strings.Contains(string(text), `"executed":"no","ends_doubt":true`)
	})
	a.allSeen()
}
