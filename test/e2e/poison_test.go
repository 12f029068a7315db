package e2e

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/coder/websocket"

	"berth.dev/berth/internal/node/status"
)

// poisonStory has three hosts in one language, of which its poison may kill two.
type poisonStory struct {
	*story
	hosts []*probeHost
}

func TestPoison(t *testing.T) {
	w := start(t, 3)
	var all sync.WaitGroup
	for _, l := range buildProbes(t) {
		for name, tell := range map[string]func(*poisonStory){
			"call": poisonCall, "alarm": poisonAlarm, "message": poisonMessage, "wake": poisonWake, "destroy": poisonDestroy,
			"stream": poisonStream,
		} {
			all.Go(func() {
				t.Run(name+"/"+l.name, func(t *testing.T) {
					own := *w
					own.T = t
					s := &poisonStory{story: &story{world: &own, kind: name + "-" + l.name, dc: usEast, next: l}}
					for range 3 {
						s.hosts = append(s.hosts, s.host(l, s.dc))
					}
					for _, h := range s.hosts {
						s.serves(h, s.dc, "k", "crash-on-"+name)
					}
					tell(s)
					if crashed := s.said("crashing"); crashed != 2 {
						t.Fatalf("%d hosts died", crashed)
					}
				})
			})
		}
	}
	all.Wait()
}

func TestASuspensionDuringATrialIsNoDeath(t *testing.T) {
	w := start(t, 1)
	l := buildProbes(t)[0]
	s := &poisonStory{story: &story{world: w, kind: "suspended", dc: usEast}}
	first := s.host(l, s.dc)
	s.serves(first, s.dc, "k")
	s.call("k", "add", "", "1")
	s.host(l, s.dc)
	pending := s.begin("k", "pause", "9000")
	time.Sleep(500 * time.Millisecond)
	first.kill()
	s.until("the actor is a suspect", func() bool { return w.events("suspected an actor of killing its host") > 0 })
	time.Sleep(500 * time.Millisecond) // for its trial to begin
	dead := w.events("declared a host dead")
	w.succeed("namespace", "suspend", "default")
	<-pending
	s.until("the leases have run out", func() bool { return w.events("declared a host dead") >= 2*dead })
	if w.events("quarantined an actor") > 0 {
		t.Fatal("the actor was quarantined")
	}
}

func (s *poisonStory) said(text string) (times int) {
	for _, h := range s.hosts {
		times += strings.Count(h.output(), text)
	}
	return times
}

// quarantined lists this story's lines in the status.
func (s *poisonStory) quarantined() []status.Problem {
	return slices.DeleteFunc(s.status(s.dc).Problems, func(p status.Problem) bool {
		return !strings.Contains(p.Summary, "is quarantined") || !strings.Contains(p.Summary, "/"+s.kind+"/")
	})
}

func (s *poisonStory) expectQuarantined(key, method string) {
	s.Helper()
	var lines []status.Problem
	s.until("the status names the actor", func() bool {
		lines = s.quarantined()
		return len(lines) > 0
	})
	if len(lines) != 1 || !strings.Contains(lines[0].Summary, "/"+key+`"`) || !strings.Contains(lines[0].Summary, method) {
		s.Fatalf("the status says %v", lines)
	}
	if a := s.admitted(key, "get", ""); !strings.Contains(a.Body, "is quarantined") || !strings.Contains(a.Body, method) {
		s.Fatalf("a call got %d: %s", a.Status, a.Body)
	}
}

// Its neighbours, quick and slow, have calls under way at both deaths, and none of them fails.
func poisonCall(s *poisonStory) {
	for range 6 {
		if a := <-s.begin(unique(), "stray", ""); a.Code != "actor_error" {
			s.Fatalf("got %d: %s", a.Status, a.Body)
		}
	}
	s.until("what the handlers left behind is logged", func() bool { return s.said("left behind") >= 6 })

	done := make(chan struct{})
	var neighbours sync.WaitGroup
	for _, ms := range []string{"0", "0", "5", "5", "20", "20", "1500", "1500"} {
		key := unique()
		s.call(key, "add", "", "1")
		neighbours.Go(func() {
			for count := 2; ; count++ {
				if a := <-s.begin(key, "pause", ms); a.Status != http.StatusOK || a.Body != fmt.Sprint(count) {
					s.Errorf("a neighbour's call %d got %d: %s", count, a.Status, a.Body)
					return
				}
				select {
				case <-done:
					return
				default:
				}
			}
		})
	}
	c := s.client(s.dc) // which retries by itself
	_, err := c.Actor("default", s.kind, "k").Call(s.ctx, "crash", nil)
	close(done)
	neighbours.Wait()
	if err == nil {
		s.Fatal("the call succeeded")
	}
	s.Log(err)
	s.expectQuarantined("k", "crash")
	if a := s.admitted("k", "crash", ""); !a.Retryable || !strings.Contains(a.Body, "is quarantined") {
		s.Fatalf("the same call again got %d: %s", a.Status, a.Body)
	}
	s.change("POST", "k/reschedule", "")
	s.call("k", "add", "", "1")
	s.until("the status is clear", func() bool { return len(s.quarantined()) == 0 })
}

// Its caller opens it again each time, and another call reaches each new host first.
func poisonStream(s *poisonStory) {
	ref := s.client(s.dc).Actor("default", s.kind, "k")
	for range 2 {
		s.until("the actor is served", func() bool { return s.admitted("k", "get", "").Status == http.StatusOK })
		if _, err := ref.Stream(s.ctx, "crash", nil).Result(); err == nil {
			s.Fatal("the stream succeeded")
		}
	}
	s.expectQuarantined("k", "crash")
}

// The alarm is kept, and runs once a fix is deployed.
func poisonAlarm(s *poisonStory) {
	s.call("k", "remind", `{"name": "crash", "ms": 1000}`, "")
	s.expectQuarantined("k", "$alarm")
	s.host(s.next, s.dc, "BERTH_HOST_VERSION=2").await("rang crash")
}

func poisonMessage(s *poisonStory) {
	ada := s.visit("ada", 1)
	ada.say("crash")
	s.expectQuarantined("k", "$socket")
	ada.closes(websocket.StatusServiceRestart)
}

func poisonWake(s *poisonStory) {
	s.admitted("crash-on-wake", "add", "")
	s.expectQuarantined("crash-on-wake", "add")
}

func poisonDestroy(s *poisonStory) {
	s.call("crash-on-destroy", "add", "", "1")
	s.change("DELETE", "crash-on-destroy", "")
}
