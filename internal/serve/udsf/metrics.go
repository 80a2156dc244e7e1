package udsf

import (
	"net/http"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"example.com/muster/internal/serve/udsf/outbox"
	"example.com/muster/internal/serve/web"
)

type metrics struct {
	registry                         *prometheus.Registry
	requests, notices, lost, dropped *prometheus.CounterVec
	seconds                          *prometheus.HistogramVec
	registered                       prometheus.Gauge
}

func newMetrics(g *Gateway) *metrics {
	m := &metrics{registry: prometheus.NewRegistry()}
	m.registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	add := promauto.With(prometheus.WrapRegistererWithPrefix("muster_udsf_", m.registry))
	counter := func(name, help string, labels ...string) *prometheus.CounterVec {
		return add.NewCounterVec(prometheus.CounterOpts{Name: name, Help: help}, labels)
	}
	m.requests = counter("requests_total", "Requests answered.", "operation", "status")
	m.notices = counter("notices_total", "Notices that were delivered, or parked for another attempt.", "outcome")
	m.lost = counter("notices_lost_total", "Notices that will never be delivered.", "reason")
	for _, reason := range []string{missed, unreadable, outbox.Refused, outbox.Full, outbox.Expired} {
		m.lost.WithLabelValues(reason)
	}
	m.dropped = counter("dropped_total", "Connections and requests that the gateway ended.", "reason")
	for _, reason := range web.Reasons {
		m.dropped.WithLabelValues(reason)
	}
	m.seconds = add.NewHistogramVec(prometheus.HistogramOpts{
		Name: "request_seconds", Help: "Time from a request's headers until its reply is ready.", Buckets: prometheus.ExponentialBuckets(0.00025, 2, 16),
	}, []string{"operation"})
	m.registered = add.NewGauge(prometheus.GaugeOpts{Name: "registered", Help: "Whether the NRF has this gateway's profile."})
	add.NewGaugeFunc(prometheus.GaugeOpts{Name: "requests_in_progress", Help: "Requests that --max-requests bounds."},
		func() float64 { return float64(g.gate.Requests()) })
	add.NewCounterFunc(prometheus.CounterOpts{Name: "losses_total", Help: "Times that acknowledged writes were found to be lost."},
		func() float64 { return float64(g.Fleet.Stats().Losses) })
	return m
}

func (m *metrics) observe(operation string, status int, took time.Duration) {
	m.requests.WithLabelValues(operation, strconv.Itoa(status)).Inc()
	m.seconds.WithLabelValues(operation).Observe(took.Seconds())
}

func (m *metrics) countNotice(outcome string) { m.notices.WithLabelValues(outcome).Inc() }

func (m *metrics) countDrop(reason string) { m.dropped.WithLabelValues(reason).Inc() }

// Monitor serves /metrics and /livez.
func (g *Gateway) Monitor() http.Handler {
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(g.metrics.registry, promhttp.HandlerOpts{MaxRequestsInFlight: 4}))
	mux.HandleFunc("GET /livez", func(http.ResponseWriter, *http.Request) {})
	return mux
}
