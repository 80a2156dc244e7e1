package client_test

import (
	"crypto/rand"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"example.com/muster/client"
)

func TestAFenceSaysThatItsOwnerIsShutOutOnlyOnceEveryGroupHasDoneSo(t *testing.T) {
	t.Parallel()
	c, ctx, owner := connect(), t.Context(), rand.Text()
	defer c.Close()
	var told sync.Once
	must(c.Raw().FenceOwner(ctx, owner, client.Fencing{TTL: time.Hour}, func() {
		told.Do(func() {
			for i := range 32 {
				if _, err := client.Bytes(c).Create(ctx, fmt.Sprint(owner, i), owner, nil); !errors.Is(err, client.ErrFenced) {
					t.Errorf("a create gives %v", err)
				}
			}
		})
	}))
	told.Do(func() { t.Error("it never said so") })
}
