package client_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"example.com/muster/client"
)

func TestAVoterWithoutPositionsIsUsedUnchecked(t *testing.T) {
	older := says(`ERR unknown subcommand "POSITIONS"`)
	s := &stage{script: &script{command: "client", with: "POSITIONS", mishaps: []mishap{older}, endless: true}}
	store := client.Bytes(s.connect(t, client.Options{}))
	key := strings.ToLower(t.Name())
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	if _, err := store.Create(ctx, key, "smf", []byte("attached")); err != nil {
		t.Fatal(err)
	}
}
