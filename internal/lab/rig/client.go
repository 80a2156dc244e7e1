package rig

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/redis/go-redis/v9"

	"example.com/muster/internal/operate/admin"
)

// NewClientIsServed is the condition that a client which has just started, and
// knows only one address, can write in a group by following redirects.
func (f *Fleet) NewClientIsServed(addr string, group int) func() error {
	const mostRedirects = 5
	key := "{" + admin.OwnersOf(context.Background(), f.Config).Tags()[group] + "}new-client"
	return func() error {
		asked := []string{addr}
		for {
			err := f.send(asked[len(asked)-1], "SET", key, "served")
			if err == nil {
				return nil
			}
			words := strings.Fields(err.Error())
			if words[0] != "MOVED" || len(asked) > mostRedirects {
				return fmt.Errorf("asking %s: %w", strings.Join(asked, ", then "), err)
			}
			asked = append(asked, words[2])
		}
	}
}

// send sends one command on a new connection.
func (f *Fleet) send(addr string, command ...any) error {
	host, _, _ := strings.Cut(addr, ":")
	trust, password, err := f.Config.ClientCredentials(host)
	if err != nil {
		return err
	}
	client := redis.NewClient(&redis.Options{
		Addr: addr, TLSConfig: trust, Password: password, DialTimeout: 2 * time.Second, DialerRetries: 1, MaxRetries: -1,
	})
	defer client.Close()
	return client.Do(f.t.Context(), command...).Err()
}
