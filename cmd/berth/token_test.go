package main

import (
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"berth.dev/berth/internal/ops/provision"
	"berth.dev/berth/internal/tenant/auth"
)

func TestNoTokenIsSignedWithAWithdrawnKey(t *testing.T) {
	dir := t.TempDir()
	must := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	must(provision.WriteTokenKeys(dir))
	must(provision.Manifest{ID: "ours", Signer: provision.SignerFile}.Write(dir))
	create := tokenCreateCmd{Role: auth.RoleClient, Namespace: "acme", TTL: time.Hour, Dir: dir}
	must(create.Run())

	must((&keyNewCmd{filepath.Join(dir, "next.pem"), trustFlags{auth.Everywhere, keysFlag{dir}}}).Run())
	signer, err := auth.ReadSigner(filepath.Join(dir, provision.SignerFile))
	must(err)
	must((&keyWithdrawCmd{signer.Key(auth.Everywhere).ID, keysFlag{dir}}).Run())
	if err := create.Run(); err == nil || !strings.Contains(err.Error(), "withdrawn") {
		t.Errorf("it signs with a withdrawn key: %v", err)
	}
	create.Cluster = "theirs" // of whose keys the folder knows nothing
	must(create.Run())
}

func TestKeysThatAreWithdrawnAtOnceAllGo(t *testing.T) {
	folder := keysFlag{t.TempDir()}
	var keys auth.Keys
	for i := range 16 {
		signer, err := auth.NewSigner(filepath.Join(folder.Dir, strconv.Itoa(i)))
		if err != nil {
			t.Fatal(err)
		}
		keys.Keys = append(keys.Keys, signer.Key(auth.Everywhere))
	}
	if err := keys.Write(folder.path()); err != nil {
		t.Fatal(err)
	}
	var all sync.WaitGroup
	for _, key := range keys.Keys {
		all.Go(func() {
			if err := (&keyWithdrawCmd{key.ID, folder}).Run(); err != nil {
				t.Error(err)
			}
		})
	}
	all.Wait()
	if left, err := auth.ReadKeys(folder.path()); err != nil || len(left.Keys) > 0 {
		t.Errorf("withdrawn keys are still trusted: %v, %v", left, err)
	}
}
