//go:build full

package main_test

import (
	"context"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"
	"github.com/redis/rueidis"

	"example.com/muster/client"
	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
)

// With no passwords in the folder, the operator, the couriers and the sweepers must all log in as themselves.
func TestLimitedUsersInAFleetThatIsResizedWithNoPasswordInItsFolder(t *testing.T) {
	t.Parallel()
	f := rigtest.New(t, rig.Options{Groups: 3, Settings: fleet.Settings{ClientPassword: "required"}})
	ctx, cancel := context.WithTimeout(t.Context(), 4*f.Patience)
	defer cancel()
	addrs, passwords := f.Config.Voters[0], map[string]string{}
	for _, name := range []string{"smf", "amf"} {
		printed := strings.Fields(f.MustRun("user", "add", name, "--role", "write", "--prefix", name+":"))
		passwords[name] = printed[len(printed)-1]
	}
	must(t, os.Remove(f.Config.PasswordsPath()))
	startDaemon(t, f, "up", "--dir", f.Config.Dir)
	f.MustRun("status", "--wait", f.Patience.String())

	const each = 30
	stores := map[string]*client.Store[[]byte]{}
	for name, password := range passwords {
		c, err := client.Dial(ctx, client.Options{Addrs: addrs, Username: name, Password: password})
		must(t, err)
		defer c.Close()
		stores[name] = client.Bytes(c)
		for i := range each {
			_, err := stores[name].Create(ctx, fmt.Sprint(name, ":", i), "failed", []byte(name), client.Alias(fmt.Sprint(name, ":ip", i)))
			must(t, err)
		}
	}
	f.MustRun("resize", "--groups", "2")

	other, err := rueidis.NewClient(rueidis.ClientOption{InitAddress: addrs, Username: "amf", Password: passwords["amf"], DisableCache: true})
	must(t, err)
	defer other.Close()
	if value, err := other.Do(ctx, other.B().Get().Key("amf:0").Build()).ToString(); value != "amf" {
		t.Errorf("rueidis read %q: %v", value, err)
	}
	if err := other.Do(ctx, other.B().Get().Key("smf:0").Build()).Error(); err == nil || !strings.HasPrefix(err.Error(), "NOPERM") {
		t.Errorf("rueidis read another user's key: %v", err)
	}

	taken, err := stores["smf"].TakeOver(ctx, client.Filter{Owner: "failed"}, func(client.Info) string { return "heir" })
	if err != nil || len(taken) != each {
		t.Fatalf("took over %d sessions: %v", len(taken), err)
	}
	for _, session := range taken {
		deletion := stores["smf"].Transaction()
		deletion.Delete(session.Key, session.Fence)
		_, err := deletion.Commit(ctx)
		must(t, err)
	}

	stock := redis.NewClusterClient(&redis.ClusterOptions{Addrs: addrs, Username: "smf", Password: passwords["smf"]})
	defer stock.Close()
	for i := range each {
		f.Await("the sweepers release every alias", func() error {
			if err := stock.Do(ctx, "ALIAS.GET", fmt.Sprint("smf:ip", i)).Err(); err != redis.Nil {
				return fmt.Errorf("alias %d is reserved (%v)", i, err)
			}
			return nil
		})
	}
}
