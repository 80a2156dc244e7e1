package server

import (
	"bufio"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/openbug"
	"example.com/muster/internal/protocol/orders"
	"example.com/muster/internal/serve/courier"
)

// begin sends slot 0 the headers of a POST, and returns the first status. It is 100 if the voter wants the body.
func (g *group) begin(path string, length int, headers string) (code int) {
	conn, err := net.Dial("tcp", fleet.HTTPAddr(g.fleet.Addr(0, 0)))
	g.must(err)
	g.Cleanup(func() { conn.Close() })
	conn.SetDeadline(time.Now().Add(patience))
	fmt.Fprintf(conn, "POST %s HTTP/1.1\r\nHost: localhost\r\nExpect: 100-continue\r\nContent-Length: %d\r\n%s\r\n", path, length, headers)
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	g.must(err)
	return response.StatusCode
}

func TestOnlyTheOperatorCanHaveALongOrderRead(t *testing.T) {
	g := newGroup(t, fleet.Settings{})
	g.start(g.config(0))
	key, err := g.fleet.OperatorKey()
	g.must(err)
	digest := sha256.Sum256(nil)
	for _, path := range []string{adminapi.OrderPath, adminapi.MovePath} {
		signature := g.fleet.SignCall(key, fleet.Call{URI: path, Digest: digest[:]})
		signed := fmt.Sprintf("%s: %x\r\n%s: %x\r\n", adminapi.DigestHeader, digest, adminapi.SignatureHeader, signature)
		for headers, want := range map[string]int{"": http.StatusForbidden, signed: http.StatusContinue} {
			if got := g.begin(path, 1<<20, headers); got != want {
				t.Errorf("%s with %q got %d", path, headers, got)
			}
		}
	}
}

func TestAForgedOrderNeverReachesTheLoop(t *testing.T) {
	g := newGroup(t, fleet.Settings{})
	g.start(g.config(0))
	g.logs.Lock() // the loop stops at its next log line
	defer g.logs.Unlock()
	go g.stops[0]()
	g.await("the stall to show", func() bool { return g.status(0).Stalled })
	order, _ := json.Marshal(orders.Order{Kind: orders.Recover})
	if got := g.fetch("POST", "http://", 0, adminapi.OrderPath, order); got.code != http.StatusForbidden {
		t.Errorf("got %d %q", got.code, got.body)
	}
}

func TestOnlyAGroupsKeyHasAParcelReadAndOnlyAFewAtOnce(t *testing.T) {
	g := newGroup(t, fleet.Settings{})
	g.start(g.config(0))
	credentials, err := g.fleet.Credentials(0, 0)
	g.must(err)
	send := func(sender string) int {
		return g.begin(adminapi.ParcelPath, courier.MaxBatchBytes, adminapi.SenderHeader+": "+sender+"\r\n")
	}
	key := credentials.GroupKey()
	for _, forged := range []string{"", "-1 00", courier.Sender(1, 0, key), courier.Sender(0, 1, key)} {
		if got := send(forged); got != http.StatusForbidden {
			t.Errorf("the sender %q got %d", forged, got)
		}
	}
	var got []string
	for range maxArrivals + 1 {
		got = append(got, fmt.Sprint(send(courier.Sender(0, 0, key))))
	}
	if strings.Join(got, " ") != strings.Repeat("100 ", maxArrivals)+"503" {
		t.Errorf("unfinished parcels from one group got %v", got)
	}
}

// The second server is another voter of the group, to which the first has passed the headers on.
func TestOpenBugTheSignatureOfACallOfTopIsGoodAgainAtAnotherVoter(t *testing.T) {
	g := newGroup(t, fleet.Settings{})
	key, err := g.fleet.OperatorKey()
	g.must(err)
	digest := sha256.Sum256(nil)
	r := httptest.NewRequest("GET", adminapi.TopPath+"?by=key&for=2s", nil)
	r.Header.Set(adminapi.DigestHeader, hex.EncodeToString(digest[:]))
	r.Header.Set(adminapi.SignatureHeader, hex.EncodeToString(g.fleet.SignCall(key, fleet.Call{URI: r.URL.RequestURI(), Digest: digest[:]})))
	isOperatorsAt := func(slot int) bool {
		credentials, err := g.fleet.Credentials(0, slot)
		g.must(err)
		s := &server{cfg: g.config(slot), credentials: credentials}
		_, signer := s.signedDigest(r)
		return signer != nil
	}
	if !isOperatorsAt(0) {
		t.Fatal("the operator's own call is refused")
	}
	openbug.Shows(t, isOperatorsAt(1), "a repeat of the call passes for the operator's")
}
