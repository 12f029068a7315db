// Package whiteboard is the board that `berth dev` serves: one actor for each board, and a page to draw on.
//
// A board is a log of marks, which only grows. A page holds a beginning of that log, and sends each of its own marks
// until it sees it there. Marks are numbered, so one that is sent twice is saved once.
package whiteboard

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"berth.dev/berth/actor"
)

// What a board takes from strangers, and how much it sends at once.
const (
	maxPeople    = 200
	maxMessage   = 4 << 10
	maxBoardSize = 8 << 20
	pageSize     = 256 << 10
)

// board is the typed state, which is saved whole and so stays small. The rest is in the key-value space:
//
//	mark/00000042   the log
//	pen/PEN         the number of a pen's last mark
type board struct {
	Edition string `json:"edition"` // tells this log from one that was destroyed or lost
	Marks   int    `json:"marks"`
	Size    int    `json:"size"` // of the marks, in bytes
	People  int    `json:"people"`
}

func markKey(i int) string { return fmt.Sprintf("mark/%08d", i) }

// Kind returns default/whiteboard. A page connects with ?edition=E&from=N, to say how much of which log it has,
// and with &page=P, a random name that all its sockets share.
func Kind() actor.Kind {
	return actor.Spec[board]{
		Name:        "whiteboard",
		Lazy:        true,
		OnConnect:   join,
		OnMessage:   hear,
		OnClose:     leave,
		OnStateLost: keepWhatIsLeft,
	}
}

// keepWhatIsLeft goes on with the marks that a loss has left, if any. Pages may have seen later ones, so the log gets a new
// edition, which makes them read it from the start. All sockets have been closed, with no close hook.
func keepWhatIsLeft(_ *actor.Context, b *board) error {
	b.Edition, b.People = "", 0
	return nil
}

func join(ctx *actor.Context, b *board, conn actor.Conn, r actor.ConnectRequest) error {
	page := r.Query.Get("page")
	closeEarlierSocket(ctx, page)
	if b.People = countPeople(ctx); b.People > maxPeople {
		return errors.New("the board is crowded")
	}
	if b.Edition == "" {
		b.Edition = rand.Text()
	}
	from, err := strconv.Atoi(r.Query.Get("from"))
	if err != nil || r.Query.Get("edition") != b.Edition {
		from = 0
	}
	conn.Attach([]byte(r.Datacenter + " " + page))
	return b.read(ctx, conn, from)
}

// origin returns what join has attached to a connection.
func origin(conn actor.Conn) (datacenter, page string) {
	datacenter, page, _ = strings.Cut(string(conn.Attachment()), " ")
	return datacenter, page
}

// closeEarlierSocket keeps a page that comes back from being counted twice. A socket whose node has died stays listed for about 15 s.
func closeEarlierSocket(ctx *actor.Context, page string) {
	for conn := range ctx.Conns() {
		if _, its := origin(conn); its == page && page != "" {
			conn.Close(1000, "the page has another socket")
			return
		}
	}
}

func leave(ctx *actor.Context, b *board, conn actor.Conn, _ int, _ string) error {
	b.People = countPeople(ctx)
	ctx.Broadcast(event{Left: conn.ID()}.message())
	return nil
}

// countPeople starts afresh each time. A count that went up and down would drift, since a close hook that fails saves nothing.
func countPeople(ctx *actor.Context) (people int) {
	for range ctx.Conns() {
		people++
	}
	return people
}

// hear handles one message. An error closes that socket, and changes nothing.
func hear(ctx *actor.Context, b *board, conn actor.Conn, m actor.Message) error {
	r, err := parse(m)
	switch {
	case err != nil:
		return err
	case r.Draw != nil:
		return b.draw(ctx, conn, *r.Draw)
	case r.Read != nil:
		return b.read(ctx, conn, *r.Read)
	case r.Point != nil:
		datacenter, _ := origin(conn)
		ctx.Broadcast(event{Cursor: &cursor{conn.ID(), datacenter, *r.Point}}.message(), conn)
	case r.Ping:
		conn.Send(event{Pong: &pong{ctx.Datacenter(), ctx.Host(), b.People}}.message())
	}
	return nil
}

// draw adds a mark to the log. Berth sends nothing until the call is saved, so the broadcast is also the receipt.
func (b *board) draw(ctx *actor.Context, conn actor.Conn, m mark) error {
	saved, _ := ctx.Get("pen/" + m.Pen)
	if last, _ := strconv.Atoi(string(saved)); m.N <= last { // last is 0 for a new pen
		return nil
	}
	if b.Size >= maxBoardSize {
		conn.Send(event{Full: true}.message())
		return nil
	}
	data, err := json.Marshal(m)
	if err != nil {
		return err
	}
	ctx.Put(markKey(b.Marks), data)
	ctx.Put("pen/"+m.Pen, []byte(strconv.Itoa(m.N)))
	ctx.Broadcast(event{Log: &excerpt{Edition: b.Edition, From: b.Marks, Marks: []json.RawMessage{data}}}.message())
	b.Marks++
	b.Size += len(data)
	return nil
}

// read sends a part of the log. The reader asks for the next, so a big board neither floods it nor holds up the others.
func (b *board) read(ctx *actor.Context, conn actor.Conn, from int) error {
	if from < 0 || from > b.Marks {
		return fmt.Errorf("the log has no mark %d", from)
	}
	e := excerpt{Edition: b.Edition, From: from, Marks: []json.RawMessage{}}
	for i, size := from, 0; i < b.Marks && size < pageSize; i++ {
		data, _ := ctx.Get(markKey(i))
		e.Marks, size = append(e.Marks, data), size+len(data)
	}
	e.More = from+len(e.Marks) < b.Marks
	conn.Send(event{Log: &e}.message())
	return nil
}
