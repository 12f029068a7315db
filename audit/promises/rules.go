//go:build linux

package main

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"os"
	"path"
	"strings"
	"sync"
	"time"
)

// rules tries each case that once gave a wrong answer in silence, from every datacenter. Then handlers repeat named calls while their hosts die.
func rules(r *run, d T) {
	o := r.begin(1)
	r.phase(Phase{Name: "requests that were once answered wrongly", Owed: "R9"}, 0, nil)
	var wg sync.WaitGroup
	for i, dc := range dcs {
		for _, try := range []func(int, string){r.ambiguousStates, r.oddBodies, r.slowReader, r.patientHook, r.boundSocket} {
			wg.Go(func() { try(i, dc) })
		}
	}
	r.behindProxy(o[0])
	wg.Wait()
	r.unheardNamespace(o[1], o[2])

	r.every(40, func() {
		r.repeat(Attempt{Order: Order{Name: "named", Relation: fmt.Sprint("q/inner-", rand.N(20)), Work: rand.N(80 * ms)}, Kind: "relay", Class: "hot",
			Key: fmt.Sprint("a/namer-", rand.N(40)), DC: o[0], Keyed: true, Node: viaSDK(0.3)})
	})
	r.every(30, func() {
		a := r.repeat(Attempt{Order: Order{Name: pick([]string{"fickle", "fickle", "fickle", "both"}), Relation: fmt.Sprint("q/inner-", rand.N(20)), Work: rand.N(sec)},
			Kind: "relay", Class: "hot", Key: fmt.Sprint("a/fickle-", rand.N(200)), DC: o[0], Keyed: true, Node: viaSDK(0.3)})
		if a.Name == "both" && a.ok() {
			r.saw("H8", "one run made a call both with and without an ID: %v", a)
		}
	})
	r.phase(Phase{Name: "named calls, as hosts die"}, 0, nil)
	for end := now() + d; now() < end; time.Sleep(r.between(4*sec, 5*sec)) {
		h := hostName(o[0], 1+r.rng.IntN(hostsPerDC))
		r.do("kill", h)
		r.do("start", h)
	}
	r.heal("named calls", "R7", nil)
}

// ambiguousStates makes changes that would not read back as they were left. Each must be refused and save nothing, or else read back so.
func (r *run) ambiguousStates(i int, dc string) {
	for promise, methods := range map[string]string{"D13": "count count count", "D14": "share change change"} {
		key, kept := fmt.Sprint("x/apart-", promise, "-", i), ""
		for method := range strings.FieldsSeq(methods) {
			status, text := r.callApart(dc, key, method, Order{})
			if status == http.StatusOK {
				kept = text
			}
			if method == "change" && status == http.StatusOK || kept == "" {
				r.saw(promise, "%s of %s was answered with %d %s", method, key, status, text)
			}
			r.answer(dc, "POST", key+"/reschedule", "", fmt.Sprint("apart-", r.ops.Add(1)))
			if _, shown := r.callApart(dc, key, "show", Order{}); shown != kept {
				r.saw(promise, "%s was left as %s, and after %s read back as %s", key, kept, method, shown)
			}
		}
	}
}

func (r *run) oddBodies(i int, dc string) {
	call := fmt.Sprint(actorsPath, "x/apart-bodies-", i, "/call/")
	var packed bytes.Buffer
	z := gzip.NewWriter(&packed)
	_, _ = z.Write([]byte("plain"))
	must(z.Close())
	if status, text := r.ask(r.pickNode(dc, false), "", "POST", call+"echo", packed.String(), "Content-Encoding", "gzip"); status/100 != 4 && text != "plain" {
		r.saw("E16", "a compressed body was answered with %d %q", status, text)
	}
	if r.rec.TypeScript { // its numbers are doubles by the language's own rule
		return
	}
	const large = `{"id":637831257272814405}`
	if status, text := r.ask(r.pickNode(dc, false), "", "POST", call+"any", large); status/100 != 4 && strings.TrimSpace(text) != large {
		r.saw("E16", "a large integer came back as %d %s", status, text)
	}
}

// slowReader takes 12 s over what an actor sent before it closed, and acknowledges each message.
func (r *run) slowReader(i int, dc string) {
	s, err := r.listenWith(0, func(s *listener) { time.Sleep(800 * ms); s.send(Order{Name: "got"}) }, r.pickNode(dc, false), fmt.Sprint("x/apart-flood-", i), "")
	if err != nil {
		r.saw("W7", "%v", err)
		return
	}
	s.send(Order{Name: "flood"})
	if code, heard := s.end(30 * sec); code != 4000 || len(heard) != 15*100_000 {
		r.saw("W7", "a slow client got %d bytes, and then the code %d", len(heard), code)
	}
}

func (r *run) patientHook(i int, dc string) {
	key := fmt.Sprint("x/apart-patient-", i)
	s, err := r.listen(r.pickNode(dc, false), key, "")
	if err != nil {
		r.saw("W8", "%v", err)
		return
	}
	s.write(8, []byte{3, 232})
	s.end(3 * sec)
	time.Sleep(9 * sec)
	if _, text := r.callApart(dc, key, "show", Order{}); !strings.Contains(text, `"Closed":1`) {
		r.saw("W8", "a close hook that waited 3.5 s for another actor left %s", text)
	}
}

func (r *run) boundSocket(i int, dc string) {
	for _, change := range []string{"reschedule", "move"} {
		key := fmt.Sprint("x/apart-bound-", change, "-", i)
		r.callApart(dc, key, "show", Order{})
		s, err := r.listen(r.pickNode(pick(dcs), false), key, "")
		if err != nil {
			r.saw("W9", "%v", err)
			return
		}
		r.answer(dc, "POST", key+"/"+change, map[bool]string{true: `{"home":"` + pick(except(dc)) + `"}`}[change == "move"], key)
		r.callApart(dc, key, "show", Order{})
		if code, _ := s.end(5 * sec); code != 1012 {
			r.saw("W9", "after a %s and a call, a bound socket to %s had the code %d", change, key, code)
		}
	}
}

// behindProxy has plain HTTP and the TypeScript client call through a proxy that treats paths as nginx does under a prefix: it decodes them, merges slashes and resolves dots.
func (r *run) behindProxy(dc string) {
	l, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", r.port+440))
	must(err)
	defer l.Close()
	node := r.httpAddress(r.pickNode(dc, false))
	go func() {
		_ = http.Serve(l, &httputil.ReverseProxy{Rewrite: func(p *httputil.ProxyRequest) {
			p.Out.URL = &url.URL{Scheme: "http", Host: node, Path: strings.TrimPrefix(path.Clean(p.In.URL.Path), "/berth"), RawQuery: p.In.URL.RawQuery}
		}})
	}()
	for _, key := range []string{"apart-plain", "/apart-plain", "apart-plain//a/../b c+%2F"} {
		var reply Exec
		resp, err := client.Post("http://"+l.Addr().String()+"/berth/v1/namespaces/default/actor/a/call/get?berth-key="+url.QueryEscape(key), "", strings.NewReader("{}"))
		must(err)
		_ = json.NewDecoder(resp.Body).Decode(&reply)
		if resp.Body.Close(); reply.Key != "a/"+key {
			r.saw("E15", "a call of %q was answered with %s, by %q", key, resp.Status, reply.Key)
		}
	}
	if !r.rec.TypeScript { // the Go client does not speak HTTP
		return
	}
	must(r.spawn("proxied.txt", nil, r.host, "proxied", "http://"+l.Addr().String()+"/berth").Wait())
	out, _ := os.ReadFile(r.dir + "/proxied.txt")
	for line := range strings.Lines(string(out)) {
		if promise, what, _ := strings.Cut(line, " "); promise == "E15" || promise == "E16" {
			r.saw(promise, "%s", strings.TrimSpace(what))
		}
	}
}

// unheardNamespace adds a namespace while a datacenter is cut off. No node may then refuse it as final.
func (r *run) unheardNamespace(off, from string) {
	var uncut func()
	r.phase(Phase{Name: "a namespace is added in a cut of " + off}, r.between(0, 2*sec), func() { uncut = r.cut([]string{off}, nil, false) })
	defer uncut()
	token, err := r.cli("token", "client", "-n", "unheard")
	must(err)
	r.command("E17", "namespace", "create", "unheard", "--dc", from)
	for range 10 {
		each(dcs, func(dc string) {
			each(nodesOf(dc), func(n string) {
				status, text := r.ask(n, strings.TrimSpace(token), "GET", "namespaces/unheard/actors/a/k", "")
				if !strings.Contains(text, `"not_found"`) && !strings.Contains(text, `"retryable":true`) {
					r.saw("E17", "%s answered %d %s", n, status, text)
				}
			})
		})
		time.Sleep(300 * ms)
	}
}

// restoredThere restores a lost datacenter's file into one that is far from where its actors would go by themselves.
func restoredThere(r *run, _ T) {
	r.probes()
	o := r.shuffled()
	file := r.dir + "/lost.backup"
	r.command("B2", "backup", "take", file, "--dc", o[0])
	r.phase(Phase{Name: "lost " + o[0]}, 4*sec, func() { r.destroyAll(o[:1]) })
	r.declare(o[:1], o[1:])
	r.expectHeld(o[0], o[1]) // those calls give them a home
	out, err := r.cli("restore", "from", file, "--dc", o[2])
	each(upTo(ownKeys), func(i int) {
		if a := r.insist("R8", patience, Attempt{Kind: "auth", Class: "held", Key: ownKey(o[0], i), DC: o[1]}); err == nil && a.Home != o[2] && !strings.Contains(out, a.Home) {
			r.saw("B13", "a restore into %s succeeded, and did not say that an actor is elsewhere: %v: %s", o[2], a, out)
		}
	})
	r.command("B3", "restore", "from", file, "--dc", o[1])
	r.letGo(o[1], o[0])
	r.replaceAll(o[0])
}
