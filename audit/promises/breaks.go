//go:build linux

package main

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"strings"
	"sync/atomic"
	"time"
)

// breaks ends connections in the middle of something, with no other fault. No part may pass for the whole.
// It needs TypeScript, since the Go client learns the nodes' addresses and then leaves a proxy out.
func breaks(r *run, _ T) {
	if !r.rec.TypeScript {
		must(fmt.Errorf("only the TypeScript client stays behind a proxy"))
	}
	r.probes()
	o := r.shuffled()
	r.phase(Phase{Name: "connections end early"}, 0, nil)
	each(upTo(20), func(i int) { r.cutMessage(i, o[0]) })
	each(upTo(40), func(i int) { r.halfClosedStream(i, o[0], o[i%len(o)]) })
	each(upTo(4), func(i int) { r.withheldMessages(i, o[0]) })
	r.halfClosedRestores(o[0], "ap-northeast")
	r.brokenCalls(o[0])
	r.heal("connections", "R8", nil)
}

func (r *run) httpAddress(node string) string {
	return strings.TrimPrefix(r.nodes[node].URL, "http://")
}

// cutMessage sends a whole message, and then the beginning of another, which would be valid by itself.
func (r *run) cutMessage(i int, dc string) {
	key, part := fmt.Sprint("s/apart-cut-", i), `{"Name":"apart","Seq":2}`
	s, err := r.listen(r.pickNode(dc, false), key, "")
	must(err)
	s.send(Order{Name: "apart", Seq: 1})
	header := []byte{0x01, 0x80 | byte(len(part)), 0, 0, 0, 0} // the first of its fragments
	if i%2 == 1 {
		header = []byte{0x81, 0x80 | byte(len(part)+10), 0, 0, 0, 0} // its only frame, which is longer
	}
	time.Sleep(sec)
	_, _ = s.Write(append(header, part...))
	must(s.Conn.(*net.TCPConn).CloseWrite())
	s.end(patience)
	if !within(patience, func() bool { time.Sleep(sec); return r.ran(key, "close") != nil }) {
		r.saw("W5", "no close hook ran for %s", key)
	}
	for _, e := range r.ran(key, "message") {
		if e.Seq != 1 {
			r.saw("E14", "the beginning of a message was handled: %v", e)
		}
	}
}

// halfClosed sends a request, closes its own side for writing after a while, and returns the answer. The status is 0 if there was none.
func (r *run) halfClosed(node string, req *http.Request, after T) (status int, text string) {
	conn, err := net.DialTimeout("tcp", r.httpAddress(node), patience)
	must(err)
	defer conn.Close()
	_ = conn.SetDeadline(time.Now().Add(patience))
	_ = req.Write(conn)
	time.Sleep(after)
	_ = conn.(*net.TCPConn).CloseWrite()
	resp, err := http.ReadResponse(bufio.NewReader(conn), req)
	if err != nil {
		return 0, ""
	}
	defer resp.Body.Close()
	data, err := io.ReadAll(resp.Body)
	if err != nil {
		return 0, ""
	}
	return resp.StatusCode, string(data)
}

func (r *run) halfClosedStream(i int, home, dc string) {
	a := Attempt{Order: Order{Seq: 3}, Kind: "stream", Key: fmt.Sprint("a/apart-half-", i), Node: r.pickNode(dc, false)}
	r.callApart(home, a.Key, "get", Order{})
	status, text := r.halfClosed(a.Node, r.request(context.Background(), &a), T(i/10)*20*ms)
	if a.events(text); status == http.StatusOK && (a.Code == "(no answer)" || a.Garbled != "") {
		r.saw("E14", "a half-closed stream of %s ended with neither its result nor an error: %q", a.Key, text)
	}
}

// withheldMessages reads nothing until its token has expired. The actor has by then sent more than the connection holds, and closed it with 1000.
func (r *run) withheldMessages(i int, dc string) {
	const messages = 70
	key := fmt.Sprint("s/apart-withheld-", i)
	r.callApart(dc, key, "get", Order{})
	token, err := r.cli("token", "client", "-n", "default", "--ttl", "5s")
	must(err)
	s, err := r.listenAfter(7*sec, r.pickNode(dc, false), key, strings.TrimSpace(token))
	must(err)
	for seq := 1; seq <= messages/10; seq++ { // it answers each with ten, and closes after the seventh
		s.send(Order{Name: "apart", Seq: seq, Pad: 100_000})
	}
	code, heard := s.end(patience)
	got := strings.Count(heard, "<last>")
	fmt.Printf("a socket whose token expired got %d of %d messages, and ended with %d\n", got, messages, code)
	if code == 1000 && got != messages {
		r.saw("W2", "a socket to %s closed with 1000 after %d of %d messages", key, got, messages)
	}
}

// halfClosedRestores overwrites actors through a proxy that closes its side before their home can have answered, and lets no repeat through.
func (r *run) halfClosedRestores(home, dc string) {
	if home == dc {
		home = dcs[0]
	}
	file, node := r.dir+"/halfclosed.backup", r.pickNode(dc, false)
	key := func(i int) string { return fmt.Sprint("n/apart-overwritten-", i) }
	each(upTo(4), func(i int) { r.callApart(home, key(i), "add", Order{}) })
	r.command("B2", "backup", "take", file, "--dc", home)
	for i := range 4 {
		r.callApart(home, key(i), "add", Order{})
		ctx, cancel := context.WithTimeout(context.Background(), patience)
		var refusal atomic.Value
		l, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", r.port+492))
		must(err)
		proxy := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
			if ctx.Err() != nil {
				panic(http.ErrAbortHandler)
			}
			if req.URL.Path != "/v1/admin/restore" {
				req.RequestURI, req.URL.Scheme, req.URL.Host = "", "http", r.httpAddress(node)
				if resp, err := client.Do(req); err == nil {
					defer resp.Body.Close()
					w.WriteHeader(resp.StatusCode)
					_, _ = io.Copy(w, resp.Body)
				}
				return
			}
			status, text := r.halfClosed(node, req, 30*ms)
			if status == http.StatusOK { // the node has said where the home is
				_, _ = io.WriteString(w, text)
				return
			}
			refusal.CompareAndSwap(nil, text)
			cancel()
		})}
		go func() { _ = proxy.Serve(l) }()
		out, _ := r.cliAt(ctx, "http://"+l.Addr().String(), "restore", "from", file, "--overwrite", "default/"+key(i))
		cancel()
		proxy.Close()
		text, asked := refusal.Load().(string)
		if !asked {
			must(fmt.Errorf("no request of a restore was cut short: %s", out))
		}
		time.Sleep(sec)
		n := r.writes(home, key(i))
		fmt.Printf("a half-closed overwrite left %d of 2 writes, and was answered with %.200q\n", n, text)
		if n != 2 && strings.Contains(text, `"executed":"no"`) {
			r.saw("E2", "%s had 2 writes, and has %d after an overwrite that was answered with %s", key(i), n, text)
		}
	}
}

// breakConnections is a proxy that ends each connection at a random byte, and changes none.
func breakConnections(l net.Listener, target string, broken *atomic.Int64) {
	const listing = "GET /v1/nodes" // with an answer to that, a client could leave the proxy out
	for {
		near, err := l.Accept()
		if err != nil {
			return
		}
		go func() {
			defer near.Close()
			in := bufio.NewReader(near)
			if start, _ := in.Peek(len(listing)); string(start) == listing {
				return
			}
			far, err := net.Dial("tcp", target)
			if err != nil {
				return
			}
			defer far.Close()
			go func() { _, _ = io.Copy(near, far) }()
			if _, err := io.CopyN(far, in, 4096+rand.Int64N(200_000)); err == nil {
				broken.Add(1)
			}
		}()
	}
}

// brokenCalls has the SDK's clients call through such proxies. No handler may get a damaged body, and no call may be saved twice.
func (r *run) brokenCalls(dc string) {
	const actors = 10
	var broken atomic.Int64
	var urls []string
	for i := range 40 { // clients of one URL share a connection
		l, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", r.port+440+i))
		must(err)
		defer l.Close()
		urls = append(urls, "http://"+l.Addr().String())
		go breakConnections(l, r.httpAddress(r.pickNode(dc, false)), &broken)
	}
	each(upTo(actors), func(i int) { r.callApart(dc, fmt.Sprint("a/apart-broken-", i), "get", Order{}) })
	must(r.spawn("broken.log", nil, r.host, "broken", strings.Join(urls, ","), "apart-broken-").Wait())
	var served, doubted int64
	out, _ := os.ReadFile(r.dir + "/broken.log")
	last := out[bytes.LastIndexByte(bytes.TrimSpace(out), '\n')+1:]
	if _, _ = fmt.Sscan(string(last), &served, &doubted); served == 0 || broken.Load() == 0 {
		must(fmt.Errorf("no calls were made across a break: %.300s", out))
	}
	var saved atomic.Int64
	each(upTo(actors), func(i int) { saved.Add(r.writes(dc, fmt.Sprint("a/apart-broken-", i))) })
	fmt.Printf("%d connections were broken; %d calls succeeded, %d failed in doubt, and %d were saved\n", broken.Load(), served, doubted, saved.Load())
	if n := saved.Load(); n < served || n > served+doubted {
		r.saw("E11", "across %d breaks, %d calls succeeded and %d failed in doubt, but %d were saved", broken.Load(), served, doubted, n)
	}
	for _, e := range r.execs() {
		if e.Name == "damaged" {
			r.saw("E14", "a handler was given a body that nobody sent: %v", e)
		}
	}
}

// cutRequests ends a plain and a chunked call at every byte, while the way back still works. None may be refused for good.
func cutRequests(r *run, _ T) {
	const key = "a/apart-cut-request"
	const head = "POST /v1/" + actorsPath + key + "/call/add HTTP/1.1\r\nHost: 127.0.0.1\r\n"
	r.probes()
	dc := r.shuffled()[0]
	r.phase(Phase{Name: "requests are cut short"}, 0, nil)
	r.callApart(dc, key, "get", Order{})
	for _, whole := range []string{head + "Content-Length: 4\r\n\r\n{}  ", head + "Transfer-Encoding: chunked\r\n\r\n2\r\n{}\r\n2\r\n  \r\n0\r\n\r\n"} {
		for length := 1; length < len(whole); length++ {
			if status, text := r.sendPart(r.pickNode(dc, false), whole[:length]); status != 0 && !strings.Contains(text, `"retryable":true`) {
				r.saw("E4", "a call that ended after %q was answered with %d %.200s", whole[max(0, length-20):length], status, text)
			}
		}
	}
	if n := r.writes(dc, key); n != 0 {
		r.saw("E14", "calls that were cut short left %d writes", n)
	}
	r.heal("requests", "R8", nil)
}

// sendPart closes its own side for writing after some bytes. The status is 0 if there was no answer.
func (r *run) sendPart(node, part string) (status int, text string) {
	conn, err := net.DialTimeout("tcp", r.httpAddress(node), patience)
	must(err)
	defer conn.Close()
	_ = conn.SetDeadline(time.Now().Add(patience))
	_, _ = io.WriteString(conn, part)
	_ = conn.(*net.TCPConn).CloseWrite()
	resp, err := http.ReadResponse(bufio.NewReader(conn), nil)
	if err != nil {
		return 0, ""
	}
	defer resp.Body.Close()
	data, _ := io.ReadAll(resp.Body)
	return resp.StatusCode, string(data)
}
