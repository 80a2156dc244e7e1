package bundles

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"example.com/muster/internal/config/fleet"
)

func TestAVoterFromBeforeBundlesIsNotSaidToNeedAPassword(t *testing.T) {
	voter := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		http.Error(w, "this voter needs a user's name and password", http.StatusUnauthorized)
	}))
	defer voter.Close()
	host, port, _ := fleet.SplitAddr(strings.TrimPrefix(voter.URL, "https://"))
	e := NewExchange(&fleet.Config{Dir: t.TempDir()}, "")
	_, err := e.Fetch(t.Context(), fleet.JoinAddr(host, port-fleet.HTTPOffset))
	if err == nil || !strings.Contains(err.Error(), "upgrade it") {
		t.Error(err)
	}
}

func TestAWrongClockIsFoundBeforeAnythingIsSigned(t *testing.T) {
	for skew, wrong := range map[time.Duration]bool{time.Hour: false, 30 * 24 * time.Hour: true, -48 * time.Hour: true} {
		voter := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Date", time.Now().Add(skew).UTC().Format(http.TimeFormat))
			w.WriteHeader(http.StatusNotFound)
		}))
		defer voter.Close()
		host, port, _ := fleet.SplitAddr(strings.TrimPrefix(voter.URL, "https://"))
		addr := fleet.JoinAddr(host, port-fleet.HTTPOffset)
		e := NewExchange(&fleet.Config{Dir: t.TempDir(), Voters: [][]string{{addr}}}, "")
		e.FindNewer(t.Context(), true)
		if err := e.CheckClock(); (err != nil) != wrong {
			t.Errorf("with a difference of %v: %v", skew, err)
		}
	}
}

func TestMostHostsDecideWhetherAClockIsWrong(t *testing.T) {
	const far = 30 * 24 * time.Hour
	for wrong, skews := range map[bool][]time.Duration{true: {0, far, far}, false: {0, 0, far}} {
		e := NewExchange(fleet.Folder(t.TempDir()), "")
		for host, skew := range skews {
			date := time.Now().Add(skew).UTC().Format(http.TimeFormat)
			e.note(strconv.Itoa(host), &http.Response{Header: http.Header{"Date": {date}}})
		}
		if err := e.CheckClock(); (err != nil) != wrong {
			t.Errorf("with differences of %v: %v", skews, err)
		}
	}
}

func TestADataHostAsksTheWitnessesHostsForChangesToo(t *testing.T) {
	witness := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	defer witness.Close()
	host, port, _ := fleet.SplitAddr(strings.TrimPrefix(witness.URL, "http://"))
	f := &fleet.Config{Voters: [][]string{{"127.0.0.2:7000"}}, WitnessVoters: [][]string{{fleet.JoinAddr(host, port-fleet.HTTPOffset)}}}
	f.Groups, f.Witnesses = 1, 1
	f.Voters[0], f.WitnessVoters[0] = slices.Repeat(f.Voters[0], fleet.Slots), slices.Repeat(f.WitnessVoters[0], fleet.Slots)
	if !SomeoneHas(t.Context(), f, "127.0.0.2", "id") {
		t.Error("the only other host was not asked")
	}
}
