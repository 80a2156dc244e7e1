//go:build full

package client_test

import (
	"errors"
	"testing"

	"example.com/muster/client"
	"example.com/muster/internal/store/writeid"
)

// NEEDS is not remembered, so it says nothing of an attempt that is still on its way.
func TestAPutStaysInDoubtAfterNeeds(t *testing.T) {
	needs, full := says("NEEDS x"), says("OOM x")
	for name, c := range map[string]struct {
		mishaps []mishap
		want    error
	}{
		"lost, then applied": {[]mishap{lostReply, needs, lostReply}, nil},
		"lost, then full":    {[]mishap{lostReply, needs, full}, client.ErrUnknown},
		"just full":          {[]mishap{needs, full}, client.ErrFull},
	} {
		t.Run(name, func(t *testing.T) {
			caller := (&stage{script: &script{command: "session.put", mishaps: c.mishaps}}).connect(t, patient)
			_, created, err := client.Bytes(caller).Put(t.Context(), t.Name(), nil, client.LookupTag("test", t.Name()))
			if !errors.Is(err, c.want) || created != (c.want == nil) || c.want == client.ErrUnknown && errors.Is(err, client.ErrFull) {
				t.Errorf("got %v and created %v, want %v", err, created, c.want)
			}
		})
	}
}

func TestTheRepeatOfAPutGetsItsFirstOutcomeWhoeverHasItsAlias(t *testing.T) {
	for _, tags := range [][2]string{{"{a}", "{b}"}, {"{a}", "{a}"}} {
		sessions, ctx := scripted(t, &script{}), t.Context()
		key, other, alias := unique(tags[0]), unique(tags[0]), unique(tags[1])
		put := func(id string, want error) int64 {
			t.Helper()
			version, _, err := sessions.Put(ctx, key, nil, client.ID(id), client.Alias(alias), client.LookupTag("supi", key))
			if !errors.Is(err, want) {
				t.Fatalf("with the hash tags %v it got %v, want %v", tags, err, want)
			}
			return version
		}
		applied, refused := writeid.New(), writeid.New()
		version := put(applied, nil)
		must(sessions.Patch(ctx, key, 0, client.Unalias(alias)))
		holder := must(sessions.Create(ctx, other, "smf", nil, client.Alias(alias)))
		if again := put(applied, nil); again != version {
			t.Errorf("the repeat of version %d got %d", version, again)
		}
		put(refused, client.ErrAliasTaken)
		must(sessions.Delete(ctx, other, holder.Fence))
		put(refused, client.ErrAliasTaken)
	}
}

func TestARefusalThatAnOlderLeaderDoesNotRememberIsNoFailedCondition(t *testing.T) {
	sessions := scripted(t, &script{command: "session.put", with: "TAKEN", mishaps: []mishap{says("ERR that is not a token")}, endless: true})
	alias := unique(inGroup1)
	must(sessions.Create(t.Context(), unique(inGroup0), "smf", nil, client.Alias(alias)))
	_, _, err := sessions.Put(t.Context(), unique(inGroup0), nil, client.ID(writeid.New()), client.Alias(alias))
	if !errors.Is(err, client.ErrUnavailable) || errors.Is(err, client.ErrAliasTaken) {
		t.Errorf("got %v", err)
	}
}
