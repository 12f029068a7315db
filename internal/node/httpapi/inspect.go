package httpapi

import (
	"encoding/json"
	"fmt"
	"net/http"
	"time"
	"unicode/utf8"

	"berth.dev/berth/internal/wire"
)

// lastMillisecond is the end of the year 9999. JSON has no later time, and a host can write any.
const lastMillisecond = 253402300799999

// Inspection is an actor as its home knows it, with a page of its state.
type Inspection struct {
	ID         string    `json:"id"`
	Home       string    `json:"home"`
	Awake      bool      `json:"awake"`
	Host       string    `json:"host,omitempty"`
	Generation uint64    `json:"generation"`
	StateLost  bool      `json:"state_lost,omitempty"`
	StateAsOf  time.Time `json:"state_as_of,omitzero"`
	State      *Value    `json:"state,omitempty"`
	Tasks      []Task    `json:"tasks,omitempty"`
	Alarms     []Alarm   `json:"alarms,omitempty"`
	Sockets    uint32    `json:"sockets"`
	Entries    []Entry   `json:"entries"`
	Cursor     string    `json:"cursor,omitempty"`
}

// Alarm is one that has yet to run.
type Alarm struct {
	Name     string    `json:"name"`
	Due      time.Time `json:"due"`
	Failures uint32    `json:"failures"`
	Error    string    `json:"error,omitempty"`
}

// Task is one that is unfinished, or among the latest to have ended.
type Task struct {
	ID        string    `json:"id"`
	Name      string    `json:"name"`
	Status    string    `json:"status"`
	StartedAt time.Time `json:"started_at"`
	// Waiting is set while it needs no host, and WaitsUntil if that has an end.
	Waiting     bool      `json:"waiting,omitempty"`
	WaitsUntil  time.Time `json:"waits_until,omitzero"`
	OutputBytes uint64    `json:"output_bytes"`
	Error       string    `json:"error,omitempty"`
}

func taskOf(found *wire.InspectedTask) Task {
	r := found.GetRecord()
	t := Task{
		ID: found.Id, Name: r.GetName(), Status: r.GetStatus().Word(), StartedAt: timeOf(r.GetStartedAt()),
		OutputBytes: r.GetOutputBytes(), Error: r.GetError().GetDetail(),
	}
	if t.Waiting = r.GetDue() != 0 && !r.Ended(); t.Waiting && r.Due != wire.NeverDue {
		t.WaitsUntil = timeOf(r.Due)
	}
	if r.GetHookOwed() && r.Tries > 0 {
		t.Error = fmt.Sprintf("try %d of the hook for its end failed: see its host's log", r.Tries)
	}
	return t
}

func timeOf(millis uint64) time.Time {
	return time.UnixMilli(int64(min(millis, lastMillisecond))).UTC()
}

// Entry is what a handler has put under a key.
type Entry struct {
	Key      string `json:"key"`
	ExactKey []byte `json:"key_base64,omitempty"`
	Value    Value  `json:"value"`
}

// Value is stored bytes, in the first of its forms that fits them.
type Value struct {
	Size  int             `json:"size"`
	JSON  json.RawMessage `json:"json,omitempty"`
	Text  string          `json:"text,omitempty"`
	Bytes []byte          `json:"base64,omitempty"`
}

// ValueOf picks the form.
func ValueOf(stored []byte) Value {
	switch {
	case !utf8.Valid(stored):
		return Value{Size: len(stored), Bytes: stored}
	case json.Valid(stored) && !nestedDeeply(stored):
		return Value{Size: len(stored), JSON: stored}
	}
	return Value{Size: len(stored), Text: string(stored)}
}

// nestedDeeply reports whether valid JSON has so many levels that its readers could not parse or indent it.
func nestedDeeply(text []byte) bool {
	const maxDepth = 64
	depth, quoted := 0, false
	for i := 0; i < len(text) && depth <= maxDepth; i++ {
		switch c := text[i]; {
		case c == '\\':
			i++
		case c == '"':
			quoted = !quoted
		case quoted:
		case c == '[' || c == '{':
			depth++
		case c == ']' || c == '}':
			depth--
		}
	}
	return depth > maxDepth
}

func (h *handler) serveInspect(w http.ResponseWriter, r *http.Request, t target) {
	m, err := parseInspect(t, r.URL.RawQuery)
	if err != nil {
		refuse(w, err)
		return
	}
	found := h.backend.Inspect(r.Context(), m)
	if found.Error != nil {
		refuse(w, found.Error)
		return
	}
	page := Inspection{
		ID: found.Id, Home: found.Home, Awake: found.Awake, Host: found.Host, Generation: found.Generation,
		StateLost: found.StateLost, Entries: []Entry{}, Cursor: makeCursor(found.Id, found.Next),
	}
	if found.StateAsOf != 0 {
		page.StateAsOf = timeOf(found.StateAsOf)
	}
	page.Sockets = found.Sockets
	for _, e := range found.Alarms {
		if saved := new(wire.Alarm); saved.UnmarshalVT(e.Value) == nil {
			page.Alarms = append(page.Alarms, Alarm{string(e.Key), timeOf(saved.Due), saved.Failures, saved.Error})
		}
	}
	for _, task := range found.Tasks {
		page.Tasks = append(page.Tasks, taskOf(task))
	}
	for _, e := range found.Entries {
		switch {
		case len(e.Key) == 0:
			page.State = new(ValueOf(e.Value))
		case utf8.Valid(e.Key):
			page.Entries = append(page.Entries, Entry{Key: string(e.Key), Value: ValueOf(e.Value)})
		default:
			page.Entries = append(page.Entries, Entry{Key: string(e.Key), ExactKey: e.Key, Value: ValueOf(e.Value)})
		}
	}
	write(w, http.StatusOK, "application/json", marshal(page))
}

func parseInspect(t target, rawQuery string) (*wire.Inspect, *wire.Error) {
	key, err := t.joinedKey()
	if err != nil {
		return nil, err
	}
	query, err := parsePaging(rawQuery)
	if err != nil {
		return nil, err
	}
	m := &wire.Inspect{Key: key, Limit: query.limit}
	if c := query.cursor; c != "" {
		if len(c) <= wire.IDLength || !wire.ValidID(c[:wire.IDLength]) {
			return nil, badRequest("the cursor is not that of an inspection")
		}
		m.Id, m.From = c[:wire.IDLength], []byte(c[wire.IDLength:])
	}
	return m, nil
}
