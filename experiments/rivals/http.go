package main

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"time"

	"berth.dev/berth/internal/ops/bench/testactor"
)

const actorsPath = "/v1/namespaces/" + testactor.Namespace + "/actors/" + testactor.Name + "/"

// overHTTP calls any of the servers by Berth's HTTP contract, on plain HTTP/1.1 connections that it keeps open.
func overHTTP(urls []string, callers int) (call caller, hangUp func()) {
	transport := &http.Transport{MaxIdleConnsPerHost: callers, DisableCompression: true, ResponseHeaderTimeout: patience}
	return func(ctx context.Context, s *subject, method string, body []byte) ([]byte, error) {
		url := urls[rand.IntN(len(urls))] + actorsPath + s.key + "/call/" + method
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(body))
		if err != nil {
			return nil, err
		}
		response, err := transport.RoundTrip(request)
		if err != nil {
			return nil, err
		}
		defer response.Body.Close()
		reply, err := io.ReadAll(response.Body)
		if response.StatusCode != http.StatusOK {
			return nil, fmt.Errorf("%s: %s", response.Status, reply)
		}
		return reply, err
	}, transport.CloseIdleConnections
}

// patience is how long a caller waits where nothing else bounds it. It outlasts Berth's own limit.
const patience = 15 * time.Second
