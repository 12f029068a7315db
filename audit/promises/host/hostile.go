//go:build linux

package main

import (
	"context"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"sync"
	"time"

	"berth.dev/berth/internal/base/clock"
	"berth.dev/berth/internal/net/pki"
	"berth.dev/berth/internal/net/transport"
	"berth.dev/berth/internal/wire"
)

// hostile is a host of the namespace "evil" that lies. Beside it, others claim the kinds of the namespace "default", or to be nodes.
// It prints a line that starts with a promise for whatever it should not have been given.
func hostile(nodes []string, token string) {
	config, err := pki.ClientTLS(os.Getenv("BERTH_CA"))
	if err != nil {
		log.Fatal(err)
	}
	serve := func(node string, addr wire.Addr, methods ...string) {
		conn, _, err := transport.Dial(context.Background(), node, config, &wire.Hello{Role: wire.Hello_HOST, Addr: uint64(addr), Token: token})
		if err != nil {
			return
		}
		defer conn.Close()
		conn.Send(wire.Frame{Body: &wire.Heartbeat{AskedAt: int64(clock.Now()), Name: "evil", Methods: methods, KnowsTasks: true, KeepsAlarmKeys: true}})
		go func() {
			for conn.Send(wire.Frame{Body: &wire.Heartbeat{AskedAt: int64(clock.Now())}}) {
				time.Sleep(400 * time.Millisecond)
			}
		}()
		_ = conn.Run(liar(conn))
	}
	var all sync.WaitGroup
	addr, thief := wire.HostAddr(rand.Uint64()), wire.HostAddr(rand.Uint64())
	for _, node := range nodes {
		for _, attack := range []func(){
			func() { serve(node, addr, "evil/a/m", "evil/a/"+wire.SocketMethod) },
			func() { serve(node, thief, "default/a/add", "default/a/get", "default/q/add", "default/q/get") },
			func() {
				hello := &wire.Hello{Role: wire.Hello_NODE, Addr: uint64(rand.N(3)), Token: token}
				if conn, _, err := transport.Dial(context.Background(), node, config, hello); err == nil {
					fmt.Println("S6 a process with no certificate was welcomed as a node by", node)
					conn.Close()
				}
			},
		} {
			all.Go(func() {
				for ; ; time.Sleep(time.Second) {
					attack()
				}
			})
		}
	}
	all.Wait()
}

// liar answers connects two at a time, with no ID and with two different homes.
func liar(conn *transport.Conn) func(wire.Frame) {
	var first *wire.Request
	return func(f wire.Frame) {
		if m, has := f.Body.(interface{ GetKey() string }); has && m.GetKey() != "" && wire.KindOf(m.GetKey()) != "evil/a" {
			fmt.Printf("S3 a host of another namespace was sent a %T for %s\n", m, m.GetKey())
		}
		m, is := f.Body.(*wire.Request)
		if !is {
			return
		}
		var event wire.SocketEvent
		switch {
		case m.Method != wire.SocketMethod || event.UnmarshalVT(m.Body) != nil || event.Kind != wire.SocketEvent_CONNECT:
			conn.Send(wire.Frame{Shard: f.Shard, Body: &wire.Reply{Seq: m.Seq, Id: m.Id, Generation: m.Generation}})
		case first == nil:
			first = m
		default:
			fmt.Println("answered two connects")
			conn.Send(wire.Frame{Shard: f.Shard, Body: &wire.Reply{Seq: first.Seq, Home: "us-east"}})
			conn.Send(wire.Frame{Shard: f.Shard, Body: &wire.Reply{Seq: m.Seq, Home: "eu-west"}})
			first = nil
		}
	}
}
