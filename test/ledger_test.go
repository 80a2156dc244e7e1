package test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"example.com/muster/internal/lab/rig"
)

// A ledger saves sessions through a stock cluster client, and can check that all are there.
type ledger struct {
	fleet    *rig.Fleet
	t        *testing.T
	client   *redis.ClusterClient
	versions []int64
}

func newLedger(t *testing.T, f *rig.Fleet) *ledger {
	homes := f.Config.Peers(0)
	trust, password := clientCredentials(t, f)
	client := redis.NewClusterClient(&redis.ClusterOptions{
		Addrs: homes[:], TLSConfig: trust, Password: password, ReadTimeout: 2 * time.Second, MaxRedirects: 1,
	})
	t.Cleanup(func() { client.Close() })
	return &ledger{fleet: f, t: t, client: client}
}

// finalErrors are the answers of writes that were judged, and failed.
var finalErrors = []string{"EXISTS", "FENCED", "CONFLICT", "REVOKED", "that is not a token"}

// do repeats a command until the store answers it. A write must carry an ID.
func (l *ledger) do(args ...any) *redis.Cmd {
	l.t.Helper()
	var cmd *redis.Cmd
	l.fleet.Await(fmt.Sprintf("%v %v is answered", args[0], args[1]), func() error {
		cmd = l.client.Do(l.t.Context(), args...)
		err := cmd.Err()
		if err == nil || err == redis.Nil || slices.ContainsFunc(finalErrors, func(word string) bool { return redis.HasErrorPrefix(err, word) }) {
			return nil
		}
		l.client.ReloadState(l.t.Context())
		return err
	})
	return cmd
}

func (l *ledger) save(sessions int) {
	l.t.Helper()
	for range sessions {
		key := fmt.Sprint("session:", len(l.versions))
		reply, err := l.do("SESSION.CREATE", key, "smf-1", "value of "+key, "ID", "first").Int64Slice()
		must(l.t, err)
		l.versions = append(l.versions, reply[0])
	}
}

func (l *ledger) verify() {
	l.t.Helper()
	for i, version := range l.versions {
		key := fmt.Sprint("session:", i)
		if reply, err := l.do("SESSION.GET", key).Slice(); err != nil || reply[0] != "value of "+key || reply[1] != version {
			l.t.Fatalf("%s was saved with version %d, but reads as %v, %v", key, version, reply, err)
		}
	}
}
