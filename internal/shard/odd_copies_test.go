package shard

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"berth.dev/berth/internal/shard/states"
	"berth.dev/berth/internal/wire"
)

// A host is a tenant's program, and what it saves now reaches another datacenter's leader.
func TestAnOddSaveIsCopiedAndRecoveredExactly(t *testing.T) {
	var everyPrefix []*wire.Entry
	for first := int(wire.RestorationKey[0]) + 1; first < 256; first++ {
		if first != wire.OutboxKey {
			everyPrefix = append(everyPrefix, &wire.Entry{Key: []byte{byte(first)}, Value: []byte{0xff}}, &wire.Entry{Key: []byte{byte(first), 0xff}, Value: []byte{1}})
		}
	}
	tiny := make([]*wire.Entry, 30_000)
	for i := range tiny {
		tiny[i] = &wire.Entry{Key: fmt.Append(nil, "u", len(tiny)-i)}
	}
	for name, entries := range map[string][]*wire.Entry{
		"keys of every prefix":     everyPrefix,
		"one key twice":            {entry("u", "1"), {Key: []byte("u"), Deleted: true, Value: []byte("2")}, entry("u", "3")},
		"the longest key":          {{Key: bytes.Repeat([]byte{0xff}, wire.MaxEntryKey)}},
		"the largest value":        {{Key: []byte("u"), Value: make([]byte, wire.MaxSave-1024)}},
		"very many, in no order":   tiny,
		"an alarm that is no time": {entry(wire.DueKey, "x"), entry(wire.OlderKey, "x")},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSenderStage(t)
			s.onRing = func(*host, *wire.Ring) {}
			w := s.newSaver("k")
			s.put(w, entry("ufirst", "1"))
			s.run(time.Second)
			s.put(w, entries...)
			s.run(3 * time.Second)
			if last := s.leaders[0].states.Last(w.state.Id); last.Seq != 2 {
				t.Fatalf("the Save was refused: the last is %v", last)
			}
			s.wantCopied(1, w)
			want := s.contents(0, states.Of(s.latest()))
			s.destroyDatacenter(0, receiptsExpire)
			s.run(3 * time.Second)
			b := s.leaders[1].dir.Binding(w.state.Key)
			got := s.contents(b.Home, states.Of(b))
			delete(want, wire.OlderKey) // a recovery writes its own mark
			delete(want, wire.DueKey)   // and drops an alarm that is no time
			for key, value := range want {
				if now, has := got[key]; !has || now != value {
					t.Fatalf("not recovered: the entry %q", key)
				}
			}
		})
	}
}

// Numbers from 2^62 up are those of changes that are not Saves.
func TestAHostCannotChooseItsRevision(t *testing.T) {
	for _, seq := range []uint64{3, states.AfterSaves - 1, states.AfterSaves, 1<<64 - 1} {
		t.Run(fmt.Sprint(seq), func(t *testing.T) {
			s := newSenderStage(t)
			w := s.newSaver("k")
			s.put(w, entry("u", "1"))
			w.saves = seq - 1
			s.save(w, entry("u", "2"))
			s.run(3 * tick)
			s.run(time.Second)
			if s.wantCopied(1, w); s.leaders[0].states.Last(w.state.Id).Seq != 1 {
				t.Fatal("the Save was taken")
			}
		})
	}
}

func TestARecoveredActorIsChargedOnceToItsNamespace(t *testing.T) {
	s := newCopiedStage(t, 4)
	holder := s.standbyOf(0)
	s.destroyDatacenter(0, receiptsExpire)
	s.run(10 * time.Second)
	for dc := wire.DC(1); int(dc) < len(s.leaders); dc++ {
		var want int64
		if dc == holder {
			want = wire.SizeOf(s.stored(savedKey)).State
		}
		if got := s.leaders[dc].t.Usage("default").GetStateBytes(); got != want || dc == holder && want < 4*wire.PageBytes {
			t.Errorf("%c charges %d bytes, and is the home of %d", fiveNames[dc], got, want)
		}
	}
}

func TestCopiesCatchUpAfterTheSettingFlapsDuringElections(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s, random := newSenderStage(t), rand.New(rand.NewPCG(seed, 0))
			var savers []*saver
			for i := range 4 {
				savers = append(savers, s.newSaver(fmt.Sprint(i)))
				s.fill(savers[i], 3*i+1)
			}
			for i := range 60 {
				switch dc := wire.DC(random.IntN(2)); random.IntN(4) {
				case 0:
					s.electOn(dc, s.disk(dc))
				case 1: // one end hears late, or not until the next change
					was := s.standby[dc]
					s.setStandby(random.IntN(2) == 0)
					s.standby[dc] = was
				default:
					s.put(savers[random.IntN(len(savers))], entry("u1", fmt.Sprint(i)))
				}
				s.run(time.Duration(random.IntN(400)) * tick)
			}
			s.setStandby(true)
			s.run(5 * time.Second)
			s.wantCopied(1, savers...)
		})
	}
}
