package httpapi

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"berth.dev/berth/internal/wire"
	"berth.dev/berth/internal/wire/stream"
)

func TestAnEventsIDNamesItsStep(t *testing.T) {
	const id = "3-4-5/left%20%26%20right%2F1"
	position, ok := stream.ParsePosition(id)
	sent := httptest.NewRecorder()
	(&eventWriter{w: sent, control: http.NewResponseController(sent)}).output(stream.Event{Position: position, OutputEvent: &wire.OutputEvent{Step: "left & right/1"}, NamesStep: true})
	if !ok || !strings.HasPrefix(sent.Body.String(), "id: "+id+"\n") {
		t.Errorf("the event at %s (%v) is sent as %q", id, ok, sent.Body)
	}
}
