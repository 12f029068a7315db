package e2e

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"berth.dev/berth/actor"
	"berth.dev/berth/client"
	"berth.dev/berth/internal/net/pki"
	"berth.dev/berth/internal/ops/provision"
)

// plant is a cluster as an operator would make it, with no `berth dev`: datacenters a, b and c, of one node each, under HTTPS.
type plant struct {
	*world
	dir      string // its commands run here, and the cluster's folder is in it
	manifest provision.Manifest
	web      *http.Client
	admin    string // a token
}

func newPlant(t *testing.T) *plant {
	port := runInParallel(t)
	p := &plant{world: &world{T: t, ctx: t.Context()}, dir: t.TempDir()}
	p.options.Dir = p.dir
	t.Cleanup(p.checkLogs)
	var datacenters []string
	for i, name := range []string{"a", "b", "c"} {
		datacenters = append(datacenters, fmt.Sprintf(`{"name": %q, "nodes": [{"address": "127.0.0.1:%d", "http": "https://127.0.0.1:%d"}]}`,
			name, port+2*i, port+2*i+1))
	}
	p.write("plan.json", `{"datacenters": [`+strings.Join(datacenters, ",")+`]}`)
	return p
}

func (p *plant) write(name, text string) {
	p.must(os.WriteFile(filepath.Join(p.dir, name), []byte(text), 0o600))
}

// sh runs commands as the docs give them.
func (p *plant) sh(script string) string {
	p.Helper()
	return strings.TrimSpace(run(p.T, p.dir, "env", "PATH="+filepath.Dir(binary)+":"+os.Getenv("PATH"), "sh", "-ec", script))
}

// run starts the nodes of the cluster that `berth init` has written.
func (p *plant) run(env ...string) {
	var err error
	p.manifest, err = provision.ReadManifest(filepath.Join(p.dir, "cluster", provision.ManifestFile))
	p.must(err)
	p.trust()
	p.admin = p.token("admin", "*")
	p.must(os.Mkdir(filepath.Join(p.dir, "logs"), 0o700))
	for _, node := range p.manifest.Processes {
		config := provision.ConfigPath("cluster", node.Name)
		p.sh("berth node --create --config " + config)
		log, err := os.Create(filepath.Join(p.dir, "logs", node.Name))
		p.must(err)
		command := exec.CommandContext(p.ctx, binary, "node", "--config", config)
		command.Dir, command.Stderr, command.Env = p.dir, log, append(os.Environ(), env...)
		p.must(command.Start())
		p.Cleanup(func() { _, _ = command.Wait(), log.Close() }) // it is killed
	}
	for _, node := range p.manifest.Processes {
		p.until(node.Name+" is ready", func() bool { return p.ask("", "GET", node.URL+"/readyz").Status == http.StatusOK })
	}
}

// trust starts the HTTPS client afresh, under the roots that the cluster's folder now has.
func (p *plant) trust() {
	config, err := pki.WebTLS(p.manifest.CA)
	p.must(err)
	p.web = &http.Client{Transport: &http.Transport{TLSClientConfig: config, DisableKeepAlives: true}}
}

func (p *plant) token(role, namespace string) string {
	return p.sh(fmt.Sprintf("berth token %s --dir cluster --namespace '%s'", role, namespace))
}

func (p *plant) ask(token, method, url string) answer {
	request, err := http.NewRequestWithContext(p.ctx, method, url, nil)
	p.must(err)
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	response, err := p.web.Do(request)
	if err != nil {
		return answer{Body: err.Error(), Retryable: true}
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body)
	return answer{Status: response.StatusCode, Header: response.Header, Body: string(text)}
}

func (p *plant) untilLogged(node, text string) {
	p.Helper()
	p.until(node+" logs "+text, func() bool {
		log, _ := os.ReadFile(filepath.Join(p.dir, "logs", node))
		return strings.Contains(string(log), text)
	})
}

func fixed(token string) func(context.Context) (string, error) {
	return func(context.Context) (string, error) { return token, nil }
}

// dial connects to datacenter a.
func (p *plant) dial(token string) (*client.Client, error) {
	c, err := client.Dial(p.ctx, client.Config{Nodes: []string{p.manifest.Processes[0].Address}, CAFile: p.manifest.CA, Token: fixed(token)})
	if err == nil {
		p.Cleanup(func() { _ = c.Close() })
	}
	return c, err
}

// tenant makes a namespace, and hosts an actor for it in datacenter a, whose method "put" saves its body. It returns a client's token.
func (p *plant) tenant(namespace, flags string) string {
	p.sh("berth namespace create --dir cluster " + namespace + " " + flags)
	config := actor.Config{
		Name: namespace, Nodes: []string{p.manifest.Processes[0].Address}, CAFile: p.manifest.CA,
		Token: fixed(p.token("host", namespace)), Log: slog.New(slog.DiscardHandler),
	}
	put := func(_ *actor.Context, s *string, body []byte) ([]byte, error) {
		*s = string(body)
		return []byte("1"), nil
	}
	kind := actor.Spec[string]{Namespace: namespace, Name: "cell", Methods: actor.Methods[string]{"put": put}}
	var serving sync.WaitGroup
	hosting, stop := context.WithCancel(context.Background())
	serving.Go(func() { _ = actor.Serve(hosting, config, kind) }) // its nodes are killed under it
	p.Cleanup(func() { stop(); serving.Wait() })

	token := p.token("client", namespace)
	p.until(namespace+" is served", func() bool { return p.put(token, 0, namespace, "first").Status == http.StatusOK })
	return token
}

func (p *plant) put(token string, node int, namespace, key string) answer {
	return p.ask(token, "POST", p.manifest.Processes[node].URL+"/v1/namespaces/"+namespace+"/actors/cell/"+key+"/call/put")
}
