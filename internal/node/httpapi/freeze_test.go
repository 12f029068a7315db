package httpapi

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"berth.dev/berth/internal/base/clock"
	"berth.dev/berth/internal/net/limit"
	"berth.dev/berth/internal/net/pki/pkitest"
	"berth.dev/berth/internal/wire"
)

const frozenServerVariable = "BERTH_TEST_FROZEN_SERVER"

// serveAges prints a plain and a TLS address, and answers each request there with its age until standard input ends.
func serveAges(t *testing.T) {
	server := NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		setHeader(w, "Request-Age", (clock.Now() - arrivalOf(r)).String())
	}))
	for _, config := range []*tls.Config{nil, pkitest.New(t).Node("dc", "node")} {
		l, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		guarded := Guard(l, config, limit.NewTenants(8, func(string) *wire.Limits { return nil }))
		go func() { _ = server.Serve(guarded) }()
		fmt.Println(l.Addr())
	}
	_, _ = io.Copy(io.Discard, os.Stdin)
}

func TestTimeInAFrozenServersSocketsCounts(t *testing.T) {
	if os.Getenv(frozenServerVariable) != "" {
		serveAges(t)
		return
	}
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	server := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
	server.Env = append(os.Environ(), frozenServerVariable+"=1")
	input, err := server.StdinPipe()
	must(err)
	output, err := server.StdoutPipe()
	must(err)
	must(server.Start())
	defer func() {
		_, _ = server.Process.Signal(syscall.SIGCONT), input.Close()
		_ = server.Wait()
	}()
	var plainAddress, tlsAddress string
	_, err = fmt.Fscan(output, &plainAddress, &tlsAddress)
	must(err)

	type caller struct {
		net.Conn
		responses *bufio.Reader
	}
	dial := func(address string) caller {
		c, err := net.Dial("tcp", address)
		must(err)
		t.Cleanup(func() { _ = c.Close() })
		if address == tlsAddress {
			c = tls.Client(c, &tls.Config{InsecureSkipVerify: true})
		}
		return caller{c, bufio.NewReader(c)}
	}
	send := func(c caller, text string) {
		_, err := io.WriteString(c, text)
		must(err)
	}
	age := func(c caller) time.Duration {
		response, err := http.ReadResponse(c.responses, nil)
		must(err)
		defer response.Body.Close()
		age, err := time.ParseDuration(response.Header.Get("Request-Age"))
		must(err)
		return age
	}
	const request = "POST / HTTP/1.1\r\nHost: localhost\r\nContent-Length: 4\r\n\r\nbody"
	callers := map[string]caller{}
	for _, name := range []string{"plain", "plain, pipelined", "plain, split", "TLS", "TLS, pipelined", "TLS, split"} {
		address := plainAddress
		if strings.HasPrefix(name, "TLS") {
			address = tlsAddress
		}
		callers[name] = dial(address)
		send(callers[name], request)
		age(callers[name])
	}

	must(server.Process.Signal(syscall.SIGSTOP))
	_, err = syscall.Wait4(server.Process.Pid, nil, syscall.WUNTRACED, nil)
	must(err)
	callers["in the accept backlog"] = dial(plainAddress)
	for name, c := range callers {
		switch {
		case strings.HasSuffix(name, "pipelined"):
			send(c, request+request)
		case strings.HasSuffix(name, "split"):
			send(c, request[:10])
		default:
			send(c, request)
		}
	}
	const frozen = 300 * time.Millisecond
	time.Sleep(frozen)
	must(server.Process.Signal(syscall.SIGCONT))

	for name, c := range callers {
		switch {
		case strings.HasSuffix(name, "pipelined"):
			age(c)
		case strings.HasSuffix(name, "split"):
			send(c, request[10:])
		}
		if got := age(c); got < frozen {
			t.Errorf("%s: a request that waited for %v is taken to be %v old", name, frozen, got)
		}
	}
}
