//go:build full

package client_test

import (
	"errors"
	"testing"

	"example.com/muster/client"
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
