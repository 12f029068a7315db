package e2e

import (
	"fmt"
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
	program, err := exec.LookPath("../../bin/nginx")
	if err != nil {
		w.Skip("run `make nginx` first")
	}
	text, err := os.ReadFile("../../deploy/nginx/berth.conf")
	w.must(err)
	address := fmt.Sprintf("127.0.0.1:%d", w.options.Port+9) // which `berth dev` leaves free
	site, nodes := strings.Replace(string(text), "127.0.0.1:7780", address, 1), w.processes("node", usEast)
	site = regexp.MustCompile(`127\.0\.0\.1:771\d;`).ReplaceAllStringFunc(site, func(example string) string {
		return strings.TrimPrefix(nodes[example[len(example)-2]-'0'].URL, "http://") + ";"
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
