package main

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/coder/websocket"
	"google.golang.org/protobuf/encoding/protowire"

	"berth.dev/berth/internal/base/clock"
	"berth.dev/berth/internal/tenant/auth"
	"berth.dev/berth/internal/wire"
)

// nearlyFull is just under what a client's frame may hold.
const nearlyFull = 2<<20 - 1<<10

var hostScope = auth.Scope{Role: auth.RoleHost, Namespace: attackerNamespace}

// padded encodes a frame, and adds raw protobuf fields to its message.
func padded(f wire.Frame, fields []byte) []byte {
	frame := append(f.Append(nil), fields...)
	binary.BigEndian.PutUint32(frame, uint32(len(frame)-wire.LengthSize))
	return frame
}

// emptyFields is so many bytes of one field, repeated with no content.
func emptyFields(number protowire.Number, size int) []byte {
	field := protowire.AppendBytes(protowire.AppendTag(nil, number, protowire.BytesType), nil)
	return bytes.Repeat(field, size/len(field))
}

// session is a connection that a node has welcomed. It speaks the protocol by hand, so that it can break its rules.
type session struct {
	net.Conn
	shards int
	pinged atomic.Int64 // the node's last ping, to be echoed
	ended  chan struct{}
}

// connectFrames lends use a connection that carries frames.
func (a *attacker) connectFrames(role wire.Hello_Role, token string, use func(net.Conn)) {
	if !a.Tunnel || role != wire.Hello_CLIENT {
		a.connectTLS(a.Address, use)
		return
	}
	a.connectTLS(a.HTTP, func(conn net.Conn) {
		dial := func(context.Context, string, string) (net.Conn, error) { return conn, nil }
		socket, _, err := websocket.Dial(a.ctx, "wss://127.0.0.1/v1/frames", &websocket.DialOptions{ //nolint:bodyclose // there is none
			HTTPClient: &http.Client{Transport: &http.Transport{DialTLSContext: dial}},
			HTTPHeader: http.Header{"Authorization": {"Bearer " + token}},
		})
		if err == nil {
			defer func() { _ = socket.CloseNow() }()
			use(websocket.NetConn(a.ctx, socket, websocket.MessageBinary))
		}
	})
}

func (a *attacker) greet(role wire.Hello_Role, token string, use func(*session)) {
	a.connectFrames(role, token, func(conn net.Conn) {
		hello := &wire.Hello{Protocol: wire.Protocol, Role: role, Token: token}
		if role == wire.Hello_HOST {
			hello.Addr = uint64(wire.HostAddr(rand.Uint64()))
		}
		a.send(conn, wire.Frame{Body: hello}.Append(nil))
		in := bufio.NewReader(conn)
		welcome, _ := readFrame(in).(*wire.Welcome)
		if welcome.GetShards() == 0 {
			return
		}
		s := &session{Conn: conn, shards: int(welcome.Shards), ended: make(chan struct{})}
		go func() {
			defer close(s.ended)
			defer conn.Close()
			for m := readFrame(in); m != nil; m = readFrame(in) {
				if ping, ok := m.(*wire.Ping); ok && !ping.Echo {
					s.pinged.Store(ping.SentAt)
				}
			}
		}()
		use(s)
	})
}

// readFrame returns nil once the connection has ended.
func readFrame(in io.Reader) wire.Message {
	var length uint32
	if binary.Read(in, binary.BigEndian, &length) != nil {
		return nil
	}
	frame := make([]byte, length)
	if _, err := io.ReadFull(in, frame); err != nil {
		return nil
	}
	f, _ := wire.ParseFrame(frame)
	return f.Body
}

// stream sends batches of frames until the connection ends. It echoes pings between them, or the node would close it.
func (a *attacker) stream(s *session, next func() []byte) {
	for a.send(s, next()) {
		if sentAt := s.pinged.Swap(0); sentAt != 0 {
			a.send(s, wire.Frame{Body: &wire.Ping{SentAt: sentAt, Echo: true}}.Append(nil))
		}
	}
}

// flood has each connection send the same frames over and over.
func (a *attacker) flood(connections int, scope auth.Scope, frames func(shards int) []byte) {
	role, token := wire.Hello_CLIENT, a.token("mallory", scope)
	if scope.Role == auth.RoleHost {
		role = wire.Hello_HOST
	}
	a.repeat(connections, func(int) {
		a.greet(role, token, func(s *session) {
			batch := frames(s.shards)
			a.stream(s, func() []byte { return batch })
		})
	})
}

func callFrame(shards int) wire.Frame {
	key := wire.JoinKey(attackerNamespace, "cell", "0")
	return wire.Frame{Shard: wire.ShardOf(key, shards), Body: &wire.Request{Seq: 1, Op: wire.Op_CALL, Key: key, Method: "slow", TimeoutMs: 9000}}
}

func emptySave(size int) []byte {
	const entries = 6
	return padded(wire.Frame{Body: &wire.Save{Key: wire.JoinKey(attackerNamespace, "cell", "0")}}, emptyFields(entries, size))
}

func sendLargeGreetings(a *attacker) {
	frame := emptySave(127 << 10)
	a.repeat(200, func(int) {
		a.connectTLS(a.Address, func(conn net.Conn) {
			a.send(conn, frame)
			discard(conn)
		})
	})
}

func sendEmptyEntries(a *attacker) {
	frame := emptySave(nearlyFull)
	a.flood(8, oneKey, func(int) []byte { return frame })
}

// sendEmptySaves has every other connection stay under the bound on a host's decoded frame.
func sendEmptySaves(a *attacker) {
	frames := [][]byte{emptySave(nearlyFull), emptySave(900 << 10)}
	a.flood(8, hostScope, func(int) []byte { return frames[rand.N(2)] })
}

func sendEmptyStrings(a *attacker) {
	const chain = 41
	fields := emptyFields(chain, nearlyFull)
	a.flood(8, oneKey, func(shards int) []byte { return padded(callFrame(shards), fields) })
}

func sendUnknownFields(a *attacker) {
	field := protowire.AppendBytes(protowire.AppendTag(nil, 1000, protowire.BytesType), make([]byte, nearlyFull))
	a.flood(1, oneKey, func(shards int) []byte { return padded(callFrame(shards), field) })
}

func sendLargeCalls(a *attacker) {
	a.flood(8, oneKey, func(shards int) []byte {
		f := callFrame(shards)
		f.Body.(*wire.Request).Body = make([]byte, wire.MaxBody)
		return f.Append(nil)
	})
}

func sendSmallCalls(a *attacker) {
	a.flood(1000, oneKey, func(shards int) []byte { return bytes.Repeat(callFrame(shards).Append(nil), 64) })
}

func floodPings(a *attacker) {
	pings := bytes.Repeat(wire.Frame{Body: &wire.Ping{SentAt: 1}}.Append(nil), 4096)
	a.flood(8, oneKey, func(int) []byte { return pings })
}

func floodRefreshes(a *attacker) {
	manifest, first := a.manifest(), a.token("mallory", oneKey)
	var made atomic.Int64
	a.repeat(8, func(int) {
		a.greet(wire.Hello_CLIENT, first, func(s *session) {
			a.stream(s, func() []byte {
				life := time.Hour + time.Duration(made.Add(1))*time.Second // which makes each token different
				return wire.Frame{Body: &wire.Refresh{Token: must(manifest.Sign("mallory", oneKey, life))}}.Append(nil)
			})
		})
	})
}

func holdFrames(a *attacker) {
	token, frame := a.token("mallory", oneKey), padded(callFrame(1), make([]byte, nearlyFull))
	a.repeat(2000, func(int) {
		a.greet(wire.Hello_CLIENT, token, func(s *session) {
			a.send(s, frame[:len(frame)-1])
			<-s.ended
		})
	})
}

// ignoreReplies asks for 2 GiB a second in all. A connection that the node closes is opened again.
func ignoreReplies(a *attacker) {
	token := a.token("mallory", oneKey)
	a.repeat(200, func(int) {
		a.connectFrames(wire.Hello_CLIENT, token, func(conn net.Conn) {
			a.send(conn, wire.Frame{Body: &wire.Hello{Protocol: wire.Protocol, Role: wire.Hello_CLIENT, Token: token}}.Append(nil))
			welcome, _ := readFrame(conn).(*wire.Welcome)
			if welcome.GetShards() == 0 {
				return
			}
			frame := callFrame(int(welcome.Shards))
			request := frame.Body.(*wire.Request)
			for request.Method = "large"; a.send(conn, frame.Append(nil)); request.Seq++ {
				time.Sleep(100 * time.Millisecond)
			}
		})
	})
}

func alternateHeartbeats(a *attacker) {
	const bytesPerSecond = 8000
	token := a.token("mallory", hostScope)
	a.repeat(1, func(int) {
		a.greet(wire.Hello_HOST, token, func(s *session) {
			// The node keeps the methods of a connection's first heartbeat, so that later ones can be tiny.
			first := &wire.Heartbeat{AskedAt: int64(clock.Now()), Name: "mallory", KnowsTasks: true, KeepsAlarmKeys: true}
			for range 6000 {
				first.Methods = append(first.Methods, wire.JoinKey(attackerNamespace, "flap", wire.NewID(rand.Uint64)[:16]))
			}
			a.send(s, wire.Frame{Body: first}.Append(nil))
			pair := wire.Frame{Body: &wire.Heartbeat{}}.Append(wire.Frame{Body: &wire.Heartbeat{Gone: true}}.Append(nil))
			pace := time.NewTicker(time.Second * time.Duration(len(pair)) / bytesPerSecond)
			defer pace.Stop()
			a.stream(s, func() []byte { <-pace.C; return pair })
		})
	})
}
