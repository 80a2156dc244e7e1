package evidence

import (
	"crypto/ed25519"
	"testing"

	"example.com/muster/internal/protocol/roster"
)

// A survey is weighed after each answer and each probe, and hundreds of ballots name thousands of boot keys.
func TestASurveyVerifiesEachShutdownNoticeOnce(t *testing.T) {
	notice := SignShutdown(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))
	s := Survey{Respondents: []Respondent{{Storage: Summary{Shutdowns: []ShutdownNotice{*notice}}}}}
	ended := roster.Process{Boot: notice.Boot}
	if !s.hasEnded(ended) {
		t.Fatal("a valid notice is not believed")
	}
	notice.Signature[0]++ // which only a second check would see
	if !s.hasEnded(ended) {
		t.Error("the notice was verified again")
	}
	if fresh := (Survey{Respondents: s.Respondents}); fresh.hasEnded(ended) {
		t.Error("a forged notice is believed")
	}
}
