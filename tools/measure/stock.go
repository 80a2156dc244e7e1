package main

import (
	"context"
	"os"
	"strconv"
	"strings"

	"github.com/redis/rueidis"

	"example.com/muster/internal/bench"
	"example.com/muster/internal/bench/ledger"
)

// stockCmd is a trial for journal/load-generator.md: the generator over a stock client, reads and updates only.
type stockCmd struct{ loadCmd }

func (c *stockCmd) Run(l *lab) error {
	client, err := rueidis.NewClient(rueidis.ClientOption{InitAddress: []string{l.Config.Addr(0, 0)}, DisableCache: true})
	l.must(err)
	defer client.Close()
	c.Handovers, c.Creates, c.Deletes, c.Expiries = 0, 0, 0, 0
	result, err := bench.Run(l.ctx, stockStore{l.store, client}, c.Load, c.Plan, l.progress)
	l.must(err)
	result.Print(os.Stdout)
	return result.Check.Err()
}

type stockStore struct {
	bench.Store
	client rueidis.Client
}

func (s stockStore) Open(config bench.ClientConfig) bench.Client {
	return &stockClient{client: s.client, deliver: config.Deliver}
}

// stockClient makes one DoMulti of each tick's requests, which is the library's cheapest way.
type stockClient struct {
	client   rueidis.Client
	deliver  func([]ledger.Answer)
	commands []rueidis.Completed
	answers  []ledger.Answer
}

func (c *stockClient) Room() bool { return true }
func (c *stockClient) Close()     {}

func (c *stockClient) Send(r *bench.Request) {
	name, args := "SESSION.GET", []string(nil)
	if r.Kind != ledger.Read {
		name, args = "SESSION.UPDATE", []string{strconv.FormatUint(r.Fence, 10), string(r.Value), "ID", strconv.FormatUint(r.Stamp, 16)}
	}
	if r.Kind == ledger.Create {
		name, args[0] = "SESSION.CREATE", "amf-0"
	}
	c.commands = append(c.commands, c.client.B().Arbitrary(name).Keys(string(r.Name)).Args(args...).Build())
	c.answers = append(c.answers, ledger.Answer{Ticket: r.Ticket, Outcome: ledger.Unknown})
}

func (c *stockClient) Flush() {
	commands, answers := c.commands, c.answers
	if c.commands, c.answers = nil, nil; len(commands) == 0 {
		return
	}
	go func() {
		for i, result := range c.client.DoMulti(context.Background(), commands...) {
			number := func(m rueidis.RedisMessage) uint64 { n, _ := m.AsUint64(); return n }
			switch parts, err := result.ToArray(); {
			case rueidis.IsRedisNil(err):
				answers[i].Outcome = ledger.Absent
			case err != nil && strings.HasPrefix(err.Error(), "TRYAGAIN"):
				answers[i].Outcome = ledger.TryAgain
			case len(parts) == 2:
				answers[i].Outcome, answers[i].Version, answers[i].Fence = ledger.Saved, number(parts[0]), number(parts[1])
			case len(parts) == 5:
				answers[i].Outcome, answers[i].Version, answers[i].Fence = ledger.Found, number(parts[1]), number(parts[3])
				answers[i].Value, _ = parts[0].AsBytes()
			}
		}
		c.deliver(answers)
	}()
}
