//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"sync"
	"sync/atomic"
	"time"

	"berth.dev/berth/client"
)

// subjects has twenty callers write to one actor for 6 s, through a client that is given one token and then another.
// It prints how many calls succeeded, how many failed in doubt, and how often it was asked for a token.
func subjects(nodes []string, key string, tokens []string) {
	var asked, served, doubted atomic.Int64
	c, err := client.Dial(context.Background(), client.Config{Nodes: nodes,
		Token: func(context.Context) (string, error) { return tokens[min(asked.Add(1)-1, 1)], nil }})
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()
	var callers sync.WaitGroup
	end := time.Now().Add(6 * time.Second)
	for range 20 {
		callers.Go(func() {
			for time.Now().Before(end) {
				if _, err := c.Actor("default", "a", key).Call(context.Background(), "add", []byte("{}")); err == nil {
					served.Add(1)
				} else if e, failed := errors.AsType[*client.Error](err); failed && e.Maybe {
					doubted.Add(1)
				}
			}
		})
	}
	callers.Wait()
	fmt.Println(served.Load(), doubted.Load(), asked.Load())
}
