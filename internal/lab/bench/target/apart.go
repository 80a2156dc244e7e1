package target

import (
	"context"

	"example.com/muster/internal/lab/bench"
	"example.com/muster/internal/lab/bench/oracle"
)

// Apart returns a store for a second load through the same clients. It has keys and
// goroutines of its own, and each of its calls has the context that adapt returns.
func (f *Fleet) Apart(prefix string, adapt func(context.Context) context.Context) bench.Store {
	return &apart{Fleet: f, prefix: prefix, adapt: adapt, own: bench.Callers{Limit: f.callers.Limit}}
}

type apart struct {
	*Fleet
	prefix string
	adapt  func(context.Context) context.Context
	own    bench.Callers
}

func (a *apart) KeyPrefix(group int) string { return a.Fleet.KeyPrefix(group) + a.prefix }

func (a *apart) Open(config bench.ClientConfig) bench.Client {
	return a.own.Blocking(config, func(ctx context.Context, connection int, r *bench.Request) oracle.Answer {
		return perform(a.adapt(ctx), a.clients[connection], r)
	})
}
