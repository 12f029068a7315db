//go:build linux

package main

import (
	"bytes"
	"fmt"
	"os"
	"strings"
	"sync"
	"time"
)

// tenants spot-checks tokens, revocation, a quota and a poison call, in every datacenter and across a power cut.
// It is no attack. Its own requests are not in the record, so their keys are apart from the load's.
func tenants(r *run, _ T) {
	o := r.begin(0)
	cli := func(args ...string) string { out, err := r.cli(args...); must(err); return strings.TrimSpace(out) }
	ask := func(dc, token, method, path, body string, headers ...string) (int, string) {
		return r.ask(r.pickNode(dc, false), token, method, path, body, headers...)
	}
	expect := func(promise string, status int, token, method, path, body string, headers ...string) {
		each(dcs, func(dc string) {
			if got, text := ask(dc, token, method, path, body, headers...); got != status {
				r.saw(promise, "%s %s in %s: %d %.200s; want %d", method, path, dc, got, text, status)
			}
		})
	}
	const acme, open = "namespaces/acme/actors/", "namespaces/default/actors/"
	cli("namespace", "create", "acme")
	client := cli("token", "client", "-n", "acme", "--subject", "backend")
	brief := cli("token", "client", "-n", "acme", "--ttl", "1s")
	narrowed := func(subject string, more ...string) string {
		return cli(append([]string{"token", "client", "-n", "default", "--actor", "a", "--prefix", "apart-", "--subject", subject}, more...)...)
	}
	ann, bob, reader := narrowed("ann"), narrowed("bob"), narrowed("cy", "--no-create")
	time.Sleep(2500 * ms)
	forged := client[:strings.LastIndex(client, ".")] + brief[strings.LastIndex(brief, "."):]
	for _, token := range []string{"", brief, forged, "eyJhbGciOiJub25lIn0." + strings.Split(client, ".")[1] + "."} {
		expect("S1", 401, token, "GET", acme+"a/k", "")
	}
	expect("S1", 404, client, "GET", acme+"a/k", "")
	expect("S1", 403, client, "GET", "admin/status", "")
	expect("S1", 403, client, "GET", "admin/"+acme+"a/k", "")
	expect("S1", 403, client, "POST", "admin/restore/hold", "")
	expect("S3", 403, ann, "GET", acme+"a/apart-1", "")
	expect("S2", 200, ann, "POST", open+"a/apart-1/call/add", "{}")
	expect("S2", 403, ann, "POST", open+"a/hot-0/call/get", "{}", "Berth-Actor-Id", r.idOf("a/hot-0"))
	expect("S2", 409, ann, "POST", open+"a/apart-1/call/get", "{}", "Berth-Actor-Id", r.idOf("a/hot-0"))
	expect("S2", 403, ann, "POST", open+"b/apart-1/call/get", "{}")
	expect("S2", 403, ann, "DELETE", open+"a/apart-1", "")
	expect("S2", 200, reader, "POST", open+"a/apart-1/call/get", "{}")
	expect("S2", 403, reader, "POST", open+"a/apart-2/call/get", "{}")
	reply := func(dc, token string) string {
		_, text := ask(dc, token, "POST", open+"a/apart-1/call/add", "{}", "Idempotency-Key", "shared")
		return text
	}
	if first := reply(o[0], ann); first == reply(o[1], bob) || first == reply(o[2], "") || first != reply(o[3], ann) {
		r.saw("S4", "an idempotency key is not its subject's own: %s", first)
	}
	if _, text := ask(o[0], "", "POST", open+"a/apart-1/call/relay", `{"Relation":"a/apart-1"}`); !strings.Contains(text, "call_cycle") {
		r.saw("H1", "an actor called itself: %s", text)
	}

	cli("namespace", "revoke", "default", "bob")
	cli("namespace", "suspend", "acme")
	r.phase(Phase{Name: "revoked"}, 5*sec, nil)
	for range 2 {
		expect("S5", 403, bob, "POST", open+"a/apart-1/call/get", "{}")
		expect("S5", 403, client, "GET", acme+"a/k", "")
		expect("S5", 200, ann, "POST", open+"a/apart-1/call/get", "{}")
		r.power("kill", o[0])
		r.power("start", o[0])
		for end := now() + 30*sec; !r.allReady(o[0]) && now() < end; time.Sleep(5 * ms) { // a client need not wait for /readyz
			go func() {
				if got, text := ask(o[0], bob, "POST", open+"a/apart-1/call/get", "{}"); got == 200 {
					r.saw("S5", "a revoked subject was served as %s restarted: %.100s", o[0], text)
				}
			}()
		}
	}

	r.phase(Phase{Name: "poison"}, 0, nil)
	ask(o[1], "", "POST", open+"a/apart-poison/call/add", "{}")
	for _, name := range hostsOf(o[1]) {
		h, _ := r.hosts.Load(name)
		h.(*host).doomed.Store(true)
	}
	_, text := ask(o[1], "", "POST", open+"a/apart-poison/call/crash", "{}")
	time.Sleep(4 * sec)
	dead := 0
	for _, name := range hostsOf(o[1]) {
		h, _ := r.hosts.Load(name)
		select {
		case <-h.(*host).ended:
			dead++
			r.note("poison", name, 0)
			r.do("start", name)
		default:
		}
	}
	if status := fmt.Sprint(r.problems(o[1])); dead != 2 || !strings.Contains(text, "quarantined") || !strings.Contains(status, "apart-poison") {
		r.saw("H4", "a poison call killed %d hosts, and got %s; the status has %s", dead, text, status)
	}
	if !strings.Contains(text, `"retryable":true`) {
		r.saw("H4", "a quarantine is not retryable: %s", text)
	}
	if !within(20*sec, func() bool {
		_, text = ask(o[1], "", "POST", open+"a/apart-poison/call/get", "{}")
		return strings.Contains(text, `"N":1,`)
	}) {
		r.saw("H4", "24 s after a first quarantine began, the actor does not serve its state: %s", text)
	}

	r.stopped.Store(true)
	r.busy.Wait()
	r.phase(Phase{Name: "quota"}, 2*sec, func() { cli("namespace", "set", "default", "--limit", "actors=10") })
	expect("S9", 403, "", "PUT", open+"a/apart-3", "")
	expect("S9", 200, "", "POST", open+"a/apart-1/call/get", "{}")
	if got, text := ask(o[0], "", "DELETE", open+"a/apart-1", ""); got != 200 {
		r.saw("S9", "a destroy over the quota: %d %s", got, text)
	}
	cli("namespace", "set", "default", "--limit", "actors=0")
}

// revoked revokes a subject while a node, or all of a datacenter's, is down or frozen. From 5 s later nothing of that subject's may be served there:
// no request that waited in a frozen node or came as it started, and no message of a socket that was open, in either direction.
func revoked(r *run, d T) {
	o := r.begin(1)
	dc := o[0]
	for round, how := range []struct {
		verb, undo string
		nodes      int
	}{{"pause", "resume", 1}, {"kill", "start", 1}, {"pause", "resume", nodesPerDC}, {"kill", "start", nodesPerDC}} {
		away, subject := r.nodesAtRandom(dc)[:how.nodes], fmt.Sprint("user-", round)
		token, err := r.cli("token", "client", "-n", "default", "--actor", "s", "--prefix", "apart-", "--subject", subject)
		must(err)
		token = strings.TrimSpace(token)
		keys := []string{"s/apart-near-" + subject, "s/apart-far-" + subject}
		call := func(node, token, key, name string) (int, string) {
			return r.ask(node, token, "POST", "namespaces/default/actors/"+key+"/call/add", `{"Name":"`+name+`"}`)
		}
		var sockets []*listener
		for i, key := range keys {
			if !within(30*sec, func() bool { got, _ := call(r.pickNode(o[i], false), token, key, "before"); return got == 200 }) {
				r.saw("S5", "%s was not served before its revocation", subject)
			}
			s, err := r.listen(away[0], key, token)
			must(err)
			sockets = append(sockets, s)
		}
		r.phase(Phase{Name: fmt.Sprint(subject, " is revoked after a ", how.verb, " of ", away)}, 0, func() { r.do(how.verb, away...) })
		r.command("S5", "namespace", "revoke", "default", subject, "--dc", o[1])
		time.Sleep(d)
		call(r.pickNode(o[1], false), "", keys[1], "secret")
		for _, s := range sockets {
			s.send(Order{Name: "revoked", Seq: 1})
		}
		var wg sync.WaitGroup
		wg.Go(func() { time.Sleep(200 * ms); r.do(how.undo, away...) })
		for end := now() + 5*sec; now() < end; time.Sleep(5 * ms) {
			wg.Go(func() {
				if got, text := call(pick(away), token, pick(keys), "revoked"); got == 200 {
					r.saw("S5", "%s was served after a %s of %v: %.100s", subject, how.verb, away, text)
				}
			})
		}
		wg.Wait()
		for _, s := range sockets {
			if code, heard := s.end(5 * sec); code == 0 || strings.Contains(heard, "secret") {
				r.saw("S5", "after a %s of %v, a socket of %s got %q, and ended with %d", how.verb, away, subject, heard, code)
			}
		}
		if !within(20*sec, func() bool { got, _ := call(away[0], token, keys[0], "revoked"); return got == 403 && r.allReady(dc) }) {
			r.saw("S5", "%s does not refuse %s with 403", away[0], subject)
		}
	}
	r.heal("revocations", "R8", nil)
	for _, e := range r.execs() {
		if e.Name == "revoked" {
			r.saw("S5", "a handler ran for a revoked subject: %v", e)
		}
	}
}

// subjects gives a busy client a token that scopes its idempotency keys otherwise than the last. No call may be saved twice.
func subjects(r *run, _ T) {
	r.probes()
	o := r.shuffled()
	nodes := r.addresses(o[0])
	if r.rec.TypeScript {
		nodes = r.nodes[nodeName(o[0], 1)].URL
	}
	token := func(flags string) string {
		out, err := r.cli(strings.Fields("token client -n default " + flags)...)
		must(err)
		return strings.TrimSpace(out)
	}
	r.phase(Phase{Name: "tokens change", Owed: "R8"}, 0, nil)
	for i, flags := range [][2]string{{"--subject ann", "--subject ann"}, {"--subject ann", "--subject bob"}, {"--subject ann --actor a", "--subject ann"}} {
		key, log := fmt.Sprint("apart-subjects-", i), fmt.Sprint("subjects-", i, ".log")
		r.callApart(o[1], "a/"+key, "get", Order{}) // its home is far, so that calls are always in flight
		must(r.spawn(log, nil, r.host, "subjects", nodes, key, token(flags[0]+" --ttl 7s"), token(flags[1])).Wait())
		var served, doubted, asked int64
		out, _ := os.ReadFile(r.dir + "/" + log)
		last := out[bytes.LastIndexByte(bytes.TrimSpace(out), '\n')+1:] // the client may have logged before it
		if _, _ = fmt.Sscan(string(last), &served, &doubted, &asked); served == 0 || asked < 2 {
			must(fmt.Errorf("a client made no calls across a change of token: %s", out))
		}
		if n := r.writes(o[1], "a/"+key); n < served || n > served+doubted {
			r.saw("E11", "with the tokens %q, %d calls succeeded and %d failed in doubt, but %d were saved", flags, served, doubted, n)
		}
	}
}
