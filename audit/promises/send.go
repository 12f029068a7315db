//go:build linux

package main

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const patience = 14 * sec

var client = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 1000}}

// multiplexed reaches the TypeScript bridge over one connection.
var multiplexed = func() *http.Client {
	var only http.Protocols
	only.SetUnencryptedHTTP2(true)
	return &http.Client{Transport: &http.Transport{Protocols: &only, MaxConnsPerHost: 1}}
}()

func (r *run) send(a Attempt) *Attempt { return r.sendFor(a, patience) }

func (r *run) request(ctx context.Context, a *Attempt) *http.Request {
	method, path, query, body := "POST", "/v1/namespaces/default/actors/"+a.Key, url.Values{}, []byte{}
	switch a.Kind {
	case "create":
		if method = "PUT"; a.Place != "" {
			body = []byte(`{"home":"` + a.Place + `"}`)
		}
	case "lookup":
		method = "GET"
	case "auth":
		method, query["consistent"] = "GET", []string{"true"}
	case "inspect":
		method, path, query["limit"] = "GET", "/v1/admin/namespaces/default/actors/"+a.Key, []string{"1"}
	case "destroy":
		method = "DELETE"
	case "move":
		path, body = path+"/move", []byte(`{"home":"`+a.To+`"}`)
	case "reschedule":
		path += "/reschedule"
	default:
		path += "/call/" + a.Kind
		if body = a.body(); a.Place != "" {
			query.Set("home", a.Place)
		}
		if a.NoCreate {
			query.Set("create", "false")
		}
	}
	base := "http://" + r.bridge(a.DC)
	if a.Node == "sdk" {
		method, path = "POST", "/"+a.DC+"/"+a.Key
		query.Set("kind", a.Kind)
		query.Set("home", cmp.Or(map[bool]string{true: a.To}[a.Kind == "move"], a.Place))
	} else {
		base = r.nodes[a.Node].URL
	}
	req, _ := http.NewRequestWithContext(ctx, method, strings.TrimSuffix(base+path+"?"+query.Encode(), "?"), bytes.NewReader(body))
	if a.Pin != "" {
		req.Header.Set("Berth-Actor-Id", a.Pin)
	}
	if a.Keyed { // in lower case, or net/http would repeat it unrecorded
		req.Header["idempotency-key"] = []string{fmt.Sprint("op-", cmp.Or(a.Reuses, a.Op))}
	}
	if a.Replicated {
		req.Header.Set("Berth-Durability", replicated)
	}
	if a.Try != "" {
		req.Header.Set("Berth-Attempt", a.Try)
	}
	if a.Timeout != 0 {
		req.Header.Set("Berth-Timeout-Ms", fmt.Sprint(a.Timeout.Milliseconds()))
	}
	if a.Kind == "stream" && !a.Unstreamed {
		req.Header.Set("Accept", "text/event-stream")
	}
	return req
}

// sendFor makes one attempt, hangs up if it takes longer than wait, and records it.
func (r *run) sendFor(a Attempt, wait T) *Attempt {
	if a.Op == 0 {
		a.Op = r.ops.Add(1)
	}
	if r.cargo && a.call() {
		a.addCargo()
	}
	if a.Node == "" {
		a.Node = r.pickNode(a.DC, a.Class == "hot" && chance(0.2))
	}
	var wrote atomic.Int64
	ctx, cancel := context.WithTimeout(context.Background(), wait)
	defer cancel()
	req := r.request(httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{WroteRequest: func(httptrace.WroteRequestInfo) { wrote.Store(int64(now())) }}), &a)
	if a.Sent = now(); a.Node == "sdk" {
		req.Header.Set("Audit-Sent", fmt.Sprint(int64(a.Sent)))
	}
	var data []byte
	resp, err := map[bool]*http.Client{true: multiplexed, false: client}[a.Node == "sdk" && r.rec.TypeScript].Do(req)
	if err == nil {
		data, err = io.ReadAll(resp.Body)
		resp.Body.Close()
	}
	a.Done, a.Wrote = now(), T(wrote.Load())
	switch {
	case errors.Is(err, syscall.ECONNREFUSED) && a.Wrote == 0:
		a.Outcome, a.Code, a.Retryable = "no", "(node down)", true
	case err != nil:
		a.Outcome, a.Code, a.Retryable = "maybe", "(no answer)", true
	default:
		a.read(resp, data)
	}
	return r.keep(&a)
}

func (r *run) keep(a *Attempt) *Attempt {
	if a.ok() {
		r.lastID.Store(a.Key, a.ID)
	}
	r.locked(func() { r.rec.Attempts = append(r.rec.Attempts, a) })
	return a
}

func (a *Attempt) problem(data []byte) {
	var p struct {
		Code, Executed, Detail string
		Retryable              bool
		Status                 int
	}
	_ = json.Unmarshal(data, &p)
	a.Outcome, a.Code, a.Retryable, a.Detail, a.Status = p.Executed, p.Code, p.Retryable, p.Detail[:min(len(p.Detail), 240)], cmp.Or(p.Status, a.Status)
}

func (a *Attempt) read(resp *http.Response, data []byte) {
	h := resp.Header
	a.ID, a.Home, a.Host, a.Status = h.Get("Berth-Actor-Id"), h.Get("Berth-Home"), h.Get("Berth-Host"), resp.StatusCode
	a.Durability = h.Get("Berth-Durability")
	_, _ = fmt.Sscan(h.Get("Berth-Generation"), &a.Gen)
	switch a.Outcome = "ok"; {
	case resp.StatusCode >= 300:
		a.problem(data)
	case a.Kind == "inspect":
		var shown struct {
			ID, Home   string
			Generation uint64
			Lost       bool   `json:"state_lost"`
			AsOf       string `json:"state_as_of"`
			State      struct{ JSON Exec }
		}
		_ = json.Unmarshal(data, &shown)
		if a.ID, a.Home, a.Gen = shown.ID, shown.Home, shown.Generation; !shown.Lost && shown.AsOf == "" {
			a.Reply = &Exec{What: "get", ID: a.ID, Key: a.Key, Op: a.Op, Gen: a.Gen, N: shown.State.JSON.N, Head: shown.State.JSON.Head}
		}
	case strings.HasPrefix(h.Get("Content-Type"), "text/event-stream"):
		a.events(string(data))
	case a.call():
		a.reply(data)
	}
}

func (a *Attempt) reply(data []byte) {
	line, pad, _ := bytes.Cut(data, []byte("\n"))
	a.Reply = new(Exec)
	err := json.Unmarshal(line, a.Reply)
	if err != nil || !bytes.Equal(pad, filler(a.Reply.Head, a.Pad)) {
		a.Garbled = fmt.Sprintf("the reply has %d bytes, %.60q, for a padding of %d", len(data), data, a.Pad)
	}
}

func (a *Attempt) events(text string) {
	a.Outcome, a.Code, a.Retryable = "maybe", "(no answer)", true
	var parts []string
	for event := range strings.SplitSeq(text, "\n\n") {
		name, data := "", []string{}
		for line := range strings.SplitSeq(event, "\n") {
			if rest, found := strings.CutPrefix(line, "event:"); found {
				name = strings.TrimSpace(rest)
			} else if rest, found := strings.CutPrefix(line, "data:"); found {
				data = append(data, strings.TrimPrefix(rest, " "))
			}
		}
		switch body := strings.Join(data, "\n"); {
		case name == "result":
			a.Outcome, a.Code, a.Retryable = "ok", "", false
			a.reply([]byte(body))
		case name == "problem":
			a.problem([]byte(body))
		case len(data) > 0:
			parts = append(parts, body)
		}
	}
	for i, part := range parts {
		a.Run, _, _ = strings.Cut(parts[0], " ")
		if part != fmt.Sprint(a.Run, " ", i) || a.ok() && a.Run != a.Reply.Head {
			a.Garbled = fmt.Sprint("the parts were ", parts)
		}
	}
	if a.ok() && len(parts) != a.Seq {
		a.Garbled = fmt.Sprint("a result came after the parts ", parts)
	}
}

// socket opens a WebSocket, sends numbered messages for a while, waits for the echo of the last, and closes it.
func (r *run) socket(key, dc string, lasts T) { r.socketOf("", key, dc, lasts) }

// socketOf may end it in one of the manners that stories.go lists.
func (r *run) socketOf(manner, key, dc string, lasts T) {
	a := &Attempt{Order: Order{Op: r.ops.Add(1)}, Kind: "connect", Class: "socket", Key: key, DC: dc, Node: r.pickNode(dc, false), Sent: now(),
		Outcome: "maybe", Code: "(no answer)", Retryable: true}
	s := &Socket{Name: fmt.Sprint(manner, "socket-", a.Op), Key: key, DC: dc, Node: a.Node}
	a.Name = s.Name
	address := strings.TrimPrefix(r.nodes[a.Node].URL, "http://")
	conn, err := net.DialTimeout("tcp", address, patience)
	if err != nil {
		return
	}
	defer conn.Close()
	_ = conn.SetDeadline(time.Now().Add(patience))
	fmt.Fprintf(conn, "GET /v1/namespaces/default/actors/%s/connect?name=%s HTTP/1.1\r\nHost: %s\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"+
		"Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\n\r\n", key, s.Name, address)
	a.Wrote = now()
	in := bufio.NewReader(conn)
	if resp, err := http.ReadResponse(in, nil); err == nil { //nolint:bodyclose // the connection is closed instead
		var data []byte
		if resp.StatusCode != http.StatusSwitchingProtocols {
			data, _ = io.ReadAll(resp.Body)
		}
		a.Code = ""
		a.read(resp, data)
	}
	if a.Done = now(); !r.keep(a).ok() {
		return
	}
	_ = conn.SetDeadline(time.Time{})
	s.ID, s.Opened = a.ID, a.Done
	var mu sync.Mutex
	write := func(opcode byte, data []byte) {
		for frame := range frames(opcode, data) { // a pong may come between two
			mu.Lock()
			_ = conn.SetWriteDeadline(time.Now().Add(45 * sec))
			_, _ = conn.Write(frame)
			mu.Unlock()
		}
	}
	var echoed atomic.Int64
	var closing atomic.Bool
	closed := make(chan bool)
	go func() {
		defer close(closed)
		tick := 0
		code, reason := readFrames(in, write, func(data []byte) {
			var e Exec
			if line, pad, _ := bytes.Cut(data, []byte("\n")); json.Unmarshal(line, &e) != nil || !bytes.Equal(pad, filler(e.Head, e.Pad)) {
				e.What = "garbled"
			}
			switch e.What {
			case "garbled", "cursor", "ephemeral", "timer":
				s.Asides = append(s.Asides, Aside{now(), e.What, e.Head, e.Seq, len(s.Got), tick})
				return
			case "tick":
				tick = e.Seq
			}
			if s.Got = append(s.Got, Heard{now(), e.Head, e.Parent}); e.What == "message" && e.Name == s.Name {
				echoed.Store(int64(e.Seq))
			}
		})
		if s.Closed = now(); !closing.Load() {
			s.Code, s.Reason = code, reason
		}
	}()
	say := func(all []Order) {
		for _, o := range all {
			if write(1, o.body()); !o.Cursor {
				s.SentAt = append(s.SentAt, now())
			}
		}
	}
	over := func() bool {
		select {
		case <-closed:
			return true
		default:
			return false
		}
	}
	for end := now() + lasts; now() < end && !r.stopped.Load() && !over(); time.Sleep(pick([]T{0, 0, 20 * ms, 150 * ms, 900 * ms})) {
		say(s.nextMessages())
	}
	say(s.lastMessages())
	s.Starved = !within(45*sec, func() bool { return over() || s.is(hasty) || int(echoed.Load()) == s.Sent && !s.is(kicked) })
	if closing.Store(true); !over() {
		s.Drained = !s.Starved && !s.is(hasty)
		write(8, []byte{3, 232})
		_ = conn.SetReadDeadline(time.Now().Add(3 * sec))
	}
	<-closed
	r.locked(func() { r.rec.Sockets = append(r.rec.Sockets, s) })
}

// frames splits a message into frames, which are masked with zeros.
func frames(opcode byte, data []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for last := false; !last; opcode = 0 {
			size := min(len(data), 60_000)
			if last = size == len(data); last {
				opcode |= 0x80
			}
			head := []byte{opcode, 0x80 | byte(min(size, 126))}
			if size >= 126 {
				head = binary.BigEndian.AppendUint16(head, uint16(size))
			}
			if !yield(slices.Concat(head, make([]byte, 4), data[:size])) {
				return
			}
			data = data[size:]
		}
	}
}

func readFrames(in *bufio.Reader, write func(byte, []byte), message func([]byte)) (code int, reason string) {
	var whole []byte
	for {
		var head [10]byte
		_, err := io.ReadFull(in, head[:2])
		size := int(head[1] & 127)
		if extra := map[int]int{126: 2, 127: 8}[size]; err == nil && extra > 0 {
			_, err = io.ReadFull(in, head[10-extra:])
			size = int(binary.BigEndian.Uint64(head[2:]))
		}
		data := make([]byte, size)
		if err == nil {
			_, err = io.ReadFull(in, data)
		}
		switch opcode := head[0] & 15; {
		case err != nil:
			return 1006, err.Error()
		case opcode == 8 && size < 2:
			return 1005, ""
		case opcode == 8:
			return int(binary.BigEndian.Uint16(data)), string(data[2:])
		case opcode == 9:
			write(10, data)
		case opcode < 3:
			if whole = append(whole, data...); head[0]&0x80 != 0 {
				message(whole)
				whole = nil
			}
		}
	}
}
