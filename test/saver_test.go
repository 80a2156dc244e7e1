package test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/store/writeid"
)

// A saver saves sessions through a stock cluster client, and can check that all are there.
type saver struct {
	fleet    *rig.Fleet
	t        *testing.T
	client   *redis.ClusterClient
	versions []int64
}

func newSaver(t *testing.T, f *rig.Fleet) *saver {
	homes := f.Config.Peers(0)
	trust, password := clientCredentials(t, f)
	client := redis.NewClusterClient(&redis.ClusterOptions{
		Addrs: homes, TLSConfig: trust, Password: password, ReadTimeout: 2 * time.Second, MaxRedirects: 1,
	})
	t.Cleanup(func() { client.Close() })
	return &saver{fleet: f, t: t, client: client}
}

// finalErrors are the answers of writes that were judged, and failed.
var finalErrors = []string{"EXISTS", "FENCED", "CONFLICT", "REVOKED", "TOOLATE", "the ID", "that is not a token"}

// do repeats a command until the store answers it. A write must carry an ID.
func (s *saver) do(args ...any) *redis.Cmd {
	s.t.Helper()
	var cmd *redis.Cmd
	s.fleet.Await(fmt.Sprintf("%v %v is answered", args[0], args[1]), func() error {
		cmd = s.client.Do(s.t.Context(), args...)
		err := cmd.Err()
		if err == nil || err == redis.Nil || slices.ContainsFunc(finalErrors, func(word string) bool { return redis.HasErrorPrefix(err, word) }) {
			return nil
		}
		s.client.ReloadState(s.t.Context())
		return err
	})
	return cmd
}

func (s *saver) save(sessions int) {
	s.t.Helper()
	for range sessions {
		key := fmt.Sprint("session:", len(s.versions))
		reply, err := s.do("SESSION.CREATE", key, "smf-1", "value of "+key, "ID", writeid.New()).Int64Slice()
		must(s.t, err)
		s.versions = append(s.versions, reply[0])
	}
}

func (s *saver) verify() {
	s.t.Helper()
	for i, version := range s.versions {
		key := fmt.Sprint("session:", i)
		if reply, err := s.do("SESSION.GET", key).Slice(); err != nil || reply[0] != "value of "+key || reply[1] != version {
			s.t.Fatalf("%s was saved with version %d, but reads as %v, %v", key, version, reply, err)
		}
	}
}
