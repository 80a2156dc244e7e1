package proxy

import (
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"example.com/muster/client"
)

const metricPrefix = "muster_proxy_"

type metrics struct {
	registry                     *prometheus.Registry
	commands, errors, closed     *prometheus.CounterVec
	unknown, unavailable, losses prometheus.Counter
	resent                       prometheus.Counter
	seconds                      *prometheus.HistogramVec
}

func newMetrics(s *Server) *metrics {
	m := &metrics{registry: prometheus.NewRegistry()}
	m.registry.MustRegister(collectors.NewGoCollector())
	m.registry.MustRegister(collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	add := promauto.With(m.registry)
	counter := func(name, help string) prometheus.CounterOpts {
		return prometheus.CounterOpts{Name: metricPrefix + name, Help: help}
	}
	m.commands = add.NewCounterVec(counter("commands_total", "Commands received."), []string{"command"})
	m.errors = add.NewCounterVec(counter("error_replies_total", "Error replies from the fleet."), []string{"word"})
	m.closed = add.NewCounterVec(counter("closed_total", "Connections that the proxy ended."), []string{"reason"})
	m.unknown = add.NewCounter(counter("unknown_commands_total", "Commands that the proxy does not have."))
	m.unavailable = add.NewCounter(counter("unavailable_total", "Commands that no leader would take in time."))
	m.resent = add.NewCounter(counter("resent_total", "Writes that were refused because a library may have sent them again."))
	m.losses = add.NewCounter(counter("losses_total", "Times that acknowledged writes were found to be lost."))
	m.seconds = add.NewHistogramVec(prometheus.HistogramOpts{
		Name: metricPrefix + "command_seconds", Help: "Time from reading a command on keys until its reply is ready.",
		Buckets: prometheus.ExponentialBuckets(0.00025, 2, 16),
	}, []string{"kind"})
	add.NewGaugeFunc(prometheus.GaugeOpts{Name: metricPrefix + "connections", Help: "Programs' connections."},
		func() float64 { return float64(s.connectionCount()) })
	add.NewGaugeFunc(
		prometheus.GaugeOpts{Name: metricPrefix + "buffered_bytes", Help: "Unread replies and unfinished commands."},
		func() float64 { return float64(s.buffered.Load()) })
	for _, why := range [...]reason{tooManyClients, otherUser, unknownOutcome, outOfMemory, notReading, badProtocol} {
		m.closed.WithLabelValues(why.label)
	}
	return m
}

// Handler serves /metrics, with the counters of the client behind the proxy, and /livez. Call it once.
func (s *Server) Handler(stats func() client.Stats) http.Handler {
	add := promauto.With(s.metrics.registry)
	add.NewCounterFunc(
		prometheus.CounterOpts{Name: metricPrefix + "retries_total", Help: "Attempts other than a command's first."},
		func() float64 { return float64(stats().Retries) })
	add.NewCounterFunc(
		prometheus.CounterOpts{Name: metricPrefix + "leader_changes_total", Help: "Turns from one voter to another."},
		func() float64 { return float64(stats().LeaderChanges) })
	add.NewGaugeFunc(
		prometheus.GaugeOpts{Name: metricPrefix + "detours", Help: "Leaders that are reached only through a follower."},
		func() float64 { return float64(stats().Detours) })
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(s.metrics.registry, promhttp.HandlerOpts{MaxRequestsInFlight: 4}))
	mux.HandleFunc("GET /livez", func(http.ResponseWriter, *http.Request) {})
	return mux
}
