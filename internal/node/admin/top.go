package admin

import (
	"context"
	"slices"
	"sync"
	"time"

	"berth.dev/berth/internal/wire"
)

// Each ranking costs every call of its namespace a little, so a node makes only so many at once, and so many for one namespace.
const maxRankings, maxRankingsOfANamespace = 16, 2

// Top has every node count a namespace's calls for a while, and returns the busiest actors. It also names the nodes that gave no answer.
func (a *Admin) Top(ctx context.Context, m *wire.Top) (busiest []*wire.BusyActor, missing []string, refusal *wire.Error) {
	leave, refusal := a.admit(m.Namespace + "//")
	if refusal != nil {
		return nil, nil, refusal
	}
	defer leave()
	ctx, cancel := context.WithTimeout(ctx, time.Duration(m.DurationMs)*time.Millisecond+pollTimeout)
	defer cancel()
	c := a.cluster()
	nodes := slices.DeleteFunc(c.Nodes(), func(node wire.Addr) bool { return c.Retired(node.DC()) })
	answers := make([]*wire.Topped, len(nodes))
	var asking sync.WaitGroup
	for i, node := range nodes {
		if node != a.cfg.Self && a.cfg.View().Via(node) == 0 {
			continue
		}
		asking.Go(func() {
			answers[i] = ask[*wire.Topped](ctx, a, node, 0, func(seq uint64) wire.Message {
				question := m.CloneVT()
				question.Seq = seq
				return question
			})
		})
	}
	asking.Wait()
	for i, answer := range answers {
		switch {
		case answer == nil:
			missing = append(missing, c.Node(nodes[i]).Name)
		case answer.Error != nil:
			return nil, nil, answer.Error
		default:
			busiest = append(busiest, answer.Actors...)
		}
	}
	return wire.Busiest(busiest, m.ByCalls, int(m.Limit)), missing, nil
}

// rankings are the questions of Top that this node is counting for.
type rankings struct {
	mu       sync.Mutex
	underWay map[rankingID]string // each one's namespace
}

type rankingID struct {
	asker wire.Addr
	seq   uint64
}

// begin reports whether a question is new, since its asker repeats it until it is answered.
func (r *rankings) begin(id rankingID, namespace string) (isNew bool, _ *wire.Error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if _, repeated := r.underWay[id]; repeated {
		return false, nil
	}
	own := 0
	for _, other := range r.underWay {
		if other == namespace {
			own++
		}
	}
	if own >= maxRankingsOfANamespace || len(r.underWay) >= maxRankings {
		return false, wire.Errorf(wire.CodeOverloaded, "too many others are asking for the busiest actors just now")
	}
	r.underWay[id] = namespace
	return true, nil
}

func (r *rankings) end(id rankingID) {
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.underWay, id)
}

func (a *Admin) onTop(f wire.Frame, m *wire.Top) {
	id := rankingID{f.From, m.Seq}
	answer := func(t *wire.Topped) {
		t.Seq = m.Seq
		a.cfg.Transmit(wire.Frame{From: a.cfg.Self, To: f.From, Via: f.Via, Body: t})
	}
	isNew, refusal := a.rankings.begin(id, m.Namespace)
	if refusal != nil {
		answer(&wire.Topped{Error: refusal})
	}
	if !isNew {
		return
	}
	go func() {
		end := a.cfg.Rank(m)
		time.Sleep(min(time.Duration(m.DurationMs)*time.Millisecond, wire.MaxTopDuration))
		answer(&wire.Topped{Actors: wire.Busiest(end(), m.ByCalls, wire.MaxTopActors)})
		a.rankings.end(id)
	}()
}
