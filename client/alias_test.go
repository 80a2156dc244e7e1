//go:build full

package client_test

import (
	"context"
	"crypto/rand"
	"errors"
	"testing"
	"time"

	"example.com/muster/client"
	"example.com/muster/internal/store/writeid"
)

func TestAWrongGuessOfAnAliasIsNeverTheAnswer(t *testing.T) {
	ctx, alias := t.Context(), unique("guessed")
	first, second := unique("first"), unique("second")
	// No alias is ever resolved for this client, so it can only guess.
	guesser := scripted(t, &script{command: "alias.get", mishaps: []mishap{says("ERR not now")}, endless: true})
	created := must(guesser.Create(ctx, first, "owner", nil, client.Alias(alias)))
	reader, writer := scripted(t, &script{}), scripted(t, &script{})
	for _, s := range []*client.Store[[]byte]{guesser, reader} {
		if found := must(s.Lookup(ctx, alias)); found.Key != first {
			t.Fatalf("found %q", found.Key)
		}
	}
	must(writer.Update(ctx, first, created.Fence, nil, client.Unalias(alias)))
	if found, err := reader.Lookup(ctx, alias); !errors.Is(err, client.ErrNotFound) {
		t.Errorf("an alias that nobody carries led to %q, %v", found.Key, err)
	}
	must(writer.Create(ctx, second, "owner", nil, client.Alias(alias)))
	if found := must(reader.Lookup(ctx, alias)); found.Key != second {
		t.Errorf("an alias that has moved led to %q", found.Key)
	}
}

func TestAFirstLookUpGoesAheadOnTheLeadersGuess(t *testing.T) {
	ctx, alias, key := t.Context(), unique("early"), unique("found")
	must(scripted(t, &script{}).Create(ctx, key, "owner", nil, client.Alias(alias)))
	// The leader's guess arrives, and its answer never does.
	unanswered := func(send func() error) error { send(); return errorReply("TRYAGAIN not now") }
	reader := scripted(t, &script{command: "alias.get", mishaps: []mishap{unanswered}, endless: true})
	if found := must(reader.Lookup(ctx, alias)); found.Key != key {
		t.Errorf("found %q", found.Key)
	}
}

func TestAliasesReservedAheadAreReservedAgainOnlyIfRevoked(t *testing.T) {
	ctx := t.Context()
	c := (&stage{script: &script{}}).connect(t, client.Options{})
	cannotReserve := scripted(t, &script{command: "alias.reserve", mishaps: []mishap{says("ERR not now")}, endless: true})
	calmFleet().Await("a reservation is used before the sweeper may revoke it", func() error {
		key, alias, began := unique("ahead"), unique("alias"), time.Now()
		reserved := must(c.Reserve(ctx, key, alias, alias))
		_, err := cannotReserve.Create(ctx, key, "owner", nil, reserved)
		if err != nil && time.Since(began) < sweepersGrace {
			t.Fatal(err)
		}
		return err
	})

	late, rival, alias := unique("late"), unique("rival"), unique("contested")
	reserved := must(c.Reserve(ctx, late, alias))
	must(client.Bytes(c).Create(ctx, rival, "owner", nil, client.Alias(alias)))
	if _, err := client.Bytes(c).Create(ctx, late, "owner", nil, reserved); !errors.Is(err, client.ErrAliasTaken) {
		t.Errorf("a write whose reservation was evicted gave %v", err)
	}
}

// unique keeps repeated runs of a test apart in the fleet that they share.
func unique(name string) string { return name + ":" + rand.Text() }

func TestALookupDoesNotWaitForTheGroupOfAWrongGuess(t *testing.T) {
	ctx, alias, old, next := t.Context(), unique(inGroup1), unique(inGroup0), unique(inGroup1)
	down := &script{command: "session.describe", with: old, mishaps: []mishap{says("TRYAGAIN down")}, endless: true}
	reader, writer := scripted(t, down), scripted(t, &script{})
	created := must(reader.Create(ctx, old, "owner", nil, client.Alias(alias)))
	must(writer.Delete(ctx, old, created.Fence))
	ctx, cancel := context.WithTimeout(ctx, 30*time.Second) // after 90 s, a client gives up any call by itself
	defer cancel()
	must(writer.Create(ctx, next, "owner", nil, client.Alias(alias)))
	if found, err := reader.Lookup(ctx, alias); found.Key != next || ctx.Err() != nil {
		t.Errorf("found %q: %v", found.Key, err)
	}
}

// Two groups differ in their keys for tokens while a host lacks the latest hints.key.
func TestAWriteReservesAgainIfAGroupDoesNotKnowItsToken(t *testing.T) {
	unknown := says("ERR that is not a token for this alias and key: get one from ALIAS.RESERVE")
	ctx, alias, key := t.Context(), unique("rekeyed"), unique("session")
	s := scripted(t, &script{command: "session.create", mishaps: []mishap{unknown, unknown}})
	must(s.Create(ctx, key, "owner", nil, client.Alias(alias)))
	if found := must(s.Lookup(ctx, alias)); found.Key != key {
		t.Errorf("found %q", found.Key)
	}

	// After an attempt that may have been applied, one with a new ID could apply the write twice.
	s = scripted(t, &script{command: "session.create", mishaps: []mishap{lostReply, unknown}})
	if _, err := s.Create(ctx, unique("session"), "owner", nil, client.Alias(unique("rekeyed"))); !errors.Is(err, client.ErrUnknown) {
		t.Errorf("after a lost reply: %v", err)
	}
}

func TestAnAliasWithItsKeysHashTagNeedsNoStepBeforeTheWrite(t *testing.T) {
	ctx, subscriber := t.Context(), unique("ue")
	name := func(rest string) string { return "{" + subscriber + "}" + rest }
	s := scripted(t, &script{command: "alias.reserve", mishaps: []mishap{says("ERR not now")}, endless: true})
	patient := scripted(t, &script{})
	expect := func(alias, key string) {
		t.Helper()
		if found := must(patient.Lookup(ctx, alias)); found.Key != key {
			t.Errorf("%s led to %q, not %q", alias, found.Key, key)
		}
	}
	ip := client.Alias(name("ip"))
	first := must(s.Create(ctx, name("first"), "smf", nil, ip))
	expect(name("ip"), name("first"))

	_, creating := patient.Create(ctx, name("second"), "smf", nil, ip)
	_, _, putting := patient.Put(ctx, name("second"), nil, ip, client.ID(writeid.New()))
	for _, err := range []error{creating, putting} {
		if taken, ok := errors.AsType[*client.AliasError](err); !ok || taken.Key != name("first") {
			t.Errorf("a second session with the alias got %v", err)
		}
	}

	must(s.Delete(ctx, name("first"), first.Fence))
	batch := s.Batch()
	batch.Create(name("second"), "smf", nil, ip)
	second := batch.Send(ctx)[0]
	expect(name("ip"), must(second.Key, second.Err))

	// A reservation for a key of another hash slot must be revoked there.
	must((&stage{script: &script{}}).connect(t, client.Options{}).Reserve(ctx, unique("elsewhere"), name("teid")))
	must(patient.Update(ctx, second.Key, second.Fence, nil, client.Alias(name("teid"))))
	expect(name("teid"), second.Key)

	s = scripted(t, &script{command: "lookup.reserve", mishaps: []mishap{says("ERR not now")}, endless: true})
	if _, _, err := s.Put(ctx, name("third"), nil, client.LookupTag("supi", subscriber)); err != nil {
		t.Fatal(err)
	}
	if found := must(s.Find(ctx, client.Filter{Where: client.ByLookupOnly("supi", subscriber)}, 2)); len(found) != 1 {
		t.Errorf("the lookup found %v", found)
	}
}
