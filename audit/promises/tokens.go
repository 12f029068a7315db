//go:build linux

package main

import (
	"crypto/ed25519"
	"crypto/x509"
	"encoding/base64"
	"encoding/pem"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"time"
)

// minority revokes a subject while some nodes are away, and brings those back while all others are frozen.
// They can lead a shard, but not shard 0, so they cannot have heard of the revocation. They must not serve that subject.
func minority(r *run, d T) {
	how := r.variant("two of five", "two of five in three datacenters", "two of five that restart", "three of five, of which two have no link",
		"two of five, and shard 0's leader")
	r.order0, r.nodesOnly = r.shuffled(), true
	o, rounds := r.order0, 1
	if strings.HasPrefix(how, "three") {
		r.rewire(o[0])
		rounds = 3 // one for each link
	}
	r.probes()
	for round := range rounds {
		away := r.withoutShardZero(o[0], strings.HasPrefix(how, "three"))
		if strings.HasSuffix(how, "datacenters") {
			away = slices.Concat(away, r.withoutShardZero(o[1], false), r.withoutShardZero(o[2], false))
		}
		var deposed []string
		if strings.HasSuffix(how, "leader") {
			deposed = []string{r.shardsOf(o[0])[0].Leader}
		}
		var rest []string
		for _, dc := range dcs {
			rest = append(rest, slices.DeleteFunc(nodesOf(dc), func(n string) bool { return slices.Contains(away, n) || slices.Contains(deposed, n) })...)
		}
		subject := fmt.Sprint("user-", round)
		token, err := r.cli("token", "client", "-n", "default", "--actor", "a", "--prefix", "apart-", "--subject", subject)
		must(err)
		call := func(node string, i int, name string) (int, string) {
			return r.ask(node, strings.TrimSpace(token), "POST", fmt.Sprint(actorsPath, "a/apart-minority-", i, "/call/add"), `{"Name":"`+name+`"}`)
		}
		each(upTo(40), func(i int) {
			if !within(patience, func() bool { got, _ := call(away[0], i, "before"); return got == http.StatusOK }) {
				r.saw("S5", "%s was not served before its revocation", subject)
			}
		})
		verb, undo, mend := "pause", "resume", func() {}
		if strings.HasSuffix(how, "restart") {
			verb, undo = "kill", "start"
		}
		r.phase(Phase{Name: fmt.Sprint(subject, " is revoked after a ", verb, " of ", away)}, 2*sec, func() { r.do(verb, slices.Concat(away, deposed)...) })
		r.command("S5", "namespace", "revoke", "default", subject, "--dc", o[4])
		time.Sleep(d)
		r.phase(Phase{Name: "only they run"}, 0, nil)
		r.do("pause", rest...)
		if rounds > 1 {
			mend = r.isolate(away[round], []string{away[(round+1)%3]}, true, true)
		}
		r.do(undo, away...)
		var calls sync.WaitGroup
		// It believes that it leads for a second or two after its thaw. That must last until the others stop waiting for answers.
		calls.Go(func() { time.Sleep(2200 * ms); r.do("resume", deposed...) })
		for end := now() + 8*sec; now() < end; time.Sleep(10 * ms) {
			calls.Go(func() {
				node := pick(away)
				if got, text := call(node, pick(upTo(40)), "revoked"); got == http.StatusOK {
					r.saw("S5", "%s served %s: %.100s", node, subject, text)
				}
			})
		}
		mend()
		r.do("resume", rest...)
		calls.Wait()
		if !within(30*sec, func() bool {
			got, _ := call(away[0], 0, "revoked")
			return got == http.StatusForbidden && r.allReady(o[0])
		}) {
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

// withoutShardZero returns the two of a datacenter's five nodes that have no replica of shard 0, and perhaps one of its followers.
func (r *run) withoutShardZero(dc string, withFollower bool) []string {
	shards := r.shardsOf(dc)
	nodes := slices.DeleteFunc(nodesOf(dc), func(n string) bool { return slices.Contains(shards[0].Replicas, n) })
	if !slices.ContainsFunc(shards, func(s shardStatus) bool {
		return slices.Contains(s.Replicas, nodes[0]) && slices.Contains(s.Replicas, nodes[1])
	}) {
		must(fmt.Errorf("%v are no majority of any shard", nodes))
	}
	if withFollower {
		nodes = append(nodes, slices.DeleteFunc(shards[0].Replicas, func(n string) bool { return n == shards[0].Leader })[0])
	}
	return nodes
}

// keys withdraws and adds signing keys all at once, and sends tokens whose claims can be read in two ways.
func keys(r *run, _ T) {
	r.probes()
	r.phase(Phase{Name: "keys change", Owed: "R8"}, 0, nil)
	type key struct{ file, id, token string }
	sign := func(k key) (string, error) { return r.cli("token", "client", "-n", "default", "--signer", k.file) }
	create := func() key {
		k := key{file: fmt.Sprint(r.dir, "/cluster/key-", r.ops.Add(1), ".pem")}
		out, err := r.cli("token", "key", "new", k.file, "-n", "default")
		must(err)
		for line := range strings.Lines(out) {
			if len(strings.Fields(line)) == 1 {
				k.id = strings.TrimSpace(line)
			}
		}
		if out, err = sign(k); err != nil {
			r.saw("S1", "a new key does not sign: %v", err)
		}
		k.token = strings.TrimSpace(out)
		return k
	}
	expect := func(status int, what, token string) {
		if got, text := r.ask(r.pickNode(pick(dcs), false), token, "POST", actorsPath+"a/apart-keys/call/get", "{}"); got != status {
			r.saw("S1", "a token %s was answered with %d %.100s", what, got, text)
		}
	}
	var added key
	for range 12 {
		withdrawn := []key{create(), create(), create(), create()}
		var commands sync.WaitGroup
		for _, k := range withdrawn {
			commands.Go(func() { _, err := r.cli("token", "key", "withdraw", k.id); must(err) })
		}
		commands.Go(func() { added = create() })
		commands.Wait()
		time.Sleep(2 * sec)
		expect(http.StatusOK, "of a new key", added.token)
		for _, k := range withdrawn {
			expect(http.StatusUnauthorized, "of a withdrawn key", k.token)
		}
		if _, err := sign(withdrawn[0]); err == nil {
			r.saw("S1", "a token was signed with a withdrawn key")
		}
	}
	added = create()
	time.Sleep(2 * sec)
	expect(http.StatusOK, "with one subject", reclaim(added.file, added.token, `"sub":"ann"`))
	for _, claims := range []string{`"Sub":"ann"`, `"sub":"ann","sub":"bob"`, `"sub":"ann","SUB":"bob"`} {
		expect(http.StatusUnauthorized, "with "+claims, reclaim(added.file, added.token, claims))
	}
}

// reclaim adds claims to a token, and signs it again.
func reclaim(keyFile, token, claims string) string {
	data, err := os.ReadFile(keyFile)
	must(err)
	block, _ := pem.Decode(data)
	private, err := x509.ParsePKCS8PrivateKey(block.Bytes)
	must(err)
	encoding, parts := base64.RawURLEncoding, strings.Split(token, ".")
	payload, err := encoding.DecodeString(parts[1])
	must(err)
	signed := parts[0] + "." + encoding.EncodeToString(append([]byte("{"+claims+","), payload[1:]...))
	return signed + "." + encoding.EncodeToString(ed25519.Sign(private.(ed25519.PrivateKey), []byte(signed)))
}
