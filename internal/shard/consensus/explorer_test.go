package consensus

import (
	"fmt"
	"slices"
	"strings"

	"berth.dev/berth/internal/cluster/quorum"
	"berth.dev/berth/internal/wire"
)

// The explorer visits every state that real Instances can reach within a scope.
//
// A message, once sent, may be delivered at any time, any number of times or
// never, and any datacenter may restart at any time. Three reductions keep this
// small. Each follows from messages staying deliverable for ever, and none
// assumes anything about the code:
//
//   - A step that saves and sends nothing can wait until just before its
//     datacenter's next step that does. So a move is any run of quiet steps and
//     restarts, and then one loud step.
//   - Memory, or a decision, that quiet steps would rebuild from the saved Vote
//     is the same as none.
//   - A quiet decision only ends its datacenter's part, so it can wait for ever.
//     Every state is checked against all the decisions that are on offer in it.
//
// Being told a decision adds nothing either: it too only ends a datacenter's part.
// Lost data is in explorer_faults_test.go.
type explorer struct {
	scope
	claims [maxDatacenters][]*wire.Binding // by proposer, who may claim again after forgetting

	// Everything is interned, so that a state of the world is a few small numbers.
	locals  map[local]*local
	votes   map[string]*wire.Vote
	letters map[string]*letter
	mail    map[mail]*mail
	sites   []site
	siteIDs map[site]siteID
	heard   [][maxDatacenters]siteID // by site and receiver: the first site that had sent it the same
	hearing map[string]siteID
	disks   map[disks]*disks
	surveys map[surveyKey]*survey
	configs map[configKey]*Config

	answers  map[answer]siteID
	finishes map[[maxDatacenters]*local]finish
	steps    map[event]result
	options  map[view]*options
	pruned   map[pruning]siteID
	seen     map[world]struct{}
	reached  map[string]bool
	path     []turn
}

type scope struct {
	datacenters int
	nonVoters   quorum.Set
	offersTo    []wire.DC // by proposer that does not vote, counting from the last datacenter; without, it runs a ballot
	proposers   []wire.DC // who may propose; ranks rise with the index
	recoveries  int       // in all
	recoverers  []wire.DC // nil is anyone
	dropSpent   bool      // see withoutSpent; faults need it

	faults      faults
	powerCut    bool // once, every datacenter is suspect at the same instant
	tornSurveys bool // see tearsSurvey
	haste       haste

	lostInRejoin bool // a datacenter may be declared lost in the middle of its own rejoin

	quorum   bool // see explorer_quorum_test.go
	shortcut shortcut
}

// A local is a datacenter's memory and disk.
type local struct {
	in      Instance
	saved   *wire.Vote
	decided *wire.Binding
}

func (l *local) restarted() local { return local{*New(l.in.cfg, l.saved), l.saved, l.decided} }

type letter struct {
	from wire.DC
	Message
	lives lives // that its sender had met
}

func (l *letter) isFor(dc wire.DC) bool { return l.To == dc || l.To == Everyone && l.from != dc }

// mail lists what a datacenter has sent, latest first.
type mail struct {
	letter *letter
	before *mail
}

// A site is a datacenter with its history.
type site struct {
	*local
	sent       *mail
	proposals  int
	recoveries int

	faults    int           // so far
	cut       bool          // the power has been
	earlier   *disks        // what a rollback may yet bring back
	survey    *survey       // while it rejoins
	forgotten *wire.Binding // a decision that it made and lost
	deposed   bool          // its hasty leader has been

	unsurveyed quorum.Set // those that it has rejoined without
}

type (
	siteID uint32
	world  [maxDatacenters]siteID
)

func explore(s scope) (*explorer, error) {
	e := &explorer{
		scope: s,
		votes: map[string]*wire.Vote{}, letters: map[string]*letter{}, mail: map[mail]*mail{},
		siteIDs: map[site]siteID{}, hearing: map[string]siteID{}, steps: map[event]result{},
		options: map[view]*options{}, seen: map[world]struct{}{}, reached: map[string]bool{},
		pruned: map[pruning]siteID{}, locals: map[local]*local{}, disks: map[disks]*disks{},
		surveys: map[surveyKey]*survey{}, answers: map[answer]siteID{}, finishes: map[[maxDatacenters]*local]finish{},
		configs: map[configKey]*Config{},
	}
	var start world
	for dc, cfg := range configs(s.datacenters) {
		cfg.Voters.Present &^= s.nonVoters
		for life := range len(s.faults[cfg.Self]) + 1 {
			e.claims[dc] = append(e.claims[dc], &wire.Binding{Id: strings.ToUpper(names[dc]) + strings.Repeat("'", life)})
		}
		l := e.local(local{in: *New(cfg, nil)})
		if s.quorum {
			l = e.reconfigured(*l, lives{}, false)
		}
		start[dc] = e.siteID(site{local: l})
	}
	if err := e.visit(start); err != nil || !s.dropSpent {
		return e, err
	}
	return e, e.auditSpent()
}

func (e *explorer) visit(w world) error {
	if _, ok := e.seen[w]; ok {
		return nil
	}
	e.seen[w] = struct{}{}
	var next [maxDatacenters]*options
	for dc := range wire.DC(e.datacenters) {
		next[dc] = e.optionsOf(dc, w)
	}
	if err := e.check(w, next[:e.datacenters]); err != nil {
		return fmt.Errorf("%w, after:\n%s", err, e.story())
	}
	for _, t := range e.turns(w, next[:e.datacenters]) {
		e.path = append(e.path, t)
		if err := e.visit(t.after); err != nil {
			return err
		}
		e.path = e.path[:len(e.path)-1]
	}
	return nil
}

// A turn leads from one world to the next.
type turn struct {
	dc       wire.DC
	answered quorum.Set // whose surveys it answered first
	move     *move      // or else
	what     string     // happened to it
	after    world
}

func (e *explorer) turns(w world, next []*options) (turns []turn) {
	recoveries := 0
	for _, id := range w[:e.datacenters] {
		recoveries += e.sites[id].recoveries
	}
	for dc := range wire.DC(e.datacenters) {
		for i := range next[dc].moves {
			m := &next[dc].moves[i]
			if !m.recover || recoveries < e.recoveries && (m.fallback == nil || e.proposed(w, m.fallback)) {
				turns = e.appendTurns(turns, w, turn{dc: dc, move: m}, m.to)
			}
		}
		if e.quorum {
			turns = e.appendQuorumTurns(turns, w, dc)
		} else {
			turns = e.appendRejoin(turns, w, dc)
		}
		turns = e.appendFault(turns, w, dc, next[dc].decisions)
		turns = e.appendElection(turns, w, dc, next[dc].decisions)
	}
	return e.appendPowerCut(turns, w)
}

func (e *explorer) siteID(s site) siteID {
	id, ok := e.siteIDs[s]
	if ok {
		return id
	}
	id = siteID(len(e.sites))
	e.siteIDs[s], e.sites = id, append(e.sites, s)
	var heard [maxDatacenters]siteID
	for dc := range wire.DC(e.datacenters) {
		heard[dc] = intern(e.hearing, fmt.Sprint(dc, s.sent.to(dc, nil)), id)
	}
	e.heard = append(e.heard, heard)
	return id
}

func (e *explorer) inbox(dc wire.DC, w world) (letters []*letter) {
	for _, id := range w[:e.datacenters] {
		letters = e.sites[id].sent.to(dc, letters)
	}
	return letters
}

func (m *mail) has(l *letter) bool { return m != nil && (m.letter == l || m.before.has(l)) }

// to appends the letters that are addressed to dc.
func (m *mail) to(dc wire.DC, letters []*letter) []*letter {
	for ; m != nil; m = m.before {
		if m.letter.isFor(dc) {
			letters = append(letters, m.letter)
		}
	}
	return letters
}

func (e *explorer) proposed(w world, claim *wire.Binding) bool {
	for dc, id := range w[:e.datacenters] {
		if slices.Contains(e.claims[dc][:e.sites[id].proposals], claim) {
			return true
		}
	}
	return false
}

// story tells the turns that led to the current state.
func (e *explorer) story() string {
	var b strings.Builder
	for _, t := range e.path {
		for dc := range wire.DC(e.datacenters) {
			if t.answered.Has(dc) {
				fmt.Fprintf(&b, "  %s answers the survey of %s\n", names[t.dc], names[dc])
			}
		}
		fmt.Fprintf(&b, "  %s ", names[t.dc])
		switch m := t.move; {
		case m == nil:
			b.WriteString(t.what)
		case m.deliver != nil:
			fmt.Fprintf(&b, "gets from %s: %s", names[m.deliver.from], describe(m.deliver.Body))
		case m.propose != nil:
			b.WriteString("proposes")
		default:
			b.WriteString("recovers")
		}
		fmt.Fprintf(&b, "; has %s\n", describeVote(e.sites[t.after[t.dc]].saved))
	}
	return b.String()
}

func intern[K comparable, V any](table map[K]V, key K, value V) V {
	if first, ok := table[key]; ok {
		return first
	}
	table[key] = value
	return value
}
