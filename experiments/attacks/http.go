package main

import (
	"bufio"
	"bytes"
	"crypto/rand"
	"crypto/tls"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"berth.dev/berth/internal/tenant/auth"
	"berth.dev/berth/internal/wire"
)

const cellsPath = "/v1/namespaces/" + attackerNamespace + "/actors/cell/"

// oneKey is what a browser's token allows.
var oneKey = auth.Scope{Role: auth.RoleClient, Namespace: attackerNamespace, Actor: "cell", Key: "0"}

func httpRequest(line string, headers ...string) []byte {
	return []byte(strings.Join(slices.Concat([]string{line + " HTTP/1.1", "Host: 127.0.0.1"}, headers), "\r\n") + "\r\n\r\n")
}

func callRequest(key, token string, bodyBytes int) []byte {
	return httpRequest("POST "+cellsPath+key+"/call/get", "Authorization: Bearer "+token, "Content-Length: "+strconv.Itoa(bodyBytes))
}

// pipeline has 200 connections send requests without waiting for the responses.
func (a *attacker) pipeline(next func() []byte) {
	a.repeat(200, func(int) {
		a.connectTLS(a.HTTP, func(conn net.Conn) {
			go func() { discard(conn); _ = conn.Close() }()
			for open := true; open; {
				var batch []byte
				for len(batch) < 8<<10 {
					batch = append(batch, next()...)
				}
				open = a.send(conn, batch)
			}
		})
	})
}

// takeTurns has 2,000 connections wait for each response. A node serves such calls without net/http, but never pipelined ones.
func (a *attacker) takeTurns(first, later []byte) {
	a.repeat(2000, func(int) {
		a.connectTLS(a.HTTP, func(conn net.Conn) {
			responses := bufio.NewReader(conn)
			for request := first; a.send(conn, request); request = later {
				response, err := http.ReadResponse(responses, nil)
				if err != nil {
					return
				}
				_ = response.Body.Close() // which reads it
			}
		})
	})
}

func callWithoutToken(a *attacker) {
	request := callRequest("0", "none", 0)
	a.takeTurns(request, request)
}

func callAnotherKey(a *attacker) {
	token := a.token("mallory", oneKey)
	a.takeTurns(callRequest("0", token, 0), callRequest("1", token, 0))
}

func pipelineHealthz(a *attacker) {
	request := httpRequest("GET /healthz")
	a.pipeline(func() []byte { return request })
}

func pipelineBadSignatures(a *attacker) {
	token := a.token("mallory", oneKey)
	signed := token[:strings.LastIndex(token, ".")+1]
	a.pipeline(func() []byte {
		signature := make([]byte, 64)
		_, _ = rand.Read(signature[:63]) // with a last byte of 0 it is well-formed, and takes a whole check to refuse
		return callRequest("0", signed+base64.RawURLEncoding.EncodeToString(signature), 0)
	})
}

func pipelineForbidden(a *attacker) {
	request := callRequest("1", a.token("mallory", oneKey), 0)
	a.pipeline(func() []byte { return request })
}

func pipelineManyTokens(a *attacker) {
	manifest := a.manifest()
	var made atomic.Int64
	a.pipeline(func() []byte {
		return callRequest("0", must(manifest.Sign("user-"+strconv.FormatInt(made.Add(1), 10), oneKey, a.Span*2)), 0)
	})
}

// requestWithBigHeaders has as many headers as fit, since each costs the parser an entry in a map.
func requestWithBigHeaders() []byte {
	var headers []string
	for i := range 7000 {
		headers = append(headers, fmt.Sprintf("h%04d:", i))
	}
	return httpRequest("GET /healthz", headers...)
}

func pipelineBigHeaders(a *attacker) {
	request := requestWithBigHeaders()
	a.pipeline(func() []byte { return request })
}

func holdHeaders(a *attacker) {
	request := requestWithBigHeaders()
	a.hold(3000, request[:len(request)-2])
}

func holdBodies(a *attacker) {
	a.hold(2000, append(callRequest("0", a.token("mallory", oneKey), wire.MaxBody), make([]byte, wire.MaxBody-1)...))
}

// hold has each connection send the same bytes, and then wait to be closed.
func (a *attacker) hold(connections int, data []byte) {
	a.repeat(connections, func(int) {
		a.connectTLS(a.HTTP, func(conn net.Conn) {
			a.send(conn, data)
			discard(conn)
		})
	})
}

// ignoreResponses asks for more than the kernel's buffers hold, so that a reply stays in the node for each connection.
func ignoreResponses(a *attacker) {
	request := httpRequest("POST "+cellsPath+"0/call/large", "Authorization: Bearer "+a.token("mallory", oneKey), "Content-Length: 0")
	a.repeat(2000, func(int) { a.connectTLS(a.HTTP, func(conn net.Conn) { a.nag(conn, request) }) })
}

func ignoreStreams(a *attacker) {
	token := a.token("mallory", wholeNamespace)
	a.repeat(2000, func(loop int) {
		request := httpRequest("POST "+cellsPath+strconv.Itoa(loop)+"/call/endless",
			"Authorization: Bearer "+token, "Accept: text/event-stream", "Content-Length: 0")
		a.connectTLS(a.HTTP, func(conn net.Conn) { a.nag(conn, request) })
	})
}

func ignoreMessages(a *attacker) {
	a.sockets(500, func(conn net.Conn) { a.nag(conn, fragment(wholeBinary, 0)) })
}

// nag sends the same bytes twice a second, and reads nothing. Its small buffer leaves what is unread at the node.
func (a *attacker) nag(conn net.Conn, data []byte) {
	_ = conn.(*tls.Conn).NetConn().(*net.TCPConn).SetReadBuffer(4 << 10) // a larger one only weakens the attack
	for a.send(conn, data) {
		time.Sleep(500 * time.Millisecond)
	}
}

// sockets keeps so many WebSockets open to one actor.
func (a *attacker) sockets(count int, use func(net.Conn)) {
	upgrade := httpRequest("GET "+cellsPath+"0/connect", "Authorization: Bearer "+a.token("mallory", oneKey),
		"Connection: Upgrade", "Upgrade: websocket", "Sec-WebSocket-Version: 13", "Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==")
	a.repeat(count, func(int) {
		a.connectTLS(a.HTTP, func(conn net.Conn) {
			a.send(conn, upgrade)
			status, _ := bufio.NewReader(conn).ReadString('\n')
			if strings.Contains(status, " 101 ") {
				use(conn)
			}
		})
	})
}

// fragment is a WebSocket frame of zeros, with a mask of zeros.
func fragment(opcode byte, size int) []byte {
	const masked, longLength = 0x80, 127
	header := []byte{opcode, masked}
	if size > 0 {
		header = binary.BigEndian.AppendUint64([]byte{opcode, masked | longLength}, uint64(size))
	}
	return append(header, make([]byte, 4+size)...)
}

// The first byte of a fragment. The last two are marked as final.
const continuation, firstOfBinary, wholeBinary, ping = 0x00, 0x02, 0x82, 0x89

func holdMessages(a *attacker) {
	unfinished := fragment(firstOfBinary, wire.MaxPost-1)
	a.sockets(2000, func(conn net.Conn) {
		a.send(conn, unfinished)
		discard(conn)
	})
}

func floodFragments(a *attacker) {
	batch := append(bytes.Repeat(fragment(continuation, 0), 64), fragment(ping, 0)...)
	batch = bytes.Repeat(batch, 32)
	a.sockets(8, func(conn net.Conn) {
		go discard(conn)
		for open := a.send(conn, fragment(firstOfBinary, 0)); open; {
			open = a.send(conn, batch)
		}
	})
}

func staySilent(a *attacker) {
	a.repeat(6000, func(loop int) { a.connect([]string{a.Address, a.HTTP}[loop%2], discard) })
}

func floodHandshakes(a *attacker) {
	a.repeat(200, func(loop int) { a.connectTLS([]string{a.Address, a.HTTP}[loop%2], func(net.Conn) {}) })
}
