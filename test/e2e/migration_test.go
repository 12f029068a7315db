package e2e

import (
	"errors"
	"fmt"
	"path/filepath"
	"sync/atomic"
	"testing"

	"berth.dev/berth/actor"
	"berth.dev/berth/internal/ops/cli"
	"berth.dev/berth/internal/ops/dev"
	"berth.dev/berth/internal/wire"
)

// Each invoice's alarm has charged its account and then failed, and is overdue when the cluster is restored into another.
func TestAMigrationKeepsActorsThatCallEachOther(t *testing.T) {
	const pairs = 6
	var paid atomic.Int32
	accountKind := actor.Spec[int]{Name: "account", Methods: actor.Methods[int]{
		"add": actor.JSON(func(_ *actor.Context, total *int, n int) (int, error) { *total += n; return *total, nil }),
	}}
	invoiceKind := func(mail error) actor.Kind {
		issue := func(c *actor.Context, _ *int, _ []byte) ([]byte, error) {
			c.SetAlarm("due", c.Now(), nil)
			return nil, nil
		}
		return actor.Spec[int]{Name: "invoice", Methods: actor.Methods[int]{"issue": issue}, OnAlarm: func(c *actor.Context, _ *int, _ actor.Alarm) error {
			_, err := actor.Call[int](c, "account", c.Key(), "add", 1)
			if err == nil && mail == nil {
				paid.Add(1)
			}
			return errors.Join(err, mail)
		}}
	}
	w := startWith(t, dev.Options{Datacenters: 2, NodesPerDC: 1, Shards: 2, HostsPerDC: 1})
	accounts, invoices := &story{world: w, kind: "account", dc: usEast}, &story{world: w, kind: "invoice", dc: usEast}
	stopAccounts, stopInvoices := sdkServe(w, 0, accountKind), sdkServe(w, 0, invoiceKind(errors.New("the mail is down")))
	for i := range pairs {
		key := fmt.Sprint(i)
		w.until("an account is opened", func() bool { return accounts.try(key, "add", "0").Status/100 == 2 })
		accounts.call(key, "add", "100", "100")
		w.until("an invoice is issued", func() bool { return invoices.try(key, "issue", "").Status/100 == 2 })
		w.until("its alarm has charged", func() bool { return accounts.try(key, "add", "0").Body == "101" })
	}
	stopInvoices()
	stopAccounts()
	w.add(usEast, "moved", 1)
	w.do(200, usEast, "POST", "moved/move", `{"home": "us-west"}`)
	east, west := filepath.Join(t.TempDir(), "east"), filepath.Join(t.TempDir(), "west")
	w.run(0, "backup --dc us-west "+west)
	w.run(0, "backup --dc us-east "+east) // the later file goes first, and has the moved actor too

	w.must(w.cluster.Stop())
	w.options.Dir = t.TempDir()
	w.up()
	restore := "restore --json --home us-west=us-west --home us-east=us-east " + west + " " + east
	w.host(usEast, invoiceKind(nil))
	invoices.awaitKnownOnEveryShard()
	w.run(1, restore) // accounts have none
	w.host(usEast, accountKind)
	accounts.awaitKnownOnEveryShard()
	if got := decoded[cli.Imported](w, w.run(0, restore)); got != (cli.Imported{Restored: 2 * pairs, RestoredBefore: 1}) {
		t.Fatalf("the second restore says %+v", got)
	}
	w.until("the alarms have succeeded", func() bool { return paid.Load() >= pairs })
	for i := range pairs {
		accounts.call(fmt.Sprint(i), "add", "0", "101")
	}
	if a := w.add(usEast, "moved", 2); a.Home != usWest {
		t.Errorf("the actor that had moved to us-west is in %s", a.Home)
	}
}

// awaitKnownOnEveryShard is needed because each hears of a kind by itself.
func (s *story) awaitKnownOnEveryShard() {
	known := map[wire.Shard]bool{}
	s.until("every shard knows the kind "+s.kind, func() bool {
		if key := unique(); s.ask("PUT", key, "", unique()).Status/100 == 2 {
			known[wire.ShardOf("default/"+s.kind+"/"+key, s.options.Shards)] = true
		}
		return len(known) == s.options.Shards
	})
}
