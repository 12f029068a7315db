package e2e

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"berth.dev/berth/client"
	"berth.dev/berth/internal/cluster"
	"berth.dev/berth/internal/net/pki"
	"berth.dev/berth/internal/net/transport"
	"berth.dev/berth/internal/node"
	"berth.dev/berth/internal/ops/provision"
	"berth.dev/berth/internal/wire"
)

// The operator's own authority is a root and an intermediate. It signs a's request itself, and lends its key for b.
// For c it makes everything, to the profile in docs/operations/certificates.md.
const ownAuthority = `
openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=root -keyout root.key -out root.pem
openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=issuer -CA root.pem -CAkey root.key -keyout issuer.key -out issuer.pem
cat issuer.pem root.pem > chain.pem

berth init plan.json --ca-cert root.pem
openssl x509 -req -in cluster/a-node-1/request.csr -copy_extensions copy -CA root.pem -CAkey root.key -out cluster/a-node-1/cert.pem
berth cert issue b-node-1 --ca-cert chain.pem --ca-key issuer.key
openssl req -x509 -newkey rsa:2048 -nodes -subj /OU=c/CN=c-node-1 -CA root.pem -CAkey root.key \
  -addext subjectAltName=DNS:node.berth.internal,IP:127.0.0.1 -addext extendedKeyUsage=serverAuth,clientAuth -addext basicConstraints=CA:FALSE \
  -keyout cluster/c-node-1/key.pem -out cluster/c-node-1/cert.pem
berth cert check --config cluster/c-node-1/node.json

berth init plan.json --out signed --ca-cert chain.pem --ca-key issuer.key
berth cert check --config signed/a-node-1/node.json
cmp signed/ca.pem root.pem
`

func TestAnOperatorsOwnCluster(t *testing.T) {
	if _, err := exec.LookPath("openssl"); err != nil {
		t.Skip("it needs openssl")
	}
	sdk, p := typescript(t), newPlant(t)
	p.sh(ownAuthority)
	p.run()
	token := p.tenant("acme", "")

	p.everyoneTrustsTheAuthority(sdk, token)
	p.whatCannotBeParsedGetsAProblem()
	p.noNodeSpeaksForAnother()
	p.aNamespaceIsHeldToItsLimits(token)
	p.certificatesChangeWhileItServes(token)
}

func (p *plant) everyoneTrustsTheAuthority(sdk, token string) {
	for i, node := range p.manifest.Processes {
		if a := p.put(token, i, "acme", "first"); a.Status != http.StatusOK {
			p.Errorf("%s answers %d %s", node.Name, a.Status, a.Body)
		}
	}
	p.sh("berth status --dir cluster || test $? = 1") // a node may have no hosts
	url := p.manifest.Processes[1].URL
	p.sh(fmt.Sprintf("BERTH_TOKEN=%s BERTH_CA=root.pem berth actor call cell first put --namespace acme --url %s", token, url))
	p.write("call.mjs", fmt.Sprintf(`import { Client } from %q;
		console.log(await new Client({ token: %q, url: %q, namespace: "acme" }).actor("cell", "first").call.put(1));`,
		filepath.Join(sdk, "dist/src/client/index.js"), token, url))
	if got := p.sh("NODE_EXTRA_CA_CERTS=root.pem node call.mjs"); got != "1" {
		p.Errorf("the TypeScript client got %s", got)
	}
}

func (p *plant) whatCannotBeParsedGetsAProblem() {
	address := strings.TrimPrefix(p.manifest.Processes[0].URL, "https://")
	if a := fetch("GET", "http://"+address+"/healthz", ""); a.Code != wire.CodeBadRequest || !strings.Contains(a.Body, "only HTTPS") {
		p.Errorf("plain HTTP gets %d %s", a.Status, a.Body)
	}
	const fine = "GET /healthz HTTP/1.1\r\nHost: x\r\n\r\n"
	for _, c := range []struct{ request, want string }{
		{"GET /v1/namespaces/acme/actors/cell/100% HTTP/1.1\r\nHost: x\r\n\r\n", wire.CodeBadRequest},
		{fine + "GET /%zz HTTP/1.1\r\nHost: x\r\n\r\n", wire.CodeBadRequest},
		{"GET / HTTP/1.1\r\nHost: x\r\nLong: " + strings.Repeat("x", 80<<10) + "\r\n\r\n", wire.CodeTooLarge},
	} {
		conn, err := tls.Dial("tcp", address, p.web.Transport.(*http.Transport).TLSClientConfig)
		p.must(err)
		_, _ = io.WriteString(conn, c.request) // the answer may come first
		got, _ := io.ReadAll(conn)
		if _ = conn.Close(); !strings.Contains(string(got), "application/problem+json") || !strings.Contains(string(got), `"code":"`+c.want) {
			p.Errorf("%.60q gets %q", c.request, got)
		}
	}
}

// processOf returns the number of a node's process, which it tells to any other node. A thief needs it to be given a link.
func (p *plant) processOf(name, asker string) uint64 {
	config, err := cluster.LoadConfig(provision.ConfigPath(filepath.Join(p.dir, "cluster"), asker))
	p.must(err)
	credentials, err := node.Credentials(config)
	p.must(err)
	c := &config.Cluster
	from, _ := c.Find(asker)
	to, _ := c.Find(name)
	conn, welcome, err := transport.Dial(p.ctx, c.Node(to).Address, credentials.Dial(pki.Identity{Datacenter: c.Datacenters[to.DC()].Name, Node: name}),
		&wire.Hello{Role: wire.Hello_NODE, Addr: uint64(from), Cluster: c.ID, Roster: c.Roster(), Versions: thisRelease})
	p.must(err)
	conn.Close()
	return welcome.Process
}

// thisRelease is for a test that greets as a node.
var thisRelease = &wire.Versions{Newest: wire.NewestVersion}

// noNodeSpeaksForAnother has whoever stole c's key go to b.
func (p *plant) noNodeSpeaksForAnother() {
	config, err := cluster.LoadConfig(provision.ConfigPath(filepath.Join(p.dir, "cluster"), "c-node-1"))
	p.must(err)
	stolen, err := node.Credentials(config)
	p.must(err)
	a, c, process := wire.NodeAddr(0, 0), wire.NodeAddr(2, 0), p.processOf("c-node-1", "b-node-1")
	dial := func(as wire.Addr) (*transport.Conn, error) {
		conn, _, err := transport.Dial(p.ctx, p.manifest.Processes[1].Address, stolen.Dial(pki.Identity{Datacenter: "b", Node: "b-node-1"}),
			&wire.Hello{Role: wire.Hello_NODE, Addr: uint64(as), Cluster: config.Cluster.ID, Bulk: true, Process: process, Versions: thisRelease})
		return conn, err
	}
	p.until("the thief is refused as a", func() bool {
		_, err := dial(a)
		if err == nil {
			p.Fatal("c's certificate passes for a's")
		}
		return strings.Contains(err.Error(), "not that of a-node-1")
	})
	p.until("a vote in a's name is refused", func() bool {
		if conn, err := dial(c); err == nil {
			conn.Send(wire.Frame{From: a, To: wire.LeaderAddr(1), Body: &wire.Consensus{Kind: wire.Consensus_VOTED}})
			conn.Close()
		}
		return strings.Contains(p.ask(p.admin, "GET", p.manifest.Processes[1].URL+"/metrics").Body, "refused a forged frame")
	})
}

func (p *plant) aNamespaceIsHeldToItsLimits(neighbour string) {
	token := p.tenant("small", "--limit connections=2")
	for range 2 {
		p.until("a client has room", func() bool { _, err := p.dial(token); return err == nil })
	}
	if _, err := p.dial(token); !errors.Is(err, client.ErrOverloaded) {
		p.Errorf("a third client gets %v", err)
	}
	if a := p.put(token, 0, "small", "first"); a.Status != http.StatusTooManyRequests || !strings.Contains(a.Body, "its 2 connections") {
		p.Errorf("a third connection gets %d %s", a.Status, a.Body)
	}

	p.sh("berth namespace set small --dir cluster --limit connections=0 --limit requests_per_second=1")
	p.until("the rate is reached", func() bool { return strings.Contains(p.put(token, 0, "small", "first").Body, "requests_per_second") })
	if a := p.put(neighbour, 0, "acme", "first"); a.Status != http.StatusOK {
		p.Errorf("the neighbour gets %d %s", a.Status, a.Body)
	}
	p.until("the rate allows another", func() bool { return p.put(token, 0, "small", "first").Status == http.StatusOK })
}

func (p *plant) certificatesChangeWhileItServes(token string) {
	creates := 0
	serves := func() { // a create needs a second datacenter
		p.Helper()
		creates++
		for i := range p.manifest.Processes {
			url := fmt.Sprintf("%s/v1/namespaces/acme/actors/cell/new-%d-%d/call/put?home=a", p.manifest.Processes[i].URL, creates, i)
			p.until("a create succeeds", func() bool { return p.ask(token, "POST", url).Status == http.StatusOK })
		}
	}
	reloaded := func(times int) {
		for _, node := range p.manifest.Processes {
			p.until(node.Name+" has reloaded", func() bool {
				return p.sh("grep -c 'reloaded the certificates' logs/"+node.Name+" || true") == fmt.Sprint(times)
			})
		}
	}
	p.sh("berth cert authority next; cat next/ca.pem >> cluster/ca.pem; for n in cluster/*-node-1; do cp cluster/ca.pem $n; done")
	reloaded(1)
	p.trust()
	p.sh("for n in a b c; do berth cert issue $n-node-1 --ca-cert next/ca.pem --ca-key next/ca-key.pem; done")
	reloaded(2)
	p.sh("cp next/* cluster; cp cluster/ca.pem cluster/a-node-1") // first, or the other ends might close all its links before it
	p.untilLogged("a-node-1", "closed a link whose certificate")
	p.sh("for n in cluster/[bc]-node-1; do cp cluster/ca.pem $n; done")
	reloaded(3)
	p.trust()
	serves()

	p.sh("echo nonsense > cluster/a-node-1/cert.pem")
	p.untilLogged("a-node-1", "the old ones stay")
	serves()
	if a := p.put(token, 1, "acme", "first"); a.Status != http.StatusOK {
		p.Errorf("a call gets %d %s", a.Status, a.Body)
	}
}
