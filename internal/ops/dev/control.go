package dev

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"berth.dev/berth/internal/ops/dev/wan"
	"berth.dev/berth/internal/ops/provision"
)

// ErrNotRunning is what a Control returns if its cluster has ended, and left a stale cluster.json.
var ErrNotRunning = errors.New("the cluster is not running")

// Control makes faults in a running local cluster, from any process on its machine.
// Each method returns once the fault has acted and cluster.json shows it.
//
// Links are named by datacenters, where an empty to means all that are not in from.
// Processes are named as in the Manifest.
type Control struct {
	url   string
	group *Group // in place of url
}

// NewControl returns the Control at a Manifest's Control address.
func NewControl(url string) *Control { return &Control{url: url} }

// Find returns the Manifest of the cluster that is running in a folder.
func Find(ctx context.Context, dir string) (Manifest, error) {
	m, err := ReadManifest(filepath.Join(dir, provision.ManifestFile))
	if err == nil {
		m, err = NewControl(m.Control).Manifest(ctx)
	}
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, ErrNotRunning) {
		return m, fmt.Errorf("no cluster is running in %s: start one with `berth dev`, or name its folder with --dir", dir)
	}
	return m, err
}

// Cut silently stops everything between from and to, or if oneWay only from the first to the second.
func (c *Control) Cut(ctx context.Context, from, to []string, oneWay bool) error {
	return c.do(ctx, order{Do: doCut, From: from, To: to, OneWay: oneWay})
}

// Uncut undoes one Cut. A link that another Cut covers too stays cut.
func (c *Control) Uncut(ctx context.Context, from, to []string, oneWay bool) error {
	return c.do(ctx, order{Do: doUncut, From: from, To: to, OneWay: oneWay})
}

// Latency makes the delay between from and to factor times the usual one; 1 restores it.
func (c *Control) Latency(ctx context.Context, from, to []string, factor float64) error {
	return c.do(ctx, order{Do: doLatency, From: from, To: to, Factor: factor})
}

// Heal undoes every Cut and Latency.
func (c *Control) Heal(ctx context.Context) error { return c.do(ctx, order{Do: doHeal}) }

// Kill crashes a process.
func (c *Control) Kill(ctx context.Context, name string) error {
	return c.do(ctx, order{Do: doKill, Name: name})
}

// Stop stops a process cleanly. If that takes over 20 s it kills it, and says so.
func (c *Control) Stop(ctx context.Context, name string) error {
	return c.do(ctx, order{Do: doStop, Name: name})
}

// Start starts a process that is down, without waiting for it to be ready.
func (c *Control) Start(ctx context.Context, name string) error {
	return c.do(ctx, order{Do: doStart, Name: name})
}

// Pause freezes a process.
func (c *Control) Pause(ctx context.Context, name string) error {
	return c.do(ctx, order{Do: doPause, Name: name})
}

// Slow freezes and thaws a process in turn, each for so long, until Resume.
func (c *Control) Slow(ctx context.Context, name string, freeze time.Duration) error {
	return c.do(ctx, order{Do: doSlow, Name: name, Freeze: freeze})
}

// Throttle makes a process's machine a bad one, through any restart, until it is given another Throttle or the zero one.
func (c *Control) Throttle(ctx context.Context, name string, t Throttle) error {
	return c.do(ctx, order{Do: doThrottle, Name: name, Throttle: t})
}

// Resume undoes Pause or Slow.
func (c *Control) Resume(ctx context.Context, name string) error {
	return c.do(ctx, order{Do: doResume, Name: name})
}

// Wipe crashes a process and empties its disk. It stays down until Start.
func (c *Control) Wipe(ctx context.Context, name string) error {
	return c.do(ctx, order{Do: doWipe, Name: name})
}

// Snapshot keeps a copy of a node's disk, in place of any earlier one. The node is frozen meanwhile.
func (c *Control) Snapshot(ctx context.Context, name string) error {
	return c.do(ctx, order{Do: doSnapshot, Name: name})
}

// Rollback crashes a node and puts its Snapshot in place of its disk. It stays down until Start.
func (c *Control) Rollback(ctx context.Context, name string) error {
	return c.do(ctx, order{Do: doRollback, Name: name})
}

// Lose destroys every process and disk of a datacenter, and silences its links until Replace. It does not declare the loss.
func (c *Control) Lose(ctx context.Context, dc string) error {
	return c.do(ctx, order{Do: doLose, Name: dc})
}

// Replace gives a lost datacenter new machines, with open links and empty disks. Its processes stay down until Start.
func (c *Control) Replace(ctx context.Context, dc string) error {
	return c.do(ctx, order{Do: doReplace, Name: dc})
}

// Manifest describes the cluster as it is now.
func (c *Control) Manifest(ctx context.Context) (Manifest, error) {
	return c.send(ctx, order{Do: doNothing})
}

// Lateness returns by how much the delay proxy has overshot its delays since it was last asked.
func (c *Control) Lateness(ctx context.Context) (late wan.Lateness, err error) {
	_, answer, err := fetch(ctx, http.MethodPost, c.url+"/lateness", nil)
	if err != nil {
		return late, err
	}
	err = json.Unmarshal(answer, &late)
	return late, err
}

// order is what a Control posts. The answer is the Manifest afterwards, or a 400 with the reason as text.
type order struct {
	Do       verb          `json:"do"`
	Name     string        `json:"name,omitempty"`
	From     []string      `json:"from,omitempty"`
	To       []string      `json:"to,omitempty"`
	OneWay   bool          `json:"one_way,omitempty"`
	Factor   float64       `json:"factor,omitempty"`
	Freeze   time.Duration `json:"freeze,omitempty"`
	Version  uint64        `json:"version,omitempty"`
	Throttle Throttle      `json:"throttle,omitzero"`
}

type verb string

const (
	doNothing  verb = "nothing"
	doCut      verb = "cut"
	doUncut    verb = "uncut"
	doLatency  verb = "latency"
	doHeal     verb = "heal"
	doKill     verb = "kill"
	doStop     verb = "stop"
	doStart    verb = "start"
	doRoll     verb = "roll"
	doPause    verb = "pause"
	doSlow     verb = "slow"
	doThrottle verb = "throttle"
	doResume   verb = "resume"
	doWipe     verb = "wipe"
	doSnapshot verb = "snapshot"
	doRollback verb = "rollback"
	doLose     verb = "lose"
	doReplace  verb = "replace"
	doAdd      verb = "add"
	doRemove   verb = "remove"

	doAddDatacenter    verb = "add datacenter"
	doForgetDatacenter verb = "forget datacenter"
	doNoteVoters       verb = "note voters"
)

// loopback ignores any HTTP proxy that the environment names, and holds no connection open.
var loopback = &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}

func (c *Control) do(ctx context.Context, o order) error {
	_, err := c.send(ctx, o)
	return err
}

func (c *Control) send(ctx context.Context, o order) (m Manifest, err error) {
	if c.group != nil {
		return c.group.obey(o)
	}
	if c.url == "" {
		return m, errors.New("only a cluster run by `berth dev` has fault controls")
	}
	body, err := json.Marshal(o)
	if err != nil {
		return m, err
	}
	status, answer, err := fetch(ctx, http.MethodPost, c.url, body)
	switch {
	case errors.Is(err, syscall.ECONNREFUSED), status == http.StatusNotFound: // or another has its port
		return m, ErrNotRunning
	case err != nil:
		return m, err
	case status != http.StatusOK:
		return m, errors.New(strings.TrimSpace(string(answer)))
	}
	err = json.Unmarshal(answer, &m)
	return m, err
}

// fetch makes one request. Its errors leave out the address, which may hold a token.
func fetch(ctx context.Context, method, address string, body []byte) (status int, answer []byte, err error) {
	return fetchAs(ctx, "", method, address, body)
}

func fetchAs(ctx context.Context, token, method, address string, body []byte) (status int, answer []byte, err error) {
	request, err := http.NewRequestWithContext(ctx, method, address, bytes.NewReader(body))
	if err != nil {
		return 0, nil, err
	}
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	response, err := loopback.Do(request)
	if failure, ok := errors.AsType[*url.Error](err); ok {
		return 0, nil, failure.Err
	} else if err != nil {
		return 0, nil, err
	}
	defer response.Body.Close()
	answer, err = io.ReadAll(response.Body)
	return response.StatusCode, answer, err
}
