package main

import (
	"bufio"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"

	"github.com/prometheus/procfs"

	"berth.dev/berth/internal/net/pki"
)

// The parts into which CPU is split.
const (
	roleCaller = "caller" // this process
	roleNodes  = "nodes"  // or relays
	roleHosts  = "hosts"  // or workers
	roleProxy  = "proxy"  // the wide area; never part of a total
)

// pids lists the processes whose CPU a measurement reads, by role.
type pids map[string][]int

// cpu returns the seconds that each role has used, in user and system time, the caller among them.
func (p pids) cpu() (map[string]float64, error) {
	caller, err := cpuOf(os.Getpid())
	used := map[string]float64{roleCaller: caller}
	for role, members := range p {
		for _, pid := range members {
			seconds, unread := cpuOf(pid)
			used[role], err = used[role]+seconds, errors.Join(err, unread)
		}
	}
	return used, err
}

func cpuOf(pid int) (float64, error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return 0, err
	}
	stat, err := process.Stat()
	return stat.CPUTime(), err
}

// A family is the child processes of one system.
type family struct {
	procs    int // the GOMAXPROCS of each, or 0 to leave it alone
	children []*exec.Cmd
}

// start returns once the child has printed something, which says that it serves.
func (f *family) start(program string, args ...string) (pid int, err error) {
	child := exec.Command(program, args...)
	child.Stderr, child.SysProcAttr = os.Stderr, &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM}
	if f.procs > 0 {
		child.Env = append(os.Environ(), "GOMAXPROCS="+strconv.Itoa(f.procs))
	}
	out, err := child.StdoutPipe()
	if err != nil {
		return 0, err
	}
	if err := child.Start(); err != nil {
		return 0, err
	}
	f.children = append(f.children, child)
	if _, err := bufio.NewReader(out).ReadString('\n'); err != nil {
		return 0, fmt.Errorf("%s %s ended before it served: %w", program, args[0], err)
	}
	go func() { _, _ = io.Copy(io.Discard, out) }()
	return child.Process.Pid, nil
}

// startSelf runs this program again, as one of the hidden commands.
func (f *family) startSelf(command string, s server, args ...string) (pid int, err error) {
	self, err := os.Executable()
	if err != nil {
		return 0, err
	}
	return f.start(self, append([]string{command, "--listen", s.Listen, "--identity", string(s.Identity)}, args...)...)
}

func (f *family) stop() {
	for _, child := range f.children {
		_ = child.Process.Signal(syscall.SIGTERM) // it may have ended already
	}
	for _, child := range f.children {
		_ = child.Wait()
	}
	f.children = nil
}

// server holds the flags of a rival's process.
type server struct {
	Listen   string
	Identity identity
}

func loopback(port int) string { return "127.0.0.1:" + strconv.Itoa(port) }

// identity is a folder with the certificate that all rivals share. It is made as Berth's are, so their TLS is the same.
type identity string

func (id identity) file(name string) string { return filepath.Join(string(id), name) }

func (id identity) issue() error {
	authority, err := pki.NewAuthority()
	if err != nil {
		return err
	}
	ca, _ := authority.PEM()
	cert, key, err := authority.Issue(pki.Subject{Datacenter: "rivals", Node: "rival"}, pki.Life)
	return errors.Join(err,
		os.WriteFile(id.file("ca.pem"), ca, 0o600),
		os.WriteFile(id.file("cert.pem"), cert, 0o600),
		os.WriteFile(id.file("key.pem"), key, 0o600))
}

// tls serves both for listening and for dialling.
func (id identity) tls() (*tls.Config, error) {
	credentials, err := pki.Load(pki.Identity{Datacenter: "rivals", Node: "rival"},
		pki.Files{CA: id.file("ca.pem"), Cert: id.file("cert.pem"), Key: id.file("key.pem")})
	if err != nil {
		return nil, err
	}
	return credentials.Listen(), nil
}
