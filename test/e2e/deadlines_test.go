package e2e

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"syscall"
	"testing"
	"time"

	"berth.dev/berth/client"
)

const (
	shortTimeout = 300 * time.Millisecond
	// pastDeadline is how long a process stays frozen after its callers have given up.
	pastDeadline = 500 * time.Millisecond
	// afterThaw is how long an abandoned request is given to take effect. Nothing announces that one has been dropped.
	afterThaw = 2 * time.Second
)

func TestAnAbandonedRequestNeverStarts(t *testing.T) {
	w := start(t, 3)
	w.abandonAtOneNode()
	w.abandonAtEveryHop()
}

// abandon sends a request with a short timeout, and hangs up soon after that has passed. It reports whether it succeeded.
func abandon(c *http.Client, method, url string) bool {
	ctx, cancel := context.WithTimeout(context.Background(), shortTimeout+100*time.Millisecond)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, method, url, nil)
	if err != nil {
		panic(err)
	}
	request.Header.Set("Berth-Timeout-Ms", fmt.Sprint(shortTimeout.Milliseconds()))
	response, err := c.Do(request)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	return response.StatusCode < http.StatusBadRequest
}

func inParallel(n int, step func(i int)) {
	var all sync.WaitGroup
	for i := range n {
		all.Go(func() { step(i) })
	}
	all.Wait()
}

// abandonAtOneNode has callers give up on a frozen node, retry at another, and destroy their actors. No key may come back.
func (w *world) abandonAtOneNode() {
	const keys = 48
	frozen := w.processes("node", usEast)[0]
	key := func(i int) string { return fmt.Sprint("abandoned-", i) }
	// Half of the requests wait on connections that the node has accepted, and half in its accept backlog.
	callers := make([]*http.Client, keys)
	for i := range callers {
		callers[i] = &http.Client{Transport: new(http.Transport)}
		if i%2 == 0 {
			response, err := callers[i].Head(frozen.URL + "/healthz")
			w.must(err)
			w.must(response.Body.Close())
		}
	}

	w.each(w.Pause, frozen)
	inParallel(keys, func(i int) {
		url := frozen.URL + "/v1/namespaces/default/actors/counter/" + key(i)
		if i%3 == 0 {
			abandon(callers[i], "PUT", url)
		} else {
			abandon(callers[i], "POST", url+"/call/add")
		}
	})
	inParallel(keys, func(i int) {
		id := w.add(usEast, key(i), 1).ID
		w.do(http.StatusOK, usEast, "DELETE", key(i), "", "Berth-Actor-Id", id)
	})
	w.each(w.Resume, frozen)
	w.ready(frozen)
	time.Sleep(afterThaw)

	back := 0
	for i := range keys {
		var a answer
		w.until("the lookup is answered", func() bool {
			a = w.once(usEast, "GET", key(i)+"?consistent=true", "")
			return !a.Retryable
		})
		if a.Status != http.StatusNotFound {
			back++
		}
	}
	if back > 0 {
		w.Errorf("%d of %d destroyed keys came back", back, keys)
	}
}

// abandonAtEveryHop freezes all nodes of a datacenter, too briefly for its connections to close. Requests wait in them
// for a gateway and for a leader.
func (w *world) abandonAtEveryHop() {
	const each = 8
	home, elsewhere := w.client(usWest), w.processes("node", usEast)[1].URL+"/v1/namespaces/default/actors/counter/"
	native := func(op client.Op) func(string) bool {
		return func(key string) bool {
			ctx, cancel := context.WithTimeout(w.ctx, shortTimeout)
			defer cancel()
			_, err := home.Actor("default", "counter", key).Do(ctx, client.Request{Op: op, Method: "add"})
			return err == nil
		}
	}
	ways := map[string]func(key string) bool{
		"native-call":    native(client.OpCall),
		"remote-call":    func(key string) bool { return abandon(http.DefaultClient, "POST", elsewhere+key+"/call/add") },
		"remote-destroy": func(key string) bool { return abandon(http.DefaultClient, "DELETE", elsewhere+key) },
	}
	var keys []string
	var sends []func(string) bool
	for name, send := range ways {
		for i := range each {
			keys, sends = append(keys, fmt.Sprint(name, "-", i)), append(sends, send)
		}
	}
	inParallel(len(keys), func(i int) {
		w.add(usWest, keys[i], 1)
		w.do(http.StatusOK, usEast, "POST", keys[i]+"/call/get", "")
	})

	nodes := w.processes("node", usWest)
	w.each(w.Pause, nodes...)
	inParallel(len(keys), func(i int) {
		if sends[i](keys[i]) {
			w.Errorf("%s was answered by a frozen datacenter", keys[i])
		}
	})
	time.Sleep(pastDeadline)
	w.each(w.Resume, nodes...)
	w.ready(nodes...)
	time.Sleep(afterThaw)

	for _, key := range keys {
		if a := w.do(http.StatusOK, usWest, "POST", key+"/call/get", ""); a.Count != 1 {
			w.Errorf("%s took effect after its deadline: the count is %d", key, a.Count)
		}
	}
}

// A call whose deadline passes in a frozen host's socket does not run, though the host still has its lease when it thaws.
func tellAbandon(s *story) {
	s.call("k", "add", "", "1")
	s.first.freeze()
	abandon(http.DefaultClient, "POST", s.url("k")+"/call/add")
	time.Sleep(pastDeadline)
	s.first.signal(syscall.SIGCONT)
	s.call("k", "add", "", "2")
}
