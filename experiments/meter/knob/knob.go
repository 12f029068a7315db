// Package knob lets the meter turn a change on and off in every process of a running cluster.
//
// A knob is for your working copy only, and a test fails while any part of Berth imports this package:
//
//	var skipDigest = knob.New("skip-digest")
//	...
//	if skipDigest.On() {
//
// Reading one costs two loads. Unless the meter has started the process, every knob is 0.
package knob

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"unsafe"
)

// The meter's processes find the shared file, and the names of its slots, in these.
const fileVariable, namesVariable = "BERTH_METER_FILE", "BERTH_METER_KNOBS"

// Knob is a number that the meter changes a few times a second.
type Knob struct {
	name string
	slot *slot
}

// slot is one knob's part of the file that all processes map.
type slot struct{ value, declared atomic.Int64 }

// Panel has the knobs that one run of the meter turns.
type Panel struct {
	names []string
	slots []slot
}

var (
	panel = inherited()
	knobs []*Knob
)

// New declares a knob. Call it only to initialize a package's variable.
func New(name string) *Knob {
	k := &Knob{name, new(slot)}
	knobs = append(knobs, k)
	panel.connect(k)
	return k
}

// Value is what the knob is set to now.
func (k *Knob) Value() int64 { return k.slot.value.Load() }

// On reports whether its value is other than 0.
func (k *Knob) On() bool { return k.Value() != 0 }

func inherited() *Panel {
	file := os.Getenv(fileVariable)
	if file == "" {
		return new(Panel)
	}
	p, err := open(file, strings.Fields(os.Getenv(namesVariable)))
	if err != nil {
		panic(err) // a process that went on would spoil the figures unnoticed
	}
	return p
}

// Share makes a panel in a new file, for this process and all that it starts from now on.
// Call it before any goroutine reads a knob.
func Share(file string, names []string) (*Panel, error) {
	p, err := open(file, names)
	if err != nil {
		return nil, err
	}
	for _, k := range knobs {
		p.connect(k)
	}
	return p, errors.Join(os.Setenv(fileVariable, file), os.Setenv(namesVariable, strings.Join(names, " ")))
}

func open(name string, names []string) (*Panel, error) {
	file, err := os.OpenFile(name, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	size := max(1, len(names)) * int(unsafe.Sizeof(slot{}))
	if err := file.Truncate(int64(size)); err != nil {
		return nil, err
	}
	memory, err := syscall.Mmap(int(file.Fd()), 0, size, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
	if err != nil {
		return nil, err
	}
	return &Panel{names, unsafe.Slice((*slot)(unsafe.Pointer(&memory[0])), len(names))}, nil
}

func (p *Panel) connect(k *Knob) {
	if i := slices.Index(p.names, k.name); i >= 0 {
		k.slot = &p.slots[i]
		k.slot.declared.Store(1)
	}
}

// Set turns each knob to its value, and those that have none to 0.
func (p *Panel) Set(values map[string]int64) {
	for i, name := range p.names {
		p.slots[i].value.Store(values[name])
	}
}

// CheckDeclared fails for a knob that no process has declared. A mistyped name would otherwise look like a change that gains nothing.
func (p *Panel) CheckDeclared() error {
	for i, name := range p.names {
		if p.slots[i].declared.Load() == 0 {
			return fmt.Errorf("no code declares a knob named %q", name)
		}
	}
	return nil
}
