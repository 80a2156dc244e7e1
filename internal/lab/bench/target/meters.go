package target

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/bench"
)

const (
	// meterTimeout bounds a reading of one voter's metrics.
	meterTimeout = 2 * time.Second
	// metersAtOnce bounds the voters being read.
	metersAtOnce = 40
)

// Usage implements bench.Store. It asks the voters that the client knows of. Each witness counts with one group.
func (f *Fleet) Usage(ctx context.Context, groups []int) map[string]bench.Usage {
	var addrs []string
	for _, group := range groups {
		addrs = append(addrs, f.clients[0].Voters(f.prefixes[group])...)
		for w := group; w < len(f.config.WitnessVoters); w += len(f.prefixes) {
			addrs = append(addrs, f.config.WitnessVoters[w]...)
		}
	}
	usage := map[string]bench.Usage{}
	var mu sync.Mutex
	var readers errgroup.Group
	readers.SetLimit(metersAtOnce)
	for _, addr := range addrs {
		readers.Go(func() error {
			metrics, err := f.metrics(ctx, addr)
			mu.Lock()
			defer mu.Unlock()
			usage[addr] = bench.Usage{
				CPU:          time.Duration(metrics["process_cpu_seconds_total"] * float64(time.Second)),
				PrivateBytes: int64(metrics["muster_private_memory_bytes"]),
				Elections:    int64(metrics["muster_elections_total"]),
				Unread:       err != nil,
			}
			return nil
		})
	}
	_ = readers.Wait()
	return usage
}

// metrics returns a voter's metrics by name, without their labels.
func (f *Fleet) metrics(ctx context.Context, addr string) (map[string]float64, error) {
	scheme := "http://"
	if f.options.TLS != nil {
		scheme = "https://"
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, scheme+fleet.HTTPAddr(addr)+"/metrics", nil)
	if err != nil {
		return nil, err
	}
	if f.options.Password != "" {
		request = adminapi.WithLogin(request, fleet.Login{User: f.options.Username, Password: f.options.Password})
	}
	response, err := f.http.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s: %s", request.URL, response.Status)
	}
	return ParseMetrics(response.Body)
}

// ParseMetrics returns metrics by name. Of those that differ only in their labels, it keeps the last.
func ParseMetrics(text io.Reader) (map[string]float64, error) {
	metrics, lines := map[string]float64{}, bufio.NewScanner(text)
	for lines.Scan() {
		if line := lines.Text(); !strings.HasPrefix(line, "#") && strings.Contains(line, " ") {
			value, _ := strconv.ParseFloat(line[strings.LastIndexByte(line, ' ')+1:], 64)
			metrics[line[:strings.IndexAny(line, "{ ")]] = value
		}
	}
	return metrics, lines.Err()
}
