//go:build linux

// Host runs the actors of the audit of promises, or its bridge to the Go client.
//
// Its actor logs every execution before it returns. Each write names the write that it follows,
// so one reply and the log give the whole history that the actor stood on.
package main

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log"
	"maps"
	"math"
	"net/http"
	"os"
	"os/signal"
	"reflect"
	"strings"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"berth.dev/berth/actor"
	"berth.dev/berth/client"
	"berth.dev/berth/internal/net/pki"
)

type state struct {
	N     int64
	Head  string          // the last write
	Slots map[string]slot // what the key-value space must hold

	Shelf, Salt string `json:",omitempty"` // see shelf.go
	Bulk        slot   `json:",omitzero"`

	Taken   bool    `json:",omitempty"` // as a lock is
	Pending []int64 `json:",omitempty"` // what has been pushed, and not yet flushed
	Ratio   float64 `json:",omitempty"`
}

type slot struct {
	Head string
	Size int
}

// order and exec mirror Order and Exec in ../record.go.
type order struct {
	Op                 int64
	Pad, Fat, Seq      int
	Work, In, Watch    time.Duration
	Name, Relation     string
	Noise, Cargo, Bulk int
	Bytes              string `json:",omitempty"`
	Fails, Cursor      bool
	Varies             bool          `json:",omitempty"`
	Attaches, Closes   bool          `json:",omitempty"`
	Until              time.Duration `json:",omitempty"`
	Batch              []int64
}

type exec struct {
	At, Turn, Due            time.Duration `json:",omitempty"`
	Op, N, Wall              int64         `json:",omitempty"`
	What, ID, Key, Host, DC  string
	Head, Parent, Name, Torn string  `json:",omitempty"`
	Gen, Version             uint64  `json:",omitempty"`
	Outcome                  string  `json:",omitempty"`
	Pid, Seq, Pad            int     `json:",omitempty"`
	Backup                   bool    `json:",omitempty"`
	Batch                    []int64 `json:",omitempty"`
	Inner                    *exec   `json:",omitempty"`

	Conn           string            `json:",omitempty"`
	Code, Failures int               `json:",omitempty"`
	Owes           bool              `json:",omitempty"`
	Ended          time.Duration     `json:",omitempty"`
	Found, Changes map[string]string `json:",omitzero"`
}

func now() time.Duration {
	var t syscall.Timespec
	_, _, _ = syscall.Syscall(syscall.SYS_CLOCK_GETTIME, 1, uintptr(unsafe.Pointer(&t)), 0)
	return time.Duration(t.Nano())
}

// epoch is the wall time at which the monotonic clock read zero. It changes if the wall clock is set.
func epoch() (best time.Time) {
	for i, least := 0, time.Hour; i < 4; i++ {
		before, wall := now(), time.Now().Round(0)
		if took := now() - before; took < least {
			least, best = took, wall.Add(-before)
		}
	}
	return best
}

// extension is how far pauses of the host have moved a handler's deadline. The SDK does not say, so this looks inside it, without its lock.
//
//go:norace
func extension(c *actor.Context) time.Duration {
	return *(*time.Duration)(reflect.ValueOf(c).Elem().FieldByName("call").Elem().FieldByName("extended").Addr().UnsafePointer())
}

func filler(head string, size int) []byte {
	return bytes.Repeat([]byte(head+"/"), size/(len(head)+1)+1)[:size]
}

var (
	file        *os.File
	live        = os.Getenv("AUDIT_LIVE") != ""
	callTimeout = 5 * time.Second
	// checked makes each generation compare its whole key-value space with its typed state, once.
	checked = actor.NewLocal(func(*actor.Context) (*bool, error) { return new(bool), nil })
	// replies is a buffer that each of an actor's writes uses again, while earlier replies may still wait for their commit.
	replies = actor.NewLocal(func(*actor.Context) (*[]byte, error) { return new([]byte), nil })
)

func torn(c *actor.Context, s *state) string {
	if _, found := c.Get("poison"); found {
		return "the write of a failed handler is there"
	}
	done, _ := checked.Get(c)
	if done == nil || *done || strings.Contains(c.Key(), "shelf") { // a scan would load all of a shelf
		return ""
	}
	*done = true
	n := 0
	for key, value := range c.Scan("") {
		if key == "noise" {
			continue
		}
		if want, known := s.Slots[key]; !known || !bytes.Equal(value, filler(want.Head, want.Size)) {
			return fmt.Sprintf("entry %q has %d bytes, %.14q; the typed state expects %+v", key, len(value), value, want)
		}
		n++
	}
	if n != len(s.Slots) {
		return fmt.Sprintf("%d entries; the typed state expects %d", n, len(s.Slots))
	}
	return ""
}

// step is the body of every handler. Finish may add to the record before it is logged.
func step(kind string, c *actor.Context, s *state, what string, o order, finish func(*exec)) []byte {
	e := &exec{At: now(), Op: o.Op, What: what, ID: c.ID(), Key: kind + "/" + c.Key(), Host: c.Host(), DC: c.Datacenter(),
		Gen: c.Generation(), Version: c.HostVersion(), Pid: os.Getpid(), Parent: s.Head, Name: o.Name, Seq: o.Seq, Batch: o.Batch}
	if deadline, ok := c.Deadline(); ok && what != "stream" { // it was given its turn no earlier than this
		limit := map[string]time.Duration{"sleep": time.Second, "destroy": 2 * time.Second}[what]
		if limit == 0 {
			limit = callTimeout
		}
		e.Turn = min(e.At, e.At+time.Until(deadline)-limit-extension(c))
	}
	if stories {
		e.look(c)
	}
	if e.Torn = torn(c, s); what != "get" {
		s.N, s.Head = s.N+1, rand.Text()[:14]
		if s.Slots == nil {
			s.Slots = map[string]slot{}
		}
		key := fmt.Sprint("small", s.N%3)
		if o.Fat > 0 {
			key = fmt.Sprint("fat", s.N%12)
		}
		s.Slots[key] = slot{s.Head, 15 + o.Fat}
		c.Put(key, filler(s.Head, 15+o.Fat))
		if o.Noise > 0 { // a disk cannot compress it
			noise := make([]byte, o.Noise)
			_, _ = rand.Read(noise)
			c.Put("noise", noise)
		}
	}
	if strings.Contains(c.Key(), "shelf") && e.Torn == "" {
		e.Torn = cmp.Or(browse(c, s, o.Watch, what != "get"), rewrite(c, s, o.Bulk))
	}
	if strings.Contains(c.Key(), "ledger") && e.Torn == "" {
		e.Torn = post(c, s, e.Parent)
	}
	if e.N, e.Head = s.N, s.Head; finish != nil {
		finish(e)
	}
	if what == "message" && live {
		e.Pad = o.Pad
	}
	if c.Err() != nil && stories { // it was given up on, and its reads may have failed
		e.Torn, e.Found = "", nil
	}
	e.Ended = now()
	line, _ := json.Marshal(e)
	if _, err := file.Write(append(line, '\n')); err != nil {
		log.Fatal(err)
	}
	if stories { // only the log needs these
		e.Found, e.Changes = nil, nil
		line, _ = json.Marshal(e)
	}
	if strings.Contains("srio", kind) && what != "get" && what != "connect" {
		c.Broadcast(actor.Text(strings.TrimSpace(string(line) + "\n" + string(filler(s.Head, e.Pad)))))
		if strings.HasPrefix(c.Key(), "cursors") {
			c.BroadcastEphemeral(aside("ephemeral", s.Head, 0))
		}
	}
	time.Sleep(max(o.Work, o.Until-now()))
	return append(append(line, '\n'), filler(s.Head, o.Pad)...)
}

func spec(kind string, sleepAfter time.Duration) actor.Kind {
	methods := actor.Methods[state]{"crash": func(*actor.Context, *state, []byte) ([]byte, error) { os.Exit(3); return nil, nil }}
	methods["hang"] = func(*actor.Context, *state, []byte) ([]byte, error) { select {} }
	for _, what := range []string{"add", "get", "fail", "set", "cancel", "relay", "stream", "take", "release", "push", "late", "unsavable", "panic", "chain"} {
		methods[what] = func(c *actor.Context, s *state, body []byte) (_ []byte, err error) {
			var o order
			if err := json.Unmarshal(body, &o); err != nil {
				return nil, actor.ErrBadRequest
			}
			checkCargo(o, body)
			if what == "take" && s.Taken {
				return step(kind, c, s, "get", o, nil), nil
			}
			var head string
			reply := step(kind, c, s, what, o, func(e *exec) {
				switch head = e.Head; what {
				case "fail":
					c.Put("poison", []byte(e.Head))
					err = fmt.Errorf("as ordered by %d. Nothing is saved", o.Op)
				case "set":
					e.Due, e.Wall = e.At+o.In, time.Now().Add(o.In).UnixMilli()
					c.SetAlarm(o.Name, time.UnixMilli(e.Wall), []byte(e.Head))
					e.leaves(alarmEntry(o.Name), e.Head)
				case "cancel":
					e.leaves(alarmEntry(o.Name), "")
					c.CancelAlarm(o.Name)
				case "take", "release":
					s.Taken = what == "take"
				case "push":
					if s.Pending = append(s.Pending, o.Op); len(s.Pending) == 1 {
						c.SetAlarm("flush", time.Now().Add(100*time.Millisecond), nil)
					}
				case "late":
					time.AfterFunc(100*time.Millisecond, func() { c.Put("poison", []byte(e.Head)) })
				case "unsavable":
					s.Ratio = math.NaN()
				case "chain":
					if next, rest, _ := strings.Cut(o.Relation, " "); next != "" {
						name, key, _ := strings.Cut(next, "/")
						_, err = c.Call(name, key, "chain", fmt.Appendf(nil, `{"Relation":%q}`, rest))
					}
				case "relay":
					name, key, _ := strings.Cut(o.Relation, "/")
					method := map[bool]string{true: "get", false: "add"}[o.In > 0]
					var reply []byte
					inner := fmt.Appendf(nil, `{"Op":%d,"Work":%d}`, -o.Op, o.In)
					if o.Cargo > 0 {
						inner = fmt.Appendf(inner[:len(inner)-1], `,"Cargo":%d,"Bytes":"%s"}`, o.Cargo, o.Bytes)
					}
					if o.Varies {
						inner = fmt.Appendf(inner[:len(inner)-1], `,"Name":%q}`, e.Head)
					}
					if o.Name == "fickle" && e.Gen%2 == 0 { // as if each generation were another deploy
						o.Name = ""
					}
					if o.Name == "" || o.Name == "both" {
						reply, err = c.Call(name, key, method, inner)
					}
					for i := 0; o.Name != "" && err == nil && i <= int(e.Gen%3); i++ { // each generation repeats it a different number of times
						reply, err = c.CallWithID(o.Name, name, key, method, inner)
					}
					if err == nil {
						err = json.Unmarshal(reply, &e.Inner)
					}
					if err == nil && o.Fails {
						err = errors.New("as ordered")
					}
				}
			})
			if what == "panic" {
				panic("as ordered")
			}
			for i := 0; what == "stream" && i < o.Seq && err == nil; i++ {
				err = c.Emit(fmt.Appendf(nil, "%s %d", head, i))
				time.Sleep(20 * time.Millisecond)
			}
			if what == "stream" && o.Fails {
				os.Exit(3)
			}
			if what == "add" && o.Work == 0 && o.Pad == 0 {
				if buffer, _ := replies.Get(c); buffer != nil {
					*buffer = append((*buffer)[:0], reply...)
					reply = *buffer
				}
			}
			return reply, err
		}
	}
	hook := func(what string) func(*actor.Context, *state) error {
		return func(c *actor.Context, s *state) error { step(kind, c, s, what, order{}, nil); return nil }
	}
	k := actor.Spec[state]{Namespace: os.Getenv("AUDIT_NAMESPACE"), Name: kind, SleepAfter: sleepAfter, CallTimeout: callTimeout, Methods: methods,
		Lazy: os.Getenv("AUDIT_LAZY") != "",
		OnStateLost: func(c *actor.Context, s *state) error {
			step(kind, c, s, "told", order{}, func(e *exec) {
				if asOf, older := c.StateAsOf(); older {
					e.Due = max(1, asOf.Round(0).Sub(epoch()))
				}
				_, e.Backup = c.BackupTime()
			})
			return nil
		},
		OnAlarm: func(c *actor.Context, s *state, a actor.Alarm) error {
			step(kind, c, s, "ring", order{Name: a.Name}, func(e *exec) {
				e.Due, e.Wall, e.Failures = a.At.Round(0).Sub(epoch()), a.At.UnixMilli(), a.Failures
				e.had(alarmEntry(a.Name), string(a.Payload))
				e.leaves(alarmEntry(a.Name), "")
			})
			if s.Taken {
				return errors.New("the lock is taken")
			}
			if stories && a.Name == "failing" && a.Failures < 2 {
				return errors.New("as ordered")
			}
			return nil
		}}
	switch kind {
	case "h":
		k.OnWake, k.OnSleep, k.OnDestroy = hook("wake"), hook("sleep"), hook("destroy")
	case "w":
		k.OnWake = func(c *actor.Context, s *state) error {
			step(kind, c, s, "wake", order{}, nil)
			return errors.New("as ordered")
		}
	case "v":
		k.OnWake = func(c *actor.Context, s *state) error {
			step(kind, c, s, "wake", order{Noise: 512 << 10}, nil)
			return nil
		}
	case "z":
		k.OnDestroy = hook("destroy")
		k.OnWake = func(*actor.Context, *state) error {
			for range 60 { // in steps, so that a pause delays it
				time.Sleep(100 * time.Millisecond)
			}
			return nil
		}
	case "c":
		addSchedule(&k)
	case "m":
		k.FollowCallers = 5 * time.Second
	case "n":
		k.OnStateLost = nil
	case "g":
		k.OnSleep = func(c *actor.Context, s *state) error {
			step(kind, c, s, "sleep", order{Fat: 300_000}, nil)
			return nil
		}
	case "f":
		k.OnAlarm = func(c *actor.Context, s *state, _ actor.Alarm) (err error) {
			step(kind, c, s, "flush", order{Batch: s.Pending, Work: 30 * time.Millisecond}, func(e *exec) {
				body, _ := json.Marshal(order{Batch: s.Pending})
				if body, err = c.Call("a", "inner-"+c.Key(), "add", body); err == nil {
					s.Pending, err = nil, json.Unmarshal(body, &e.Inner)
				}
			})
			return err
		}
	case "r", "o":
		k.Durability, k.AutoFailover = actor.Replicated, kind == "o"
		fallthrough
	case "s", "i":
		k.OnConnect = func(c *actor.Context, s *state, conn actor.Conn, r actor.ConnectRequest) error {
			name := r.Query.Get("name")
			conn.Attach([]byte(name))
			line := bytes.TrimSpace(step(kind, c, s, "connect", order{Name: name}, func(e *exec) {
				e.Conn = conn.ID()
				e.had(connEntry(conn), "")
				e.leaves(connEntry(conn), name)
			}))
			conn.Send(actor.Text(string(line)))
			c.Broadcast(actor.Text(string(line)), conn)
			if strings.HasPrefix(name, "unwanted-") {
				return errors.New("as ordered")
			}
			return nil
		}
		k.OnMessage = func(c *actor.Context, s *state, conn actor.Conn, m actor.Message) error {
			var o order
			err := json.Unmarshal(m.Data, &o)
			if checkCargo(o, m.Data); o.Cursor {
				c.BroadcastEphemeral(aside("cursor", s.Head, 0))
				return err
			}
			step(kind, c, s, "message", o, func(e *exec) {
				if e.Conn = conn.ID(); nameOf(conn) != o.Name {
					e.Torn = "the attachment is " + string(conn.Attachment())
				}
				if o.Closes {
					e.leaves(connEntry(conn), "")
				} else if o.Attaches {
					e.leaves(connEntry(conn), o.Name+" "+e.Head)
				}
			})
			if obey(c, conn, o, s.Head); o.Fails {
				return errors.New("as ordered")
			}
			if o.In > 0 {
				time.AfterFunc(o.In, func() { conn.Send(actor.Text("too late")) })
			}
			return err
		}
		k.OnClose = func(c *actor.Context, s *state, conn actor.Conn, code int, _ string) error {
			step(kind, c, s, "close", order{Name: nameOf(conn), Work: 20 * time.Millisecond}, func(e *exec) {
				e.Conn, e.Code = conn.ID(), code
				e.had(connEntry(conn), string(conn.Attachment()))
				e.leaves(connEntry(conn), "")
			})
			return nil
		}
	}
	if kind == "i" {
		addTimer(&k)
	}
	if deeds != nil {
		addTasks(&k)
	}
	return k
}

// bridge serves /DC/NAME/KEY?kind=… by one request of the Go client, and answers as a node would.
func bridge(listen string, datacenters []string) {
	clients, addresses := map[string]*client.Client{}, map[string][]string{}
	for _, dc := range datacenters {
		name, nodes := strings.Split(dc, "=")[0], strings.Split(dc, "=")[1]
		c, err := client.Dial(context.Background(), client.Config{Nodes: strings.Split(nodes, ",")})
		if err != nil {
			log.Fatal(err)
		}
		clients[name], addresses[name] = c, strings.Split(nodes, ",")
	}
	http.HandleFunc("/{dc}/burst", func(w http.ResponseWriter, r *http.Request) { burst(w, r, addresses[r.PathValue("dc")]) })
	http.HandleFunc("/{dc}/{name}/{key}/output/{task}", func(w http.ResponseWriter, r *http.Request) {
		ref := clients[r.PathValue("dc")].Actor("default", r.PathValue("name"), r.PathValue("key"))
		follow(w, ref.Output(r.Context(), r.PathValue("task"), r.Header.Get("Last-Event-ID")))
	})
	ops := map[string]client.Op{"create": client.OpGetOrCreate, "lookup": client.OpLookup, "auth": client.OpLookupAuthoritative,
		"destroy": client.OpDestroy, "move": client.OpMove, "reschedule": client.OpReschedule}
	http.HandleFunc("/{dc}/{name}/{key}", func(w http.ResponseWriter, r *http.Request) {
		q := r.URL.Query()
		req := client.Request{Op: ops[q.Get("kind")], Home: q.Get("home"), IdempotencyKey: r.Header.Get("Idempotency-Key"), NoCreate: q.Has("create"),
			Replicated: r.Header.Get("Berth-Durability") != ""}
		if _, known := ops[q.Get("kind")]; !known {
			req.Op, req.Method = client.OpCall, q.Get("kind")
			req.Body, _ = io.ReadAll(r.Body)
		}
		ref := clients[r.PathValue("dc")].Actor("default", r.PathValue("name"), r.PathValue("key")).Pin(r.Header.Get("Berth-Actor-Id"))
		got, err := ref.Do(r.Context(), req)
		if bytes.Contains(req.Body, []byte(`"Cargo"`)) {
			clear(req.Body) // its caller may use it again
			keep("a reply", got.Body)
		}
		h := w.Header()
		h.Set("Berth-Actor-Id", got.ID)
		h.Set("Berth-Home", got.Home)
		h.Set("Berth-Host", got.Host)
		h.Set("Berth-Durability", string(got.Durability))
		h.Set("Berth-Generation", fmt.Sprint(got.Generation))
		if e, failed := errors.AsType[*client.Error](err); failed {
			h.Set("Berth-Actor-Id", e.ID)
			w.WriteHeader(599)
			_ = json.NewEncoder(w).Encode(map[string]any{"code": e.Code, "detail": e.Detail, "retryable": e.Retryable,
				"executed": map[bool]string{true: "maybe", false: "no"}[e.Maybe]})
			return
		}
		if got.Created && req.Op == client.OpGetOrCreate {
			w.WriteHeader(http.StatusCreated)
		}
		_, _ = w.Write(got.Body)
	})
	log.Fatal(http.ListenAndServe(listen, nil))
}

// burst creates all the keys in its body at once, which is sooner than as many HTTP requests could. It answers with what became of each.
func burst(w http.ResponseWriter, r *http.Request, nodes []string) {
	var keys []string
	_ = json.NewDecoder(r.Body).Decode(&keys)
	var clients [8]*client.Client
	for i := range clients {
		var err error
		if clients[i], err = client.Dial(r.Context(), client.Config{Nodes: nodes}); err != nil {
			http.Error(w, err.Error(), http.StatusBadGateway)
			return
		}
		defer clients[i].Close()
	}
	ctx, cancel := context.WithTimeout(r.Context(), 3*time.Second)
	defer cancel()
	attempts := make([]map[string]any, len(keys))
	var callers sync.WaitGroup
	for i, key := range keys {
		callers.Go(func() {
			name, rest, _ := strings.Cut(key, "/")
			sent := now()
			got, err := clients[i%len(clients)].Actor("default", name, rest).Do(ctx, client.Request{Op: client.OpGetOrCreate})
			attempts[i] = map[string]any{"Sent": sent, "Done": now(), "Outcome": "ok", "ID": got.ID, "Home": got.Home}
			if e, failed := errors.AsType[*client.Error](err); failed {
				maps.Copy(attempts[i], map[string]any{"Outcome": map[bool]string{true: "maybe", false: "no"}[e.Maybe], "Code": e.Code, "Retryable": e.Retryable})
			}
		})
	}
	callers.Wait()
	_ = json.NewEncoder(w).Encode(attempts)
}

func main() {
	if os.Args[1] == "bridge" {
		bridge(os.Args[2], os.Args[3:])
	}
	if os.Args[1] == "hostile" {
		hostile(strings.Split(os.Getenv("BERTH_NODES"), ","), os.Getenv("BERTH_TOKEN"))
	}
	if os.Args[1] == "subjects" {
		subjects(strings.Split(os.Args[2], ","), os.Args[3], os.Args[4:])
		return
	}
	if limit, err := time.ParseDuration(os.Getenv("AUDIT_LIMIT_MS") + "ms"); err == nil {
		callTimeout = limit
	}
	var err error
	if file, err = os.OpenFile(os.Args[1], os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644); err != nil {
		log.Fatal(err)
	}
	if os.Getenv("AUDIT_TASKS") != "" {
		if deeds, err = os.OpenFile(os.Args[1]+".deeds", os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644); err != nil {
			log.Fatal(err)
		}
	}
	ctx, _ := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	ready := func() { _ = os.WriteFile(fmt.Sprint(os.Args[1], ".", os.Getpid(), ".ready"), nil, 0o644) }
	config := actor.Config{Ready: ready, Grace: 3 * time.Second}
	kinds := []actor.Kind{spec("a", 2*time.Second), spec("b", 2*time.Second), spec("q", 60*time.Millisecond), spec("h", 300*time.Millisecond),
		spec("s", 300*time.Millisecond), spec("f", 2*time.Second), spec("g", time.Second), spec("n", 2*time.Second), spec("w", 2*time.Second),
		spec("v", time.Second), spec("z", 300*time.Millisecond), spec("r", 300*time.Millisecond), spec("i", 300*time.Millisecond), spec("c", 60*time.Millisecond),
		roomKind(), rulesKind()}
	if os.Getenv("AUDIT_FAILOVER") != "" {
		kinds = append(kinds, spec("o", time.Second))
	}
	if os.Getenv("AUDIT_FOLLOW") != "" {
		kinds = append(kinds, spec("m", 2*time.Second))
	}
	if only := os.Getenv("AUDIT_KIND"); only != "" {
		kinds, config.TLS = []actor.Kind{spec(only, time.Minute)}, avoiding(os.Args[1]+".avoid")
	}
	if err := actor.Serve(ctx, config, kinds...); err != nil {
		log.Fatal(err)
	}
}

// avoiding makes no connection to a node while a file holds that node's name.
func avoiding(path string) *tls.Config {
	config, err := pki.ClientTLS(os.Getenv("BERTH_CA"))
	if err != nil {
		log.Fatal(err)
	}
	verify := config.VerifyConnection
	config.VerifyConnection = func(s tls.ConnectionState) error {
		if name, _ := os.ReadFile(path); string(name) == s.PeerCertificates[0].Subject.CommonName {
			return errors.New("no way to that node")
		}
		return verify(s)
	}
	return config
}
