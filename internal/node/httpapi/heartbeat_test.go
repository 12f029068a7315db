package httpapi

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/gorilla/websocket"
)

func TestHeartbeatsFillSilencesAndCannotBeForged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var got []string
		began := time.Now()
		h := startHeartbeats(func(_ int, data []byte) error {
			got = append(got, fmt.Sprintf("%v %.6q", time.Since(began), data))
			return nil
		})
		time.Sleep(5 * time.Second)
		for _, text := range []string{"", "\x00", strings.Repeat("x", 20_000)} {
			_ = h.send(websocket.TextMessage, []byte(text))
		}
		_ = h.send(websocket.BinaryMessage, []byte{0})
		time.Sleep(3 * time.Second)
		h.stop()
		time.Sleep(time.Minute)

		want := []string{`2s "\x00"`, `4s "\x00"`, `5s ""`, `5s "\x00\x00"`, `5s "\x0020000"`, `5s "xxxxxx"`, `5s "\x00"`, `7s "\x00"`}
		if !slices.Equal(got, want) {
			t.Errorf("got  %s\nwant %s", got, want)
		}
	})
}

func TestALongMessageComesInPiecesToAClientThatTakesThem(t *testing.T) {
	var got []string
	h := startHeartbeats(func(kind int, data []byte) error {
		got = append(got, fmt.Sprintf("%d %.7q %d", kind, data, len(data)))
		return nil
	})
	h.stop() // only its timer
	h.onPiece = func() {}
	_ = h.send(websocket.TextMessage, []byte(strings.Repeat("x", pieceBytes+1)))
	if want := []string{`1 "\x00t32769" 7`, `2 "xxxxxxx" 32768`, `2 "x" 1`}; !slices.Equal(got, want) {
		t.Errorf("got  %s\nwant %s", got, want)
	}
}
