package e2e

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
)

// Whatever a proxy does to the path, a request reaches its own key.
func TestBehindAProxy(t *testing.T) {
	sdk, w := typescript(t), start(t, 3)
	for name, proxy := range map[string]func(*world) string{"nginx": (*world).nginx, "the worst": (*world).worstProxy} {
		t.Run(name, func(t *testing.T) {
			own := *w
			own.T = t
			through := proxy(&own)
			run(t, sdk, "env", "NODE_URL="+w.processes("node", usEast)[0].URL, "PROXY_URL="+through,
				"node", "--enable-source-maps", "--test", "--test-timeout=120000", "dist/e2e/proxy.test.js")
			own.plainCallersReachTheirKeys(strings.TrimSuffix(through, "/"))
		})
	}
	t.Run("nginx and failing nodes", func(t *testing.T) {
		own := *w
		own.T = t
		own.nginxOutlastsFailures()
	})
	t.Run("nginx and a roll", func(t *testing.T) {
		own := *w
		own.T = t
		own.nginxOutlastsARoll()
	})
}

// nginxOutlastsFailures uses stand-ins for two nodes, which can fail on demand. The third is down.
func (w *world) nginxOutlastsFailures() {
	var broken atomic.Int32
	nodes := []string{fmt.Sprintf("http://127.0.0.1:%d", w.options.Port+8)}
	for i := range 2 {
		node := httptest.NewServer(http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/break" {
				broken.Add(1)
				panic(http.ErrAbortHandler)
			}
			body, _ := io.ReadAll(r.Body)
			fmt.Fprintf(out, "%d %s %s %s", i, r.Method, r.RequestURI, body)
		}))
		w.Cleanup(node.Close)
		nodes = append(nodes, node.URL)
	}
	through, reached := w.nginxBefore(nodes), map[string]bool{}
	for i := range 30 {
		affinity := []string{"Berth-Affinity", fmt.Sprint(i)}
		if got := fetch("DELETE", through+"break", "", affinity...); got.Status != http.StatusBadGateway || broken.Swap(0) != 1 {
			w.Fatalf("a request that a node left unanswered was not sent just once, or got %d", got.Status)
		}
		first, second := fetch("PUT", through+"a%3Fb?c=%2F", "body", affinity...), fetch("PUT", through+"a%3Fb?c=%2F", "body", affinity...)
		if !strings.HasSuffix(first.Body, " PUT /a%3Fb?c=%2F body") || first.Body != second.Body {
			w.Fatalf("two requests with one affinity got %q and %q", first.Body, second.Body)
		}
		reached[first.Body] = true
		const room = "connect/doc/%2Fbob%2F..%2Fann//notes"
		if got := fetch("GET", through+room, "", affinity...); !strings.HasSuffix(got.Body, " /"+room+" ") {
			w.Fatalf("a request for %s reached a node as %q", room, got.Body)
		}
	}
	if len(reached) != 2 {
		w.Errorf("the answers were %v, and not those of two nodes", reached)
	}
}

func TestNginxFindsTheLastNodeThatIsUp(t *testing.T) {
	for up := range 3 {
		t.Run(fmt.Sprint("node ", up+1), func(t *testing.T) {
			w := &world{T: t, ctx: t.Context()}
			w.options.Port = runInParallel(t)
			var broken atomic.Int32
			node := httptest.NewServer(http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
				if r.URL.Path == "/break" {
					broken.Add(1)
					panic(http.ErrAbortHandler)
				}
				body, _ := io.ReadAll(r.Body)
				fmt.Fprintf(out, "%s %s %s", r.Method, r.RequestURI, body)
			}))
			defer node.Close()
			var nodes []string
			for i := range 3 {
				nodes = append(nodes, fmt.Sprintf("http://127.0.0.1:%d", w.options.Port+i)) // where nothing listens
			}
			nodes[up] = node.URL
			through := w.nginxBefore(nodes)

			for i := range 500 {
				affinity := []string{"Berth-Affinity", fmt.Sprint(i)}
				if got := fetch("PUT", through+"a%3Fb//c", "body", affinity...); got.Body != "PUT /a%3Fb//c body" {
					t.Fatalf("with one node up, request %d got %d %s", i, got.Status, got.Body)
				}
				if got := fetch("DELETE", through+"break", "", affinity...); got.Status != http.StatusBadGateway || broken.Swap(0) != 1 {
					t.Fatalf("a request that the node left unanswered was not sent just once, or got %d", got.Status)
				}
			}
			node.Close()
			for _, method := range []string{"GET", "PUT", "OPTIONS"} {
				if got := fetch(method, through+"healthz", ""); got.Status != http.StatusBadGateway {
					t.Errorf("with no node up, %s got %d", method, got.Status)
				}
			}
		})
	}
}

// nginxBeforeAFrozenNode uses stand-ins for three nodes. The first to get a request answers none, and tells of each.
func nginxBeforeAFrozenNode(t *testing.T) (through string, met <-chan struct{}) {
	w := &world{T: t, ctx: t.Context()}
	w.options.Port = runInParallel(t)
	var frozen atomic.Int32
	var nodes []string
	meetings := make(chan struct{}, 100)
	for i := range int32(3) {
		node := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			if r.URL.Path != "/healthz" && (frozen.CompareAndSwap(0, i+1) || frozen.Load() == i+1) {
				meetings <- struct{}{}
				<-r.Context().Done()
			}
		}))
		t.Cleanup(node.Close)
		nodes = append(nodes, node.URL)
	}
	return w.nginxBefore(nodes), meetings
}

func TestAPreflightPassesOverAFrozenNodeBehindNginx(t *testing.T) {
	through, _ := nginxBeforeAFrozenNode(t)
	if got := fetch("OPTIONS", through+"v1", ""); got.Status != http.StatusOK {
		t.Errorf("it got %d", got.Status)
	}
}

func TestPlainCallersAvoidAFrozenNodeBehindNginx(t *testing.T) {
	if _, err := exec.LookPath("../../bin/nginx"); err != nil {
		t.Skip("run `make nginx` first")
	}
	knownBug(t, "proxy-keeps-a-frozen-node", "met the frozen node again")
	through, met := nginxBeforeAFrozenNode(t)
	for i := range 100 {
		answered := make(chan struct{})
		go func() { fetch("POST", through+"v1", ""); close(answered) }()
		select {
		case <-answered:
		case <-met:
			if i > 0 {
				t.Fatalf("request %d met the frozen node again", i)
			}
		}
	}
}

func (w *world) nginxOutlastsARoll() {
	through := w.nginx()
	for _, node := range w.processes("node", usEast) {
		w.each(w.Kill, node)
		for i := range 12 {
			if got := fetch("GET", through+"healthz", "", "Berth-Affinity", fmt.Sprint(i)); got.Status != http.StatusOK {
				w.Fatalf("while only %s was down, a request got %d", node.Name, got.Status)
			}
		}
		w.each(w.Start, node)
		w.until(node.Name+" is back", func() bool { return fetch("GET", node.URL+"/readyz", "").Status == http.StatusOK })
	}
}

func (w *world) plainCallersReachTheirKeys(through string) {
	bystander := strings.ReplaceAll(strings.ToLower(path.Base(w.Name())), "_", "-")
	key := "/" + bystander
	kept := w.add(usEast, bystander, 1)
	w.until("a call passes the proxy", func() bool {
		return fetch("POST", through+"/v1/namespaces/default/actor/counter/call/get?berth-key="+url.QueryEscape(key), "").Status == http.StatusOK
	})
	w.until("the command destroys "+key, func() bool {
		return exec.Command(binary, "actor", "destroy", "counter", key, "--url", through).Run() == nil
	})
	w.do(http.StatusNotFound, usEast, "GET", url.PathEscape(key)+"?consistent=true", "")
	if now := w.add(usEast, bystander, 2); now.ID != kept.ID {
		w.Errorf("%s was %s, and is %s", bystander, kept.ID, now.ID)
	}
}

// nginx runs deploy/nginx/berth.conf in front of one datacenter, and returns its URL.
func (w *world) nginx() string {
	var nodes []string
	for _, node := range w.processes("node", usEast) {
		nodes = append(nodes, node.URL)
	}
	return w.nginxBefore(nodes)
}

func (w *world) nginxBefore(nodes []string) string {
	program, err := exec.LookPath("../../bin/nginx")
	if err != nil {
		w.Skip("run `make nginx` first")
	}
	text, err := os.ReadFile("../../deploy/nginx/berth.conf")
	w.must(err)
	address := fmt.Sprintf("127.0.0.1:%d", w.options.Port+9) // which `berth dev` leaves free
	site := strings.Replace(string(text), "127.0.0.1:7780", address, 1)
	site = regexp.MustCompile(`127\.0\.0\.1:771\d`).ReplaceAllStringFunc(site, func(example string) string {
		return strings.TrimPrefix(nodes[example[len(example)-1]-'0'], "http://")
	})
	dir := w.TempDir()
	config := "daemon off; master_process off; pid pid; events {} http { access_log off;"
	for _, use := range []string{"client_body", "proxy", "fastcgi", "uwsgi", "scgi"} {
		config += use + "_temp_path " + use + ";"
	}
	w.must(os.WriteFile(filepath.Join(dir, "nginx.conf"), []byte(config+site+"}"), 0o600))
	server := exec.Command(program, "-p", dir, "-c", "nginx.conf", "-e", "stderr")
	server.Stderr = w.Output()
	w.must(server.Start())
	w.Cleanup(func() { _, _ = server.Process.Kill(), server.Wait() })
	through := "http://" + address + "/berth/"
	w.until("nginx serves", func() bool { return fetch("GET", through+"healthz", "").Status == http.StatusOK })
	return through
}

// worstProxy decodes a path twice, drops its parameters, resolves its dots, merges its slashes and folds its case.
func (w *world) worstProxy() string {
	node, err := url.Parse(w.processes("node", usEast)[0].URL)
	w.must(err)
	parameters := regexp.MustCompile(`;[^/]*`)
	server := httptest.NewServer(&httputil.ReverseProxy{FlushInterval: -1, Rewrite: func(r *httputil.ProxyRequest) {
		r.SetURL(node)
		changed := r.In.URL.Path
		if twice, err := url.PathUnescape(changed); err == nil {
			changed = twice
		}
		changed = parameters.ReplaceAllString(strings.ReplaceAll(changed, `\`, "/"), "")
		r.Out.URL.Path, r.Out.URL.RawPath, r.Out.Host = strings.ToLower(path.Clean(changed)), "", r.In.Host
	}})
	w.Cleanup(server.Close)
	return server.URL
}
