package server

import (
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

type metrics struct {
	acknowledgedBytes     prometheus.Counter
	acknowledgementDelays prometheus.Histogram
	refusals              *prometheus.CounterVec
}

func newMetrics(registerer prometheus.Registerer, server *Server) *metrics {
	factory := promauto.With(registerer)
	for name, pool := range map[string]*memoryPool{
		"inline": server.inlinePool, "body": server.bodyPool, "download": server.downloadPool,
	} {
		factory.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "sketchmix_admitted_bytes", Help: "Bytes of the requests in progress, by memory pool.",
			ConstLabels: prometheus.Labels{"pool": name},
		}, pool.getUsedBytes)
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "sketchmix_sessions", Help: "Open studio sessions on this node."},
		func() float64 { return float64(server.balancer.getSessionCount()) })
	return &metrics{
		acknowledgedBytes: factory.NewCounter(prometheus.CounterOpts{
			Name: "sketchmix_acknowledged_bytes_total", Help: "Payload bytes that this node has received and acknowledged.",
		}),
		acknowledgementDelays: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "sketchmix_acknowledgement_seconds", Help: "Time from the last byte of a delta to its acknowledgement.",
			Buckets: prometheus.ExponentialBuckets(0.001, 2, 14),
		}),
		refusals: factory.NewCounterVec(prometheus.CounterOpts{Name: "sketchmix_refusals_total", Help: "Refused requests, by code."},
			[]string{"code"}),
	}
}

func (m *metrics) countAcknowledgement(sizeBytes int, startTime time.Time) {
	m.acknowledgedBytes.Add(float64(sizeBytes))
	m.acknowledgementDelays.Observe(time.Since(startTime).Seconds())
}

func (m *metrics) countRefusal(refusal *apiv1.Refusal) {
	m.refusals.WithLabelValues(strings.ToLower(strings.TrimPrefix(refusal.GetCode().String(), "REFUSAL_CODE_"))).Inc()
}
