package e2e

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"berth.dev/berth/actor"
	"berth.dev/berth/internal/ops/backup"
	"berth.dev/berth/internal/ops/cli"
	"berth.dev/berth/internal/wire"
)

// vault has megabytes of state, and an alarm that its hook for lost state does not set again.
var vault = actor.Spec[vaultState]{
	Name: "vault",
	Methods: actor.Methods[vaultState]{
		"fill": func(ctx *actor.Context, _ *vaultState, key []byte) ([]byte, error) {
			value := make([]byte, 1<<20)
			_, _ = rand.NewChaCha8(sha256.Sum256(key)).Read(value)
			ctx.Put(string(key), value)
			ctx.SetAlarm("bell", time.Now(), nil)
			return nil, nil
		},
		"show": func(ctx *actor.Context, s *vaultState, _ []byte) ([]byte, error) {
			sum := sha256.New()
			for _, value := range ctx.Scan("") {
				sum.Write(value)
			}
			return json.Marshal(vaultState{Told: s.Told, Digest: fmt.Sprintf("%x", sum.Sum(nil))})
		},
	},
	OnStateLost: func(ctx *actor.Context, s *vaultState) error {
		s.Told, _ = ctx.BackupTime()
		return nil
	},
	OnAlarm: func(ctx *actor.Context, s *vaultState, _ actor.Alarm) error {
		if s.Told.IsZero() {
			ctx.SetAlarm("bell", time.Now().Add(time.Second), nil)
		} else {
			vaultRang <- struct{}{}
		}
		return nil
	},
}

var vaultRang = make(chan struct{}, 100)

type vaultState struct {
	Told   time.Time
	Digest string
}

func TestABackupBringsADatacenterBack(t *testing.T) {
	w := startUncopied(t, 1)
	run := func(args ...string) string {
		w.Helper()
		out, err := w.berth("", args...)
		if err != nil {
			t.Fatalf("berth %s: %v: %s", args, err, out)
		}
		return out
	}
	restore := func(file []byte, dc string) (o cli.Outcome) {
		w.Helper()
		command := exec.CommandContext(w.ctx, binary, "restore", "-", "--json", "--dc", dc, "--dir", w.options.Dir)
		command.Stdin, command.Stderr = bytes.NewReader(file), os.Stderr
		out, err := command.Output()
		w.must(err)
		w.must(json.Unmarshal(out, &o))
		return o
	}
	w.host(euWest, vault)
	w.host(usEast, vault)
	show := func(dc string) (s vaultState) {
		reply, err := w.call(w.client(dc).Actor("default", "vault", "v"), "show", nil)
		w.must(err)
		w.must(json.Unmarshal(reply.Body, &s))
		return s
	}
	for i := range 5 {
		_, err := w.call(w.client(euWest).Actor("default", "vault", "v"), "fill", fmt.Append(nil, i))
		w.must(err)
	}
	filled := show(euWest)
	for _, key := range []string{"kept", "moved", "succeeded"} {
		w.add(euWest, key, 1)
	}
	w.add(usWest, "wiped", 1)

	path := filepath.Join(t.TempDir(), "backup")
	run("backup", path, "--dc", euWest)
	if out := run("backup", "verify", path); !strings.Contains(out, "4 actors") {
		t.Fatal(out)
	}
	lostFile, err := os.ReadFile(path)
	w.must(err)
	wipedFile, err := exec.CommandContext(w.ctx, binary, "backup", "-", "--dc", usWest, "--dir", w.options.Dir).Output()
	w.must(err)

	before := w.add(euWest, "kept", 2)
	w.do(http.StatusOK, euWest, "POST", "moved/move", `{"home": "us-east"}`)
	w.add(usEast, "moved", 2)
	w.do(http.StatusOK, euWest, "DELETE", "succeeded", "")
	w.do(http.StatusCreated, euWest, "PUT", "succeeded", "")

	// One datacenter is lost, and another loses its only disk.
	w.must(w.Lose(w.ctx, euWest))
	w.until("it is declared lost", func() bool { _, err := w.berth("", "dc", "declare-lost", euWest, "--yes"); return err == nil })
	w.each(w.Wipe, w.processes("node", usWest)...)
	w.each(w.Start, w.processes("node", usWest)...)
	for dc, key := range map[string]string{apNortheast: "kept", usWest: "wiped"} {
		w.until(key+" is held", func() bool {
			a := w.once(dc, "POST", key+"/call/add", "")
			if !a.Retryable {
				t.Fatalf("%s is not held: %s", key, a.Body)
			}
			return a.Code == "held_for_restore"
		})
	}
	w.ready(w.processes("node", usWest)...) // its other shards rejoin by themselves

	if out, err := w.berth(string(lostFile[:len(lostFile)-1]), "restore", "-"); err == nil || !strings.Contains(out, "nothing was restored") {
		t.Fatalf("a backup that is cut short: %s", out)
	}
	o := restore(lostFile, usEast)
	if want := (cli.Outcome{Backup: o.Backup, Restored: 2, Intact: 1, Destroyed: 1, Elsewhere: map[string]int{apNortheast: 1}}); !reflect.DeepEqual(o, want) {
		t.Fatalf("%+v", o)
	}
	select {
	case <-vaultRang: // with no call to wake it
	case <-time.After(patience):
		t.Fatal("the restored alarm does not ring")
	}
	if s := show(usEast); s.Digest != filled.Digest || !s.Told.Equal(o.Backup.Taken) {
		t.Errorf("the vault was %v, and is %v after a restore of %v", filled, s, o.Backup)
	}
	if after := w.add(usEast, "kept", 2); after.ID != before.ID || after.generation() <= before.generation() {
		t.Errorf("%s at generation %d is restored as %s at %d", before.ID, before.generation(), after.ID, after.generation())
	}
	if again := restore(lostFile, euCentral); again.RestoredBefore != 2 || restore(wipedFile, usWest).Restored != 1 {
		t.Errorf("the second time: %+v", again)
	}
	if out, _ := w.berth("", "status"); !strings.Contains(strings.Join(strings.Fields(out), " "), "held for a restore") {
		t.Errorf("the status does not tell of the hold: %s", out)
	}
	run("restore", "release")
	w.add(usEast, "kept", 3)
	w.add(usEast, "moved", 3)
	w.add(usEast, "succeeded", 1)
	w.add(usWest, "wiped", 2)
}

// The largest entry goes into the file by hand, since only a host that uses no SDK can save one.
func TestARoundOfBackupsRestoresAMovedActorWithTheLargestEntry(t *testing.T) {
	w := startUncopied(t, 1)
	w.host(euWest, vault)
	w.host(usWest, vault)
	ref := w.client(usEast).Actor("default", "vault", "v")
	move := func(home string) {
		w.until("it moves to "+home, func() bool {
			_, err := w.berth("", "actor", "move", "vault", "v", home)
			return err == nil
		})
	}
	backUp := func(dc string) (*wire.BackupHeader, *wire.Bundle) {
		file, err := exec.CommandContext(w.ctx, binary, "backup", "-", "--dc", dc, "--dir", w.options.Dir).Output()
		w.must(err)
		r, err := backup.NewReader(bytes.NewReader(file))
		w.must(err)
		bundle, _ := r.Next()
		return r.Header, bundle
	}
	_, err := w.call(w.client(euWest).Actor("default", "vault", "v"), "show", nil)
	w.must(err)
	_, err = w.call(ref, "fill", []byte("key"))
	w.must(err)

	w.add(usWest, "witness", 1)
	backUp(usWest)
	move(usWest)
	header, bundle := backUp(euWest)
	if len(bundle.GetActors()) != 1 {
		t.Fatal("the actor is in neither backup")
	}

	largest := &wire.Entry{Key: []byte("uz"), Value: bytes.Repeat([]byte{1}, wire.MaxSave-200)}
	bundle.Actors[0].Entries = append(bundle.Actors[0].Entries, largest)
	var file bytes.Buffer
	out, err := backup.NewWriter(&file, header)
	w.must(errors.Join(err, out.Add(wire.Marshal(bundle)), out.End()))
	w.each(w.Wipe, w.processes("node", usWest)...)
	w.each(w.Start, w.processes("node", usWest)...)
	w.until("its home is back", func() bool { return w.once(usWest, "POST", "witness/call/add", "").Code == "held_for_restore" })
	w.ready(w.processes("node", usWest)...) // the vault may be in another shard
	if out, err := w.berth(file.String(), "restore", "-", "--dc", usWest); err != nil || !strings.Contains(out, " 1 restored") {
		t.Fatalf("%v: %s", err, out)
	}
	move(euWest)
	_, err = w.call(ref, "show", nil)
	w.must(err)
	_, bundle = backUp(euWest)
	if entries := bundle.Actors[0].Entries; !bytes.Equal(entries[len(entries)-1].Value, largest.Value) {
		t.Fatal("the largest entry is gone")
	}
}

// awaitHeld requires that a counter which has lost its state is held, and never answers.
func (w *world) awaitHeld(from, key string) {
	w.Helper()
	w.until(key+" is held", func() bool {
		a := w.once(from, "POST", key+"/call/get", "")
		if !a.Retryable {
			w.Fatalf("%s is not held: %s", key, a.Body)
		}
		return a.Code == "held_for_restore"
	})
}

// release is what an operator with no backup does after a loss.
func (w *world) release() {
	w.Helper()
	w.until("the hold is released", func() bool { _, err := w.berth("", "restore", "release"); return err == nil })
}
