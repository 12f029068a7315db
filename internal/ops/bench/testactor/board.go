package testactor

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"berth.dev/berth/actor"
)

// BoardName is the actor name of Board.
const BoardName = "bench-board"

// BoardState is what a board has seen.
type BoardState struct {
	Edits int
	Open  int      // connections, as its hooks have counted them
	Left  []string // the name and code of the last few to close
}

// Board is the actor of the WebSocket benchmark and tests. It numbers each edit, and broadcasts it as "NUMBER NAME EDIT".
// A connection's name is its parameter "name", and is kept in its attachment. It is first sent the last number.
// The messages "fail" and "bye" are no edits: they fail the hook, and close the socket with the code 4000.
func Board() actor.Kind {
	return actor.Spec[BoardState]{
		Name: BoardName,
		Methods: actor.Methods[BoardState]{
			"get": actor.JSON(func(_ *actor.Context, b *BoardState, _ struct{}) (BoardState, error) { return *b, nil }),
			"edit": func(ctx *actor.Context, b *BoardState, body []byte) ([]byte, error) {
				b.edit(ctx, []byte("call"), actor.Binary(body))
				return nil, nil
			},
			"names": actor.JSON(func(ctx *actor.Context, _ *BoardState, _ struct{}) (names []string, _ error) {
				for conn := range ctx.Conns() {
					names = append(names, string(conn.Attachment()))
				}
				return names, nil
			}),
			"nap": func(ctx *actor.Context, _ *BoardState, _ []byte) ([]byte, error) {
				ctx.SleepAfter(time.Nanosecond)
				return nil, nil
			},
		},
		OnConnect: func(_ *actor.Context, b *BoardState, conn actor.Conn, request actor.ConnectRequest) error {
			name := request.Query.Get("name")
			if name == "" || strings.Contains(name, " ") {
				return fmt.Errorf("%w: a connection needs a name of one word", actor.ErrBadRequest)
			}
			b.Open++
			conn.Attach([]byte(name))
			conn.Send(actor.Text(strconv.Itoa(b.Edits)))
			return nil
		},
		OnMessage: func(ctx *actor.Context, b *BoardState, conn actor.Conn, m actor.Message) error {
			switch string(m.Data) {
			case "fail":
				ctx.Broadcast(actor.Text("nobody may see this"))
				return errors.New("as asked")
			case "bye":
				conn.Close(4000, "as asked")
			default:
				b.edit(ctx, conn.Attachment(), m)
			}
			return nil
		},
		OnClose: func(_ *actor.Context, b *BoardState, conn actor.Conn, code int, _ string) error {
			b.Open--
			b.Left = append(b.Left[max(0, len(b.Left)-7):], fmt.Sprintf("%s %d", conn.Attachment(), code))
			return nil
		},
	}
}

func (b *BoardState) edit(ctx *actor.Context, by []byte, m actor.Message) {
	b.Edits++
	ctx.Broadcast(actor.Message{Data: fmt.Appendf(nil, "%d %s %s", b.Edits, by, m.Data), Text: m.Text})
}
