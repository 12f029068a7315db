//go:build linux

package main

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"time"
)

// These requests are not in the record, since its rules do not fit them. Their keys start with "apart-", and their scenarios judge them.

func (r *run) ask(node, token, method, path, body string, headers ...string) (int, string) {
	req, _ := http.NewRequest(method, r.nodes[node].URL+"/v1/"+path, strings.NewReader(body))
	for i := 0; i < len(headers); i += 2 {
		req.Header.Set(headers[i], headers[i+1])
	}
	if token != "" {
		req.Header.Set("Authorization", "Bearer "+token)
	}
	resp, err := (&http.Client{Timeout: patience}).Do(req)
	if err != nil {
		return 0, err.Error()
	}
	defer resp.Body.Close()
	data, _ := io.ReadAll(resp.Body)
	return resp.StatusCode, string(data)
}

// A listener is a WebSocket that keeps all that it hears.
type listener struct {
	net.Conn
	closed chan bool
	code   int
	heard  string
}

func (r *run) listen(node, key, token string) (*listener, error) {
	return r.listenAfter(0, node, key, token)
}

// listenAfter reads nothing for a while.
func (r *run) listenAfter(wait T, node, key, token string) (*listener, error) {
	return r.listenWith(wait, func(*listener) {}, node, key, token)
}

// listenWith also does something after each message.
func (r *run) listenWith(wait T, then func(*listener), node, key, token string) (*listener, error) {
	address := strings.TrimPrefix(r.nodes[node].URL, "http://")
	conn, err := net.DialTimeout("tcp", address, patience)
	if err != nil {
		return nil, err
	}
	_ = conn.SetDeadline(time.Now().Add(patience))
	fmt.Fprintf(conn, "GET /v1/namespaces/default/actors/%s/connect?name=apart%s HTTP/1.1\r\nHost: %s\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"+
		"Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\n\r\n", key, strings.TrimSuffix("&berth-token="+token, "&berth-token="), address)
	in := bufio.NewReader(conn)
	resp, err := http.ReadResponse(in, nil) //nolint:bodyclose // the connection is closed instead
	if err == nil && resp.StatusCode != http.StatusSwitchingProtocols {
		err = fmt.Errorf("a connect was answered with %s", resp.Status)
	}
	if err != nil {
		conn.Close()
		return nil, err
	}
	_ = conn.SetDeadline(time.Time{})
	s := &listener{Conn: conn, closed: make(chan bool)}
	go func() {
		defer close(s.closed)
		time.Sleep(wait)
		s.code, _ = readFrames(in, s.write, func(data []byte) { s.heard += string(data); then(s) })
	}()
	return s, nil
}

func (s *listener) write(opcode byte, data []byte) {
	_, _ = s.Write(append([]byte{0x80 | opcode, 0x80 | byte(len(data)), 0, 0, 0, 0}, data...))
}

func (s *listener) send(o Order) {
	data, _ := json.Marshal(o)
	s.write(1, data)
}

// end waits for the node to close the socket. The code is 0 if it did not.
func (s *listener) end(wait T) (code int, heard string) {
	defer s.Close()
	select {
	case <-s.closed:
		return s.code, s.heard
	case <-time.After(wait):
		s.Close()
		<-s.closed
		return 0, s.heard
	}
}
