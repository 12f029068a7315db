package e2e

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"berth.dev/berth/internal/ops/dev"
)

// smallDisk is a tmpfs over a node's data folder. It is mounted in a namespace of its own, which needs no privilege.
type smallDisk struct {
	*world
	node      dev.Process
	namespace string // the process that keeps it alive
}

func TestAFullDiskRefusesWritesAndRecovers(t *testing.T) {
	if out, err := exec.Command("sh", "-c", "unshare -Urm mount -t tmpfs tmpfs /tmp && nsenter -V").CombinedOutput(); err != nil {
		t.Skipf("this system does not let a user mount a tmpfs: %v: %s", err, out)
	}
	w := start(t, 1)
	d := w.smallDisk(w.processes("node", euWest)[0])
	add := func() answer { return fetch("POST", d.node.URL+"/v1/namespaces/default/actors/counter/k/call/add", "") }
	wantCount := func(want int) {
		t.Helper()
		var a answer
		w.until("it writes", func() bool { a = add(); return a.Executed != "no" && a.Status != 0 })
		if a.Count != want {
			t.Fatalf("%d %s; want a count of %d", a.Status, a.Body, want)
		}
	}
	node := d.run()
	w.ready(d.node)
	wantCount(1)

	// The node is frozen, so that it cannot step aside in time.
	w.must(node.Process.Signal(syscall.SIGSTOP))
	_, err := syscall.Wait4(node.Process.Pid, nil, syscall.WUNTRACED, nil)
	w.must(err)
	d.takeBackTheLogsRoom()
	d.fill()
	w.must(node.Process.Signal(syscall.SIGCONT))
	d.untilItLogs("a write found the disk full")
	w.until("/readyz says why", func() bool { return strings.Contains(fetch("GET", d.node.URL+"/readyz", "").Body, "full") })
	var a answer
	w.until("it lets tenants in", func() bool { // after a long freeze it must first hear of revocations
		a = fetch("PUT", d.node.URL+"/v1/namespaces/default/actors/counter/new", "")
		return !a.refused() || !strings.Contains(a.Body, "has yet to hear whom operators have stopped")
	})
	if !a.refused() || !strings.Contains(a.Body, "full") {
		t.Errorf("a create on a full disk: %d %s", a.Status, a.Body)
	}
	w.do(http.StatusCreated, usEast, "PUT", "elsewhere", "")
	w.must(os.Remove(d.filler()))
	w.ready(d.node)
	wantCount(2)

	kill(node)
	d.fill()
	d.run()
	d.untilItLogs("waiting for room")
	w.must(os.Remove(d.filler()))
	w.ready(d.node)
	wantCount(3)
}

// smallDisk stops a node, and moves its data to a disk that has little more room than a node insists on.
func (w *world) smallDisk(node dev.Process) *smallDisk {
	w.each(w.Stop, node)
	// The working folder stays on the real disk when the mount covers it.
	keeper := exec.Command("unshare", "-Urm", "sh", "-ec", `mount -t tmpfs -o size=448m tmpfs "$0"; cp -R . "$0"; echo; exec cat`, node.Data)
	keeper.Dir = node.Data
	_, err := keeper.StdinPipe() // so that it ends with this process
	w.must(err)
	mounted, err := keeper.StdoutPipe()
	w.must(err)
	w.launch(keeper)
	_, err = mounted.Read(make([]byte, 1))
	w.must(err)
	return &smallDisk{w, node, fmt.Sprint(keeper.Process.Pid)}
}

func (w *world) launch(c *exec.Cmd) {
	c.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	w.must(c.Start())
	w.Cleanup(func() { kill(c) })
}

func kill(c *exec.Cmd) { _, _ = c.Process.Kill(), c.Wait() }

func (d *smallDisk) log() string { return d.options.Dir + "/logs/small-disk.log" }

func (d *smallDisk) root() string { return "/proc/" + d.namespace + "/root" + d.node.Data }

func (d *smallDisk) filler() string { return d.root() + "/filler" }

func (d *smallDisk) untilItLogs(words string) {
	d.until("the node logs: "+words, func() bool {
		log, _ := os.ReadFile(d.log())
		return strings.Contains(string(log), words)
	})
}

func (d *smallDisk) run() *exec.Cmd {
	log, err := os.OpenFile(d.log(), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	d.must(err)
	defer log.Close()
	node := exec.Command("nsenter", "--target", d.namespace, "--user", "--mount", "--preserve-credentials",
		binary, "node", "--config", d.node.Data+"/../node.json")
	node.Stderr = log
	d.launch(node)
	return node
}

// takeBackTheLogsRoom frees what the log has reserved beyond its last write, as if the file system could not reserve.
func (d *smallDisk) takeBackTheLogsRoom() {
	segments, err := filepath.Glob(d.root() + "/store/log/*")
	d.must(err)
	for _, path := range segments {
		data, err := os.ReadFile(path)
		d.must(err)
		d.must(os.Truncate(path, int64(len(bytes.TrimRight(data, "\x00")))))
		d.must(os.Truncate(path, int64(len(data))))
	}
}

// fill leaves not one byte.
func (d *smallDisk) fill() {
	f, err := os.Create(d.filler())
	d.must(err)
	defer f.Close()
	for block := make([]byte, 1<<20); err == nil; {
		_, err = f.Write(block)
	}
	if !errors.Is(err, syscall.ENOSPC) {
		d.Fatal(err)
	}
}
