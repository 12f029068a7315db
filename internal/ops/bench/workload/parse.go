package workload

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"berth.dev/berth/internal/base/typed"
	"berth.dev/berth/internal/wire"
)

const (
	maxPopulation = 1 << 30 // leaves most of the values of a Key for new keys
	maxSeconds    = 7 * 24 * 3600
	maxRate       = 1e9
	maxState      = 64 << 20
)

// Load reads and checks a workload file.
func Load(path string) (*Workload, error) {
	data, err := typed.ReadFile(path)
	if err != nil {
		return nil, err
	}
	w, err := Parse(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return w, nil
}

// Parse reads and checks the contents of a workload file.
func Parse(data []byte) (*Workload, error) {
	var file struct {
		Workload
		// These hide the workload's own lists, so that an error can name the entry at fault.
		Phases []json.RawMessage `json:"phases"`
		Storms []json.RawMessage `json:"storms"`
		Faults []json.RawMessage `json:"faults"`
	}
	if err := decode(data, &file); err != nil {
		return nil, err
	}
	w := &file.Workload
	if err := w.validate(len(file.Phases)); err != nil {
		return nil, err
	}
	var phase Phase
	for i, raw := range file.Phases {
		phase.Weights, phase.PayloadBytes = slices.Clone(phase.Weights), slices.Clone(phase.PayloadBytes)
		if err := decodeValid(raw, &phase, w); err != nil {
			return nil, fmt.Errorf("phases[%d]: %w", i, err)
		}
		w.Phases = append(w.Phases, phase)
	}
	w.Storms, w.Faults = make([]Storm, len(file.Storms)), make([]Fault, len(file.Faults))
	for i, raw := range file.Storms {
		if err := decodeValid(raw, &w.Storms[i], w); err != nil {
			return nil, fmt.Errorf("storms[%d]: %w", i, err)
		}
	}
	for i, raw := range file.Faults {
		f := &w.Faults[i]
		if err := decodeValid(raw, f, w); err != nil {
			return nil, fmt.Errorf("faults[%d]: %w", i, err)
		}
		if f.OnLinks() && len(f.To) == 0 {
			f.To = w.others(f.In)
		}
	}
	return w, w.validateHealth()
}

func decodeValid(data []byte, entry interface{ validate(*Workload) error }, w *Workload) error {
	if err := decode(data, entry); err != nil {
		return err
	}
	return entry.validate(w)
}

// decode leaves out of its errors the name of the type that Parse embeds.
func decode(data []byte, into any) error {
	if err := typed.DecodeJSON(data, into); err != nil {
		return errors.New(strings.TrimPrefix(err.Error(), "Workload."))
	}
	return nil
}

func (w *Workload) validate(phases int) error {
	switch {
	case w.Population < 1 || w.Population > maxPopulation:
		return fmt.Errorf("population is %d: want 1 to %d", w.Population, maxPopulation)
	case w.Awake < 1 || w.Awake > w.Population:
		return fmt.Errorf("awake is %d: want 1 to the population, %d", w.Awake, w.Population)
	case phases < 2:
		return errors.New("want at least two phases: the first is warm-up, and is not timed")
	}
	return errors.Join(w.SleepAfterS.validate("sleep_after_s"), w.StateBytes.validate("state_bytes", maxState),
		within("replicated_share", w.ReplicatedShare, 1), within("failover_share", w.FailoverShare, 1))
}

func (p *Phase) validate(w *Workload) error {
	if p.Name == "" {
		return errors.New("it has no name")
	}
	dcs := min(max(len(p.Weights), 1), MaxDCs)
	if len(w.Phases) > 0 {
		dcs = w.DCs()
	}
	if len(p.Weights) != dcs || slices.Min(p.Weights) < 0 || slices.Max(p.Weights) == 0 {
		return fmt.Errorf("weights are %v: want %d, none negative and not all 0", p.Weights, dcs)
	}
	for verb := range Verbs {
		if sum := p.NewShare[verb] + p.ColdShare[verb] + p.RaceShare[verb]; sum > 1+1e-9 {
			return fmt.Errorf("the new, cold and race shares of %s add up to %v: want at most 1", verb, sum)
		}
	}
	return errors.Join(
		p.DurationS.validate("duration_s"),
		p.Rates.validate("rates", maxRate),
		within("locality", p.Locality, 1),
		within("skew", p.Skew, 100),
		p.NewShare.validate("new_share", 1),
		p.ColdShare.validate("cold_share", 1),
		p.RaceShare.validate("race_share", 1),
		within("write_share", p.WriteShare, 1),
		p.PayloadBytes.validate("payload_bytes", wire.MaxBody),
	)
}

func (s *Storm) validate(w *Workload) error {
	switch {
	case s.Key == nil || *s.Key > NewKey:
		return errors.New(`key must be "new", "cold" or "awake"`)
	case s.Count < 1:
		return fmt.Errorf("count is %d: want at least 1", s.Count)
	case s.Rates == PerVerb{}:
		return errors.New("it has no rates")
	case s.AtS < 0 || (s.AtS+s.ForS).Duration() > w.End():
		return fmt.Errorf("it runs from %v s to %v s: want it within the phases, which end at %v", s.AtS, s.AtS+s.ForS, w.End())
	}
	return errors.Join(s.ForS.validate("for_s"), w.validateIn(s.In), s.Rates.validate("rates", maxRate))
}

func (w *Workload) validateIn(in []DC) error {
	if len(in) == 0 || len(w.others(in)) != w.DCs()-len(in) {
		return fmt.Errorf("in is %v: want one or more of the %d datacenters that have weights, each once", in, w.DCs())
	}
	return nil
}

func (w *Workload) others(in []DC) []DC {
	var rest []DC
	for dc := range DC(w.DCs()) {
		if !slices.Contains(in, dc) {
			rest = append(rest, dc)
		}
	}
	return rest
}

func within(field string, value, most float64) error {
	if value < 0 || value > most {
		return fmt.Errorf("%s is %v: want 0 to %v", field, value, most)
	}
	return nil
}

func (p PerVerb) validate(field string, most float64) error {
	for verb := range Verbs {
		if err := within(field+"."+verb.String(), p[verb], most); err != nil {
			return err
		}
	}
	return nil
}

func (s Seconds) validate(field string) error {
	if s < 0.001 || s > maxSeconds {
		return fmt.Errorf("%s is %v: want 0.001 to %d", field, s, maxSeconds)
	}
	return nil
}

func (s Sizes) validate(field string, most int) error {
	if len(s) != 2 || s[0] < 1 || s[0] > s[1] || s[1] > most/sizeCap {
		return fmt.Errorf("%s is %v: want [median, p99], with 1 <= median <= p99 <= %d", field, s, most/sizeCap)
	}
	return nil
}
