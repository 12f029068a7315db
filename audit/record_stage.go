package main

import (
	"fmt"
	"strings"
)

// An expectation is what a scenario requires of a datacenter: that it serve soon after From, or refuse from then until Until.
type expectation struct {
	DC          string
	From, Until moment
	Load        string // the machine's load average

	Row    string
	Keys   []string // that must each take a write
	Waited moment   // after From, until the status asked for an operator's word and got it

	Refuses   bool
	Nodes     []string // that were running
	Why       string   // a word that the status must use
	LeasesEnd moment   // the latest end of a host's lease from before the fault, if a node still has routes to the hosts
}

func (e *expectation) String() string {
	what := "serve (" + e.Row + ")"
	if e.Refuses {
		what = "refuse"
	}
	return fmt.Sprintf("%.3f-%.3f %s must %s; load average %s", e.From.Seconds(), e.Until.Seconds(), e.DC, what, e.Load)
}

// A status is one answer of 'berth status'.
type status struct {
	Asked    string // the datacenter
	At       moment
	Final    bool // everything had settled
	Exit     int
	Problems []problem
}

type problem struct{ Severity, DC, Summary, Advice string }

func (p problem) reportsLoss() bool { return strings.Contains(p.Summary, p.DC+" lost data") }

func (s *status) String() string {
	text := fmt.Sprintf("%.3f status at %s exits with %d", s.At.Seconds(), s.Asked, s.Exit)
	for _, p := range s.Problems {
		text += fmt.Sprintf("\n        %s: %s", p.Severity, p.Summary)
	}
	return text
}

// An inspection is what a sleeper's state held at the end.
type inspection struct {
	Write int    // the only op that wrote to it
	Last  string // the execution that the state names
}
