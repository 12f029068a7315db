package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"berth.dev/berth/actor"
	"berth.dev/berth/client"
)

// deeds are what a handler is asked to do beside its write.
type deeds struct {
	Post   string        `json:",omitempty"` // one of those below
	Pick   int           `json:",omitempty"` // chooses its connection
	Size   int           `json:",omitempty"` // pads each post and part
	Alarms []alarmOrder  `json:",omitempty"`
	Calls  []callOrder   `json:",omitempty"`
	Parts  int           `json:",omitempty"`
	Gap    time.Duration `json:",omitempty"` // after each part
}

const (
	toAll    = "all"
	toOthers = "others"
	toOne    = "one"
	kick     = "kick" // a last message, and a close

	kicked    = 4001            // the code of that close, whose reason is the run
	innerWait = 3 * time.Second // then a handler gives up on other actors, so as not to overrun
)

type alarmOrder struct {
	Name   string
	Cancel bool
	After  time.Duration
	Fails  int // how often its hook does
	Then   deeds
}

// anyRun stands for the calling run in a body that is the same in all of them.
const anyRun = "any run"

type callOrder struct {
	Op   int
	Key  string
	Then deeds
}

// A note is the body of a post or a part. It names the run that made it.
type note struct {
	Run   string
	Index int
	Ack   int    `json:",omitempty"` // the number of the message that it answers
	Pad   string `json:",omitempty"`
}

// A setting is one setting of an alarm. It is also the alarm's payload.
type setting struct {
	Name, By string // By is the run, and empty for a cancellation
	At       int64  // in Unix milliseconds
	After    time.Duration
}

type payload struct {
	setting
	Fails int
	Then  deeds
}

// look notes the connections and alarms that the handler is shown.
func (h *handler) look() {
	h.Conns, h.Pending = map[string]string{}, map[string]string{}
	for conn := range h.ctx.Conns() {
		if h.Method != connect || conn.ID() != h.Conn {
			h.Conns[conn.ID()] = string(conn.Attachment())
		}
	}
	for _, a := range h.ctx.Alarms() {
		h.Pending[a.Name] = payloadOf(a).By
	}
}

// owing reports whether an alarm or a close hook has yet to run.
func (h *handler) owing() bool {
	for range h.ctx.Scan(kick) { // which are no longer listed
		return true
	}
	return len(h.Conns)+len(h.Pending) > 0
}

// payloadOf leaves a payload that does not parse to the checker, to which it is an alarm that nobody set.
func payloadOf(a actor.Alarm) (p payload) {
	_ = json.Unmarshal(a.Payload, &p)
	return p
}

func mustJSON(v any) []byte {
	data, err := json.Marshal(v)
	if err != nil {
		panic(err)
	}
	return data
}

// post does what p says, and notes it.
func (h *handler) post(p post, ack int) {
	m := actor.Message{Data: mustJSON(note{h.Run, len(h.Posts), ack, strings.Repeat(" ", p.Size)}), Text: len(h.Posts)%2 == 0}
	h.Posts = append(h.Posts, p)
	to, _ := h.ctx.Conn(p.To)
	switch except, _ := h.ctx.Conn(p.Except); {
	case p.Close:
		h.ctx.Put(kick+p.To, []byte{1})
		to.Close(kicked, h.Run)
	case p.To != "":
		to.Send(m)
	case p.Except != "":
		h.ctx.Broadcast(m, except)
	default:
		h.ctx.Broadcast(m)
	}
}

// stage does the deeds that are writes.
func (h *handler) stage(d deeds) {
	if conns := slices.Sorted(maps.Keys(h.Conns)); len(conns) > 0 {
		switch one := conns[d.Pick%len(conns)]; d.Post {
		case toAll:
			h.post(post{Size: d.Size}, 0)
		case toOthers:
			h.post(post{Except: one, Size: d.Size}, 0)
		case toOne:
			h.post(post{To: one, Size: d.Size}, 0)
		case kick:
			h.post(post{To: one, Size: d.Size}, 0)
			h.post(post{To: one, Close: true}, 0)
			h.post(post{}, 0)
		}
	}
	for _, a := range d.Alarms {
		if a.Cancel {
			h.ctx.CancelAlarm(a.Name)
			h.Sets = append(h.Sets, setting{Name: a.Name})
			continue
		}
		s := setting{a.Name, h.Run, h.ctx.Now().Add(a.After).UnixMilli(), a.After}
		h.ctx.SetAlarm(a.Name, time.UnixMilli(s.At), mustJSON(payload{s, a.Fails, a.Then}))
		h.Sets = append(h.Sets, s)
	}
}

// reachOut does the deeds that leave before the handler ends.
func (h *handler) reachOut(d deeds) error {
	for ; h.Emitted < d.Parts; h.Emitted++ {
		if err := h.ctx.Emit(mustJSON(note{Run: h.Run, Index: h.Emitted, Pad: strings.Repeat(" ", d.Size)})); err != nil {
			return err
		}
		if d.Gap > 0 && !sleep(h.ctx, d.Gap) {
			return h.ctx.Err()
		}
	}
	late := time.After(innerWait)
	for _, order := range d.Calls {
		done := make(chan innerAnswer, 1)
		go func() { done <- h.call(order) }()
		select {
		case a := <-done:
			h.Inner = append(h.Inner, a)
		case <-late:
			h.Inner = append(h.Inner, innerAnswer{order.Op, answer{Code: noAnswer, Maybe: true}})
			return nil
		}
	}
	return nil
}

func (h *handler) call(order callOrder) innerAnswer {
	name, key, _ := strings.Cut(order.Key, "/")
	// Half of the calls that cannot be part of a cycle have the same body in every run. The others have another in each.
	from := h.Run
	if order.Op%2 == 0 && h.From == "" && len(order.Then.Calls) == 0 {
		from = anyRun
	}
	run, err := actor.Call[string](h.ctx, name, key, add, input{Op: order.Op, From: from, Cause: h.Cause, Deeds: order.Then})
	if problem, ok := errors.AsType[*client.Error](err); ok {
		return innerAnswer{order.Op, answerOf(problem)}
	} else if err != nil {
		return innerAnswer{order.Op, answer{Code: malformed, Detail: fmt.Sprint(err), Maybe: true}}
	}
	return innerAnswer{order.Op, answer{Run: run}}
}
