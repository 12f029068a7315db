package sockets

import "testing"

func TestOnlyASocketAtRestIsShed(t *testing.T) {
	s := newStory(t)
	s.open()
	s.open()
	s.socket.Say([]byte("unhandled"), false)
	for range 50 {
		s.all.Shed()
	}
	if s.want("close 1012", "close 1012"); s.socket.phase != open || len(s.all.open) != 1 {
		t.Errorf("the socket with a message under way is in phase %d, and %d are open", s.socket.phase, len(s.all.open))
	}
}
