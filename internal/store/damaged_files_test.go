package store

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"berth.dev/berth/internal/base/kv"
)

const storeDamageValues = 200

func storeDamageKey(i int) []byte { return fmt.Appendf(nil, "actor/%04d", i) }

// storeDamageValue is large enough to be kept in a blob file, as an actor's state usually is, and does not compress.
func storeDamageValue(i int) []byte {
	value := make([]byte, 1<<10)
	_, _ = rand.NewChaCha8([32]byte{byte(i)}).Read(value)
	return value
}

// storeStoppedWithValues returns a store of one replica that holds those values, and has stopped cleanly.
func storeStoppedWithValues(t *testing.T, dir string) *rack {
	r := newRack(t, nil, dir, 1, 1)
	var b kv.Batch
	for i := range storeDamageValues {
		b.Add(kv.Put, storeDamageKey(i), storeDamageValue(i))
	}
	r.commit(0, rackEvent{}, b)
	must(t, r.stop(0))
	return r
}

func storeFiles(t *testing.T, r *rack, pattern string) []string {
	t.Helper()
	files, err := filepath.Glob(filepath.Join(r.configs[0].Dir, "store", pattern))
	if must(t, err); len(files) == 0 {
		t.Fatalf("the store has no %s", pattern)
	}
	return files
}

func storeRewrite(change func([]byte) []byte) func(string) error {
	return func(path string) error {
		data, err := os.ReadFile(path)
		return errors.Join(err, os.WriteFile(path, change(data), 0o600))
	}
}

// storeOpenAndRead returns the error with which a node would end. A panic that would kill the node is returned as an error too.
func storeOpenAndRead(cfg Config) (err error) {
	s, err := Open(cfg)
	if err != nil {
		return err
	}
	defer func() {
		switch cause := recover().(type) {
		case nil:
			err = errors.Join(err, s.Close())
		case ReadError:
			_, err = s.Close(), cause
		default:
			err = fmt.Errorf("the process would die of this panic: %v", cause)
		}
	}()
	for i := range storeDamageValues {
		if got, _ := s.Reader(0).Get(storeDamageKey(i)); !bytes.Equal(got, storeDamageValue(i)) {
			return fmt.Errorf("value %d reads as %d other bytes", i, len(got))
		}
	}
	return nil
}

// P7: a corrupt store is set aside and refilled. node.Run does that only for an error that wraps ErrCorrupt.
func TestEveryDamagedFileIsReportedAsCorruption(t *testing.T) {
	var (
		cutShort  = storeRewrite(func(data []byte) []byte { return data[:len(data)/2] })
		flipLast  = storeRewrite(func(data []byte) []byte { data[len(data)-1] ^= 1; return data })
		flipInner = storeRewrite(func(data []byte) []byte { data[len(data)/2] ^= 1; return data })
		misspell  = storeRewrite(func(data []byte) []byte {
			return bytes.Replace(data, []byte("pebble.concatenate"), []byte("pebble.goncatenate"), 1) // one bit
		})
	)
	for _, c := range []struct {
		name, pattern string
		damage        func(path string) error
	}{
		{"control: a bit inside a blob file", "state/*.blob", flipInner},
		{"control: a table is missing", "state/*.sst", os.Remove},
		{"a blob file is missing", "state/*.blob", os.Remove},
		{"a blob file is cut short", "state/*.blob", cutShort},
		{"a bit in the footer of a blob file", "state/*.blob", flipLast},
		{"a table is cut short", "state/*.sst", cutShort},
		{"a bit in the options", "state/OPTIONS-*", misspell},
		{"the marker of the format is missing", "state/marker.format-version.*", os.Remove},
	} {
		t.Run(c.name, func(t *testing.T) {
			r := storeStoppedWithValues(t, t.TempDir())
			must(t, c.damage(storeFiles(t, r, c.pattern)[0]))
			// Reading every value correctly is as good as reporting the damage.
			if err := storeOpenAndRead(r.configs[0]); err != nil && !errors.Is(err, ErrCorrupt) {
				t.Errorf("the node would not be rebuilt, since this is not ErrCorrupt: %v", err)
			}
		})
	}
}

// Pebble rewrites a blob file once a quarter of it is garbage, on a goroutine of its own. A panic there ends the
// process, so the store runs in a child.
func TestABadBlockThatABlobRewriteFindsIsReportedAsCorruption(t *testing.T) {
	const variable = "BERTH_TEST_BLOB_REWRITE_DIR"
	dir := os.Getenv(variable)
	if dir == "" {
		child := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), variable+"="+t.TempDir())
		if out, err := child.CombinedOutput(); err != nil {
			lines := strings.Split(string(out), "\n")
			t.Fatalf("the store's process ended with %v:\n%s", err, strings.Join(lines[:min(len(lines), 24)], "\n"))
		}
		return
	}
	r := storeStoppedWithValues(t, dir)
	must(t, storeRewrite(func(data []byte) []byte { data[100] ^= 1; return data })(storeFiles(t, r, "state/*.blob")[0]))

	// Nobody reads the damaged value. Most of the others are deleted, and the store goes on with small writes.
	r.configs[0].BufferBytes = 4 << 10
	for len(r.events[0]) > 0 {
		<-r.events[0]
	}
	r.start(0)
	s := r.stores[0].Load()
	var deletes kv.Batch
	for i := storeDamageValues / 10; i < storeDamageValues; i++ {
		deletes.Add(kv.Delete, storeDamageKey(i), nil)
	}
	leader := r.commit(0, rackEvent{}, deletes)
	for began := time.Now(); time.Since(began) < 30*time.Second && s.err() == nil; time.Sleep(tickInterval) {
		s.Propose(0, leader.Term, put("other", "value"))
	}
	if err := r.stop(0); !errors.Is(err, ErrCorrupt) {
		t.Fatalf("the store ended with %v", err)
	}
}

// P6: state that is merely older is kept. P7: a corrupt store is moved aside, and not refilled if it was the only replica.
// Here the data is whole, and only the end of the log is gone.
func TestAnOnlyReplicaIsNotErasedWhenTheEndOfItsLogIsLost(t *testing.T) {
	for name, damage := range map[string]func(path string) error{
		"control: no damage":            func(string) error { return nil },
		"the newest segment is missing": os.Remove,
		"the newest segment is empty":   func(path string) error { return os.Truncate(path, 0) },
	} {
		t.Run(name, func(t *testing.T) {
			r := storeStoppedWithValues(t, t.TempDir())
			run := func() {
				for len(r.events[0]) > 0 {
					<-r.events[0]
				}
				r.start(0)
				r.commit(0, rackEvent{}, put("other", "value"))
				must(t, r.stop(0))
			}
			run() // an ordinary restart, which begins an epoch and a segment
			segments := storeFiles(t, r, "log/*.log")
			must(t, damage(segments[len(segments)-1]))

			if err := storeOpenAndRead(r.configs[0]); errors.Is(err, ErrCorrupt) {
				return // it refuses to start, and an operator can still save the data
			}
			run()
			if err := storeOpenAndRead(r.configs[0]); err != nil {
				t.Errorf("the store started, and erased the only copy of its data: %v", err)
			}
		})
	}
}

// Discard refuses to touch an only replica, "of which an operator might yet save something". Open must not destroy it first.
func TestOpeningADamagedStoreDeletesNoData(t *testing.T) {
	r := storeStoppedWithValues(t, t.TempDir())
	data := append(storeFiles(t, r, "state/*.sst"), storeFiles(t, r, "state/*.blob")...)
	must(t, os.Remove(storeFiles(t, r, "state/marker.manifest.*")[0])) // an empty file, which names the manifest
	s, err := Open(r.configs[0])
	if err == nil {
		must(t, s.Close())
	}
	for _, path := range data {
		if _, gone := os.Stat(path); gone != nil {
			t.Errorf("Open returned %v, and deleted %s", err, filepath.Base(path))
		}
	}
}
