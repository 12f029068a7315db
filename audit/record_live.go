package main

import (
	"encoding/json"
	"fmt"
	"time"
)

// acts are what an execution found and did, beyond its state.
type acts struct {
	Void    bool              `json:",omitempty"` // it had been given up on by the time that it had looked
	Failed  bool              `json:",omitempty"` // it returned an error
	Conns   map[string]string `json:",omitempty"` // those listed, with their attachments
	Pending map[string]string `json:",omitempty"` // the alarms listed, with the runs that set them
	Posts   []post            `json:",omitempty"`
	Sets    []setting         `json:",omitempty"`

	// In a socket's hooks.
	Socket   int    `json:",omitempty"` // the connect that the client named
	Conn     string `json:",omitempty"`
	Number   int    `json:",omitempty"`
	Code     int    `json:",omitempty"`
	Attached string `json:",omitempty"` // what it found
	Attaches bool   `json:",omitempty"` // it attached its own run

	Rang *ringing `json:",omitempty"`

	From  string `json:",omitempty"` // the run that called it, or anyRun, if an actor did
	Cause string `json:",omitempty"` // the run that set the alarm which led to it, if one did

	// Logged when it has emitted its parts, or called other actors.
	Emitted int           `json:",omitempty"`
	Inner   []innerAnswer `json:",omitempty"`
	Lasted  time.Duration `json:",omitempty"`
}

func (a acts) String() string {
	if text := string(mustJSON(a)); text != "{}" {
		return " " + text
	}
	return ""
}

// A post is a send or a close, or with no To a broadcast.
type post struct {
	To, Except string `json:",omitempty"`
	Close      bool   `json:",omitempty"`
	Size       int    `json:",omitempty"`
}

type ringing struct {
	setting
	Late     time.Duration // by its host's own clock
	Failures int
}

type innerAnswer struct {
	Op int
	answer
}

// heard is a note as a client got it. One that did not parse has no Run.
type heard struct {
	At    moment
	Run   string
	Index int
	Ack   int `json:",omitempty"`
	Size  int `json:",omitempty"`
}

func hear(at moment, data []byte) heard {
	var n note
	_ = json.Unmarshal(data, &n)
	return heard{at, n.Run, n.Index, n.Ack, len(n.Pad)}
}

func (h heard) String() string {
	return fmt.Sprintf("%.3f heard note %d of run %s", h.At.Seconds(), h.Index, h.Run) + field("ack", h.Ack) + field("size", h.Size)
}

// A socket is all that a client saw of one.
type socket struct {
	Sent     []moment // when it began to send each message
	Fails    int      // the number of the first message that asked its handler to fail
	Overruns bool     `json:",omitempty"` // a message asked its handler to overrun its deadline
	Heard    []heard
	Ended    moment // when the client saw a close, or began its own
	Code     int    // of the close that it saw; 0 if it closed first
	Reason   string
	Polite   bool // it sent all that it had begun to, and then closed with 1000
}

func (s *socket) String() string {
	if s == nil {
		return ""
	}
	return fmt.Sprintf("; sent %d, heard %d, ended at %.3f", len(s.Sent), len(s.Heard), s.Ended.Seconds()) +
		field("code", s.Code) + field("reason", s.Reason) + field("polite", s.Polite) + field("fails", s.Fails)
}

// A stream is all that a caller saw of one.
type stream struct {
	Leave  int           // it leaves after so many parts
	Dawdle time.Duration // it stops reading for so long after the first
	Opened moment        // when it saw the stream open, or the request fail; 0 if it saw neither
	Parts  []heard

	first chan struct{} // if set, it is closed at the first part
}
