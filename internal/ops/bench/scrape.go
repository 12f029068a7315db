package bench

import (
	"bufio"
	"context"
	"net/http"
	"strconv"
	"strings"
	"sync"

	"berth.dev/berth/internal/net/bearer"
	"berth.dev/berth/internal/ops/dev"
	"berth.dev/berth/internal/ops/provision"
)

// metrics are a process's figures, each by its name and any labels.
type metrics map[string]float64

func metricsURL(p dev.Process) string {
	switch {
	case p.Role == provision.RoleNode:
		return p.URL + "/metrics"
	case p.Metrics != "":
		return strings.TrimSuffix(p.Metrics, "/metrics") + "/metrics"
	}
	return ""
}

func scrape(ctx context.Context, url string, tokens *bearer.Keeper) (metrics, error) {
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	if err := tokens.Authorize(req); err != nil {
		return nil, err
	}
	req.Header.Set("Accept-Encoding", "identity") // compressing would cost the node that is being measured more than the scrape does
	resp, err := http.DefaultClient.Do(req)
	if err != nil {
		return nil, err
	}
	defer func() { _ = resp.Body.Close() }()
	values, lines := metrics{}, bufio.NewScanner(resp.Body)
	for lines.Scan() {
		line := lines.Text()
		if gap := strings.LastIndexByte(line, ' '); gap > 0 && line[0] != '#' {
			if values[line[:gap]], err = strconv.ParseFloat(line[gap+1:], 64); err != nil {
				return nil, err
			}
		}
	}
	return values, lines.Err()
}

// scrapeAll returns the metrics of those processes that answer in time, in the same order, and nil for the rest.
func (t *target) scrapeAll(ctx context.Context, processes []dev.Process) []metrics {
	ctx, cancel := context.WithTimeout(ctx, meterEvery)
	defer cancel()
	all := make([]metrics, len(processes))
	var scrapers sync.WaitGroup
	for i, p := range processes {
		scrapers.Go(func() { all[i], _ = scrape(ctx, metricsURL(p), t.tokensFor(p)) })
	}
	scrapers.Wait()
	return all
}
