package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/prometheus/procfs"

	"berth.dev/berth/internal/ops/dev/wan"
	"berth.dev/berth/internal/ops/punctual"
)

// etcdLayout says where five etcd members keep their data and listen.
type etcdLayout struct {
	Dir  string
	Port int
}

func (l etcdLayout) clientAddress(member int) string { return loopback(l.Port + 10 + member) }
func (l etcdLayout) peerAddress(member int) string   { return loopback(l.Port + 20 + member) }
func (l etcdLayout) proxyAddress(member int) string  { return loopback(l.Port + 30 + member) }
func (l etcdLayout) dataDir(member int) string       { return filepath.Join(l.Dir, datacenters[member]) }
func (l etcdLayout) pidsFile() string                { return filepath.Join(l.Dir, "pids.json") }

// etcdClusterCmd is for etcd what `berth dev` is for Berth: it runs the members, and the same delay proxy between them.
// It is a process of its own, so that the callers cannot make the proxy late.
type etcdClusterCmd struct {
	Layout etcdLayout `embed:""`
	Etcd   string
	GOGC   int `name:"gogc"`
}

func (c *etcdClusterCmd) Run(ctx context.Context) error {
	var listeners []net.Listener
	for member := range datacenters {
		listener, err := net.Listen("tcp", c.Layout.proxyAddress(member))
		if err != nil {
			return err
		}
		defer listener.Close()
		listeners = append(listeners, listener)
	}
	var members []int
	for member := range datacenters {
		child := c.command(member)
		if err := child.Start(); err != nil {
			return err
		}
		// A member that is asked to stop first tries to hand over its lead, and the data is thrown away anyway.
		defer func() { _, _ = child.Process.Kill(), child.Wait() }()
		members = append(members, child.Process.Pid)
	}
	// As in `berth dev`. The members have started, and so do not inherit it.
	punctual.TakeShortTurns()
	punctual.CollectEvery(64 << 20)
	for to, listener := range listeners {
		go c.proxy(ctx, listener, to, members)
	}
	text, err := json.Marshal(members)
	if err != nil {
		return err
	}
	if err := os.WriteFile(c.Layout.pidsFile(), text, 0o600); err != nil {
		return err
	}
	fmt.Println("serving")
	<-ctx.Done()
	return nil
}

// command runs a member with TLS and fsync, and with the timeouts that etcd's guide gives for round trips of 150 ms.
func (c *etcdClusterCmd) command(member int) *exec.Cmd {
	var peers []string
	for other, name := range datacenters {
		peers = append(peers, name+"=https://"+c.Layout.proxyAddress(other))
	}
	child := exec.Command(c.Etcd,
		"--name", datacenters[member], "--data-dir", c.Layout.dataDir(member),
		"--listen-client-urls", "https://"+c.Layout.clientAddress(member),
		"--advertise-client-urls", "https://"+c.Layout.clientAddress(member),
		"--listen-peer-urls", "https://"+c.Layout.peerAddress(member),
		"--initial-advertise-peer-urls", "https://"+c.Layout.proxyAddress(member),
		"--initial-cluster", strings.Join(peers, ","),
		"--auto-tls", "--peer-auto-tls",
		"--heartbeat-interval", "150", "--election-timeout", "1500",
		"--quota-backend-bytes", strconv.Itoa(8<<30), "--log-level", "error")
	child.Env = append(os.Environ(), "GOGC="+strconv.Itoa(c.GOGC))
	child.Stderr, child.SysProcAttr = os.Stderr, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return child
}

// proxy delays the connections to one member. All of its peers dial the same address, because etcd shares its list of
// members. So the delay is chosen by which process owns the dialling socket.
func (c *etcdClusterCmd) proxy(ctx context.Context, listener net.Listener, to int, members []int) {
	tally := wan.NewTally()
	var bySender []queueListener
	for _, from := range datacenters {
		queue := queueListener{ctx: ctx, addr: listener.Addr(), conns: make(chan net.Conn, 1)}
		bySender = append(bySender, queue)
		oneWay := roundTrip(from, datacenters[to]) / 2
		go wan.Serve(ctx, queue, c.Layout.peerAddress(to), wan.NewLink(oneWay, tally), wan.NewLink(oneWay, tally))
	}
	for {
		conn, err := listener.Accept()
		if err != nil {
			return
		}
		from, err := dialler(conn, members)
		if ctx.Err() != nil {
			_ = conn.Close()
			return
		}
		if err != nil { // most likely it has hung up already; if not, it will dial again
			slog.Warn("dropped a connection between etcd members", "error", err)
			_ = conn.Close()
			continue
		}
		bySender[from].conns <- conn
	}
}

// dialler returns which of the processes has the other end of a loopback connection.
func dialler(conn net.Conn, processes []int) (int, error) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, err
	}
	sockets, err := proc.NetTCP() //nolint:staticcheck // it is slower than netlink, but members seldom connect
	if err != nil {
		return 0, err
	}
	near, far := conn.LocalAddr().(*net.TCPAddr), conn.RemoteAddr().(*net.TCPAddr)
	for _, socket := range sockets {
		if int(socket.LocalPort) != far.Port || int(socket.RemPort) != near.Port {
			continue
		}
		for i, pid := range processes {
			if ownsSocket(proc, pid, socket.Inode) {
				return i, nil
			}
		}
	}
	return 0, errors.New("no member owns the other end")
}

func ownsSocket(proc procfs.FS, pid int, inode uint64) bool {
	process, err := proc.Proc(pid)
	if err != nil {
		return false
	}
	files, err := process.FileDescriptorTargets()
	return err == nil && slices.Contains(files, fmt.Sprintf("socket:[%d]", inode))
}

// A queueListener yields connections that another listener has accepted, until its context ends.
type queueListener struct {
	ctx   context.Context
	addr  net.Addr
	conns chan net.Conn
}

func (q queueListener) Accept() (net.Conn, error) {
	select {
	case conn := <-q.conns:
		return conn, nil
	case <-q.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (q queueListener) Close() error   { return nil }
func (q queueListener) Addr() net.Addr { return q.addr }
