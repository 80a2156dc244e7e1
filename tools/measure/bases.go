package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strconv"
	"strings"

	"github.com/redis/go-redis/v9"
	"github.com/redis/go-redis/v9/logging"
	"github.com/redis/go-redis/v9/maintnotifications"
	"github.com/redis/rueidis"

	"example.com/muster/client"
	"example.com/muster/internal/bench"
	"example.com/muster/internal/bench/driver"
	"example.com/muster/internal/bench/ledger"
	"example.com/muster/internal/bench/target"
	"example.com/muster/internal/fleet"
)

// The candidates for the Go client's base, each under the same generator and checker.
// They send the commands that the client sends, with none of its retry logic on top.

// base is a fleet that is reached through something other than the shipped client.
type base struct {
	bench.Store
	open func(bench.ClientConfig) bench.Client
}

func (b base) Open(config bench.ClientConfig) bench.Client { return b.open(config) }

func (l *lab) through(name string, shipped bench.Store, load bench.Load) bench.Store {
	addr := l.Config.Addr(0, 0)
	tls, password, err := l.Config.ClientCredentials(fleet.HostOf(addr))
	l.Must(err)
	var do func(context.Context, []string) (any, error)
	switch name {
	case "shipped":
		return shipped
	case "netpoll": // the shipped client, with connections that its poller does not recognize
		store, err := target.Dial(l.Ctx, l.Config, load, func(o *client.Options) {
			o.Dialer = func(ctx context.Context, network, addr string) (net.Conn, error) {
				conn, err := new(net.Dialer).DialContext(ctx, network, addr)
				return struct{ net.Conn }{conn}, err
			}
		})
		l.Must(err)
		return store
	case "driver":
		return base{shipped, driver.New(l.Config).Open}
	case "rueidis", "rueidis-delay":
		options := rueidis.ClientOption{
			InitAddress: []string{addr}, TLSConfig: tls, Password: password,
			DisableCache: true, DisableRetry: true, AlwaysPipelining: true, PipelineMultiplex: -1, RingScaleEachConn: 12,
		}
		if name == "rueidis-delay" {
			options.MaxFlushDelay = 500_000
		}
		c, err := rueidis.NewClient(options)
		l.Must(err)
		do = func(ctx context.Context, words []string) (any, error) {
			reply, err := c.Do(ctx, c.B().Arbitrary(words[0]).Keys(words[1]).Args(words[2:]...).Build()).ToAny()
			if rueidis.IsRedisNil(err) {
				err = redis.Nil
			}
			return reply, err
		}
	default:
		logging.Disable()
		c := redis.NewClusterClient(&redis.ClusterOptions{
			Addrs: []string{addr}, TLSConfig: tls, Password: password, PoolSize: 64, ContextTimeoutEnabled: true,
			Protocol: 2, DisableIdentity: true, DisableRoutingPolicies: true,
			MaintNotificationsConfig: &maintnotifications.Config{Mode: maintnotifications.ModeDisabled},
		})
		process := c.Process
		if name == "go-redis-auto" {
			pipeliner, err := c.AutoPipeline()
			l.Must(err)
			process = pipeliner.Process
		}
		do = func(ctx context.Context, words []string) (any, error) {
			args := make([]any, len(words))
			for i, word := range words {
				args[i] = word
			}
			cmd := redis.NewCmd(ctx, args...)
			cmd.SetFirstKeyPos(1)
			process(ctx, cmd)
			return cmd.Result()
		}
	}
	callers := &bench.Callers{Limit: int64(load.Callers)}
	return base{shipped, func(config bench.ClientConfig) bench.Client {
		return callers.Blocking(config, func(ctx context.Context, _ int, r *bench.Request) ledger.Answer {
			return answerOf(do(ctx, wordsOf(r)))
		})
	}}
}

func wordsOf(r *bench.Request) []string {
	key := string(r.Name)
	if r.Kind == ledger.Read {
		return []string{"SESSION.DESCRIBE", key}
	}
	fence, value := strconv.FormatUint(r.Fence, 10), string(r.Value)
	owner, id := "amf-"+strconv.Itoa(int(r.Owner)), strconv.FormatUint(r.Stamp, 16)
	switch r.Kind {
	case ledger.Create:
		return []string{"SESSION.CREATE", key, owner, value, "ID", id}
	case ledger.Update:
		return []string{"SESSION.UPDATE", key, fence, value, "ID", id}
	case ledger.Expire:
		return []string{"SESSION.UPDATE", key, fence, value, "TTL", fmt.Sprint(r.TTL.Milliseconds()), "ID", id}
	case ledger.Handover:
		return []string{"SESSION.HANDOVER", key, fence, owner, "VALUE", value, "ID", id}
	default:
		return []string{"SESSION.DELETE", key, fence, "ID", id}
	}
}

var unmet = map[string]ledger.Outcome{"EXISTS": ledger.Exists, "NOTFOUND": ledger.NotFound, "FENCED": ledger.Fenced}

func answerOf(reply any, err error) ledger.Answer {
	if errors.Is(err, redis.Nil) {
		return ledger.Answer{Outcome: ledger.Absent}
	} else if err != nil {
		word, _, _ := strings.Cut(err.Error(), " ")
		if outcome, ok := unmet[word]; ok {
			return ledger.Answer{Outcome: outcome}
		}
		return ledger.Answer{Outcome: ledger.Unknown}
	}
	f := reply.([]any)
	if len(f) == 2 {
		return ledger.Answer{Outcome: ledger.Saved, Version: uint64(f[0].(int64)), Fence: uint64(f[1].(int64))}
	}
	owner, _ := strconv.Atoi(strings.TrimPrefix(f[3].(string), "amf-"))
	return ledger.Answer{
		Outcome: ledger.Found, Value: []byte(f[1].(string)), Version: uint64(f[2].(int64)),
		Owner: ledger.Owner(owner), Fence: uint64(f[4].(int64)), Expires: f[5].(int64) >= 0,
	}
}
