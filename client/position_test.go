package client_test

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/muster/client"
)

func TestAVoterWithoutPositionsIsUsedUnchecked(t *testing.T) {
	asUsual := func(send func() error) error { return send() }
	greeting := []mishap{asUsual, says(`ERR unknown subcommand "POSITIONS"`), asUsual}
	s := &stage{script: &script{command: "client", mishaps: slices.Repeat(greeting, 1000)}}
	store := client.Bytes(s.connect(t, client.Options{}))
	key := strings.ToLower(t.Name())
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	if _, err := store.Create(ctx, key, "smf", []byte("attached")); err != nil {
		t.Fatal(err)
	}
}
