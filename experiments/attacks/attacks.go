package main

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

// An attack runs until its attacker's context ends, or until it has finished.
type attack struct {
	name, about string
	run         func(*attacker)
}

var attacks = []attack{
	{"none", "The victim alone.", func(a *attacker) { <-a.ctx.Done() }},

	{"healthz", "No token: 200 connections pipeline /healthz.", pipelineHealthz},
	{"bad-signatures", "No token: 200 connections pipeline tokens with bad signatures.", pipelineBadSignatures},
	{"bad-calls", "No token: 2,000 connections make one call at a time, which bypasses net/http.", callWithoutToken},
	{"silent", "No token: 3,000 connections to each port say nothing.", staySilent},
	{"greetings", "No token: 200 connections greet with 128 KiB of empty entries.", sendLargeGreetings},
	{"handshakes", "No token: 200 callers do nothing but TLS handshakes, on both ports.", floodHandshakes},
	{"big-headers", "No token: 200 connections pipeline requests with 60 KiB of headers.", pipelineBigHeaders},
	{"slow-headers", "No token: 3,000 connections each hold 60 KiB of unfinished headers.", holdHeaders},

	{"half-messages", "A token for one key: 2,000 WebSockets each hold an unfinished 1 MiB message.", holdMessages},
	{"half-bodies", "A token for one key: 2,000 HTTP calls each hold an unfinished 1 MiB body.", holdBodies},
	{"half-frames", "A token for one key: 2,000 connections each hold an unfinished 2 MiB frame.", holdFrames},
	{"unread-replies", "A token for one key: 200 connections ask for replies of 1 MiB, and read nothing.", ignoreReplies},
	{"unread-responses", "A token for one key: 2,000 HTTP connections ask for replies of 1 MiB, and read nothing.", ignoreResponses},
	{"unread-messages", "A token for one key: 500 WebSockets ask for messages of 256 KiB, and read nothing.", ignoreMessages},
	{"empty-entries", "A token for one key: 8 connections send 2 MiB frames of empty entries.", sendEmptyEntries},
	{"empty-strings", "A token for one key: 8 connections send calls with 2 MiB of empty strings.", sendEmptyStrings},
	{"unknown-fields", "A token for one key: one connection sends calls with 2 MiB of unknown fields.", sendUnknownFields},
	{"host-entries", "A host: 8 connections send Saves of 1 or 2 MiB of empty entries.", sendEmptySaves},
	{"large-calls", "A token for one key: 8 connections send calls of 1 MiB.", sendLargeCalls},
	{"small-calls", "A token for one key: 1,000 connections send small calls without waiting.", sendSmallCalls},
	{"empty-fragments", "A token for one key: 8 WebSockets send pings and empty fragments.", floodFragments},
	{"pings", "A token for one key: 8 connections send nothing but pings.", floodPings},
	{"forbidden", "A token for one key: 200 connections pipeline calls to another key.", pipelineForbidden},
	{"forbidden-calls", "A token for one key: 2,000 connections make one call at a time, and all but the first to another key.", callAnotherKey},
	{"many-tokens", "Valid tokens: 200 connections pipeline calls, each with another token.", pipelineManyTokens},
	{"refreshes", "Valid tokens: 8 connections replace their token without pause.", floodRefreshes},

	{"creates", "A token for a prefix: creates keys of 1 KiB as fast as it can.", createKeys},
	{"unread-streams", "A token for a namespace: 2,000 HTTP connections start endless streams, and read nothing.", ignoreStreams},
	{"heartbeats", "A host: alternates a heartbeat that says it has gone with an empty one, at 8 KB/s.", alternateHeartbeats},
	{"reconnects", "A host: starts a session at every shard and ends it, 20 times a second.", reconnectAsHost},
	{"heartbeat-flood", "A host: sends heartbeats as fast as it can.", floodHeartbeats},
	{"large-backup", "An ordinary actor: grows to -actor-mib, and is backed up.", backUpLargeActor},
	{"writes", "An ordinary tenant: writes as fast as 256 callers can.", floodWrites},
	{"steady-writes", "An ordinary tenant: writes 13,000 times a second, evenly.", writeSteadily},
	{"poison-call", "One call: its TypeScript handler leaves a promise rejected. There are six hosts.", sendPoisonCall},
}

// attacker is the state of the attacking process.
type attacker struct {
	settings
	ctx context.Context

	connections, sentBytes, served, refused atomic.Int64
	note                                    atomic.Value // a string: the last thing worth telling
}

func (s settings) attack(ctx context.Context, chosen attack) error {
	ctx, cancel := context.WithTimeout(ctx, s.Span)
	defer cancel()
	a := &attacker{settings: s, ctx: ctx}
	chosen.run(a)
	if n := a.connections.Load(); n > 0 {
		fmt.Printf("%d connections, %.1f MiB sent. ", n, float64(a.sentBytes.Load())/(1<<20))
	}
	if served, refused := a.served.Load(), a.refused.Load(); served+refused > 0 {
		fmt.Printf("%d served, %d refused. ", served, refused)
	}
	if note := a.note.Load(); note != nil {
		fmt.Printf("%.300s", note)
	}
	return nil
}

// repeat runs so many loops until the attack ends.
func (a *attacker) repeat(loops int, step func(loop int)) {
	var running sync.WaitGroup
	for loop := range loops {
		running.Go(func() {
			for a.ctx.Err() == nil {
				step(loop)
			}
		})
	}
	running.Wait()
}

// count notes the outcome of a call.
func (a *attacker) count(err error) {
	switch {
	case err == nil:
		a.served.Add(1)
	case a.ctx.Err() == nil:
		a.refused.Add(1)
		a.note.Store(err.Error())
	}
}

// unverified spares the attacker the cost of checking a certificate.
var unverified = &tls.Config{InsecureSkipVerify: true}

// connect lends use a TCP connection, which is closed when use returns or the attack ends.
func (a *attacker) connect(address string, use func(net.Conn)) {
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(a.From)}, Control: bindAddressOnly}
	conn, err := dialer.DialContext(a.ctx, "tcp", address)
	if err != nil {
		time.Sleep(10 * time.Millisecond)
		return
	}
	_ = conn.(*net.TCPConn).SetLinger(0) // or closed connections would use up this machine's ports
	a.connections.Add(1)
	defer conn.Close()
	defer context.AfterFunc(a.ctx, func() { _ = conn.Close() })()
	use(conn)
}

// connectTLS is connect, with a handshake.
func (a *attacker) connectTLS(address string, use func(net.Conn)) {
	a.connect(address, func(raw net.Conn) {
		conn := tls.Client(raw, unverified)
		if conn.Handshake() == nil {
			use(conn)
		}
	})
}

func (a *attacker) send(conn net.Conn, data []byte) bool {
	n, err := conn.Write(data)
	a.sentBytes.Add(int64(n))
	return err == nil
}

// discard reads until the connection ends.
func discard(conn net.Conn) { _, _ = io.Copy(io.Discard, conn) }
