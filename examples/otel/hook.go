// Package musterotel shows how to report the Go client's commands to OpenTelemetry. Copy it, and then:
//
//	hook, err := musterotel.Hook(otel.GetTracerProvider(), otel.GetMeterProvider())
//	c, err := client.Dial(ctx, client.Options{Addrs: addrs, Hook: hook})
package musterotel

import (
	"context"
	"errors"

	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/codes"
	"go.opentelemetry.io/otel/metric"
	"go.opentelemetry.io/otel/trace"

	"example.com/muster/client"
)

// Hook makes a span of each command, under its caller's, and records
// its duration. It leaves out keys, which as a rule identify a subscriber.
func Hook(traces trace.TracerProvider, metrics metric.MeterProvider) (client.Hook, error) {
	const scope = "example.com/muster/client"
	tracer := traces.Tracer(scope)
	durations, err := metrics.Meter(scope).Float64Histogram("db.client.operation.duration", metric.WithUnit("s"),
		metric.WithExplicitBucketBoundaries(.001, .002, .005, .01, .015, .025, .05, .1, .25, .5, 1, 5))
	if err != nil {
		return nil, err
	}
	return func(ctx context.Context, c client.Command) func(client.Result) {
		ctx, span := tracer.Start(ctx, c.Name, trace.WithSpanKind(trace.SpanKindClient))
		return func(r client.Result) {
			defer span.End()
			labels := []attribute.KeyValue{
				attribute.String("db.system.name", "muster"), attribute.String("db.operation.name", c.Name),
			}
			if kind := fault(r.Err); kind != "" {
				labels = append(labels, attribute.String("error.type", kind))
				span.SetStatus(codes.Error, kind)
			}
			durations.Record(ctx, r.Duration.Seconds(), metric.WithAttributes(labels...))
			span.SetAttributes(append(labels, attribute.String("server.address", r.Addr),
				attribute.Int("muster.group", r.Group), attribute.Int("muster.attempts", r.Attempts))...)
		}
	}, nil
}

// fault names an error that an operator should see. A failed condition,
// such as ErrNotFound, is an answer, and a cancelled read is no longer wanted.
func fault(err error) string {
	switch {
	case errors.Is(err, client.ErrLost):
		return "lost"
	case errors.Is(err, client.ErrUnknown):
		return "unknown"
	case errors.Is(err, context.Canceled):
		return ""
	case errors.Is(err, client.ErrOverloaded):
		return "overloaded"
	case errors.Is(err, client.ErrUnavailable):
		return "unavailable"
	case errors.Is(err, client.ErrFull):
		return "full"
	case errors.Is(err, client.ErrRejected):
		return "rejected"
	}
	return ""
}
