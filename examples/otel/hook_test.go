package musterotel

import (
	"testing"

	"go.opentelemetry.io/otel/codes"
	"go.opentelemetry.io/otel/sdk/metric"
	"go.opentelemetry.io/otel/sdk/metric/metricdata"
	"go.opentelemetry.io/otel/sdk/trace"
	"go.opentelemetry.io/otel/sdk/trace/tracetest"

	"example.com/muster/client"
	"example.com/muster/client/clienttest"
)

func TestCommandsAreSpansUnderTheirCallersAndAreTimed(t *testing.T) {
	spans, reader := tracetest.NewSpanRecorder(), metric.NewManualReader()
	traces := trace.NewTracerProvider(trace.WithSpanProcessor(spans))
	options := clienttest.Start(t, 1).Options()
	var err error
	if options.Hook, err = Hook(traces, metric.NewMeterProvider(metric.WithReader(reader))); err != nil {
		t.Fatal(err)
	}
	c, err := client.Dial(t.Context(), options)
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()

	ctx, request := traces.Tracer("smf").Start(t.Context(), "attach")
	client.Bytes(c).Get(ctx, "absent")
	client.Bytes(c).Create(ctx, "pdu:1", "smf", nil, client.TTL(0)) // which is rejected
	for i, want := range []codes.Code{codes.Unset, codes.Error} {
		span := spans.Ended()[i]
		if span.Parent().SpanID() != request.SpanContext().SpanID() || span.Status().Code != want {
			t.Errorf("%s has the parent %v and the status %v", span.Name(), span.Parent().SpanID(), span.Status())
		}
	}
	var metrics metricdata.ResourceMetrics
	if err := reader.Collect(ctx, &metrics); err != nil {
		t.Fatal(err)
	}
	if series := metrics.ScopeMetrics[0].Metrics[0].Data.(metricdata.Histogram[float64]).DataPoints; len(series) != 2 {
		t.Errorf("the durations are %+v", series)
	}
}
