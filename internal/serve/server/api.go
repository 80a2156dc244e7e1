package server

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/pprof"
	"slices"
	"strconv"
	"time"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/protocol/orders"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/store/witness"
)

const (
	// maxQuestions bounds the HTTP requests that the loop has yet to answer,
	// including those whose clients have given up.
	maxQuestions = 1024

	readyTimeout   = 2 * time.Second
	commandTimeout = time.Minute
	// A survey reads five logs, however long that takes.
	whileTheClientWaits time.Duration = 1 << 62
)

func (s *server) routes() http.Handler {
	private := http.NewServeMux()
	private.HandleFunc("GET "+adminapi.MetricsPath, s.metrics)
	private.HandleFunc("GET "+adminapi.StatusPath, s.status)
	private.Handle("POST "+adminapi.SurveyPath, call(s.survey))
	private.Handle("POST "+adminapi.OrderPath, call(s.order))
	private.Handle("POST "+adminapi.RestartPath, s.signed(s.restart))
	private.Handle("POST "+adminapi.TurnPath, s.signed(new(turns).answer))
	private.Handle("POST "+adminapi.DateIDsPath, s.signed(s.dateIDs)) // in a witness it only raises the feature level
	if s.isWitness() {
		private.Handle("GET "+adminapi.MembersPath+"{group}", call(s.sightings))
		private.Handle("GET "+adminapi.RecordsPath, call(s.allRecords))
		private.Handle("POST "+adminapi.RecordsPath, s.signed(s.recordRequest))
	} else {
		s.addDataRoutes(private)
	}
	if s.cfg.Profile {
		private.HandleFunc("GET /debug/pprof/", pprof.Index)
		private.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
		private.HandleFunc("GET /debug/pprof/trace", pprof.Trace)
	}
	mux := http.NewServeMux()
	mux.HandleFunc("GET "+adminapi.LivePath, s.livez)
	mux.HandleFunc("GET "+adminapi.ReadyPath, s.readyz)
	mux.HandleFunc("GET "+adminapi.BundleIsPath+"{id}", s.matchBundle)
	mux.HandleFunc("GET "+adminapi.BundleHeadPath, s.withBundleLogin(s.giveBundle))
	mux.HandleFunc("GET "+adminapi.BundlePath, s.withBundleLogin(s.giveBundle))
	mux.HandleFunc("POST "+adminapi.BundlePath, s.withBundleLogin(call(s.takeBundle).ServeHTTP))
	mux.Handle("/", s.guard(private))
	return mux
}

// addDataRoutes adds those that a witness has no use for.
func (s *server) addDataRoutes(private *http.ServeMux) {
	private.Handle("GET "+adminapi.MembersPath+"{group}", call(s.members))
	private.HandleFunc("GET "+adminapi.TargetsPath, s.targets)
	private.Handle("GET "+adminapi.TopPath, call(s.top))
	private.Handle("POST "+adminapi.TopPath, call(s.top))
	private.Handle("GET "+adminapi.ConsumersPath, call(s.consumers))
	private.Handle("POST "+adminapi.ConsumersPath, call(s.consumers))
	private.HandleFunc("GET "+adminapi.MapPath, s.keyspaceHint)
	private.Handle("POST "+adminapi.MovePath, call(s.move))
	private.Handle("POST "+adminapi.HoldingPath, s.signed(s.holding))
	private.Handle("POST "+adminapi.LoggedPath, s.signed(s.loggedHolding))
	private.Handle("POST "+adminapi.AmendPath, s.signed(s.amend))
	private.Handle("POST "+adminapi.RecoveriesPath, s.signed(s.noteRecoveries))
	private.Handle("POST "+adminapi.RepairedPath, s.signed(s.noteRepaired))
	private.Handle("POST "+adminapi.HorizonPath, s.signed(s.raiseHorizon))
	private.Handle("POST "+adminapi.CounterPath, s.signed(s.counter))
	private.Handle("POST "+adminapi.RevokedPath, s.signed(s.revoked))
	private.Handle("POST "+adminapi.FloorsPath, s.signed(s.revokeMany))
	private.Handle("POST "+adminapi.HeirsPath, s.signed(s.heirs))
	private.Handle("POST "+adminapi.ParcelPath, call(s.parcel))
	private.Handle("POST "+adminapi.SendingPath, call(s.sending))
	private.Handle("POST "+adminapi.OldMarksPath, s.signed(s.giveOldMarks))
	private.Handle("POST "+adminapi.BackupPath, s.signed(s.backup))
	private.Handle("POST "+adminapi.CopyPath, s.signed(s.giveCopy))
	private.Handle("POST "+adminapi.SalvagedPath, s.signed(s.takeSalvaged))
	private.Handle("POST "+adminapi.BackedUpPath, s.signed(s.backedUp))
	private.Handle("POST "+adminapi.RestoreCheckPath, s.signed(s.restoreCheck))
	private.Handle("POST "+adminapi.RestoreLoadPath, s.signed(s.restoreLoad))
	private.Handle("POST "+adminapi.RestoreOpenPath, s.signed(s.restoreOpen))
}

// A call is a handler that returns its answer: bytes, a value to send as JSON, or nil if it has no more to say.
// An error is reported as 503, which invites another attempt, unless it is a refusal.
type call func(http.ResponseWriter, *http.Request) (any, error)

// A refusal is an error with its own HTTP status.
type refusal struct {
	status int
	text   string
}

func (r refusal) Error() string { return r.text }

func (c call) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	answer, err := c(w, r)
	if err != nil {
		refused, _ := errors.AsType[refusal](err)
		if refused.status == http.StatusForbidden {
			auditRefusal(r, r.Pattern)
		}
		http.Error(w, err.Error(), cmp.Or(refused.status, http.StatusServiceUnavailable))
	} else if raw, ok := answer.([]byte); ok {
		w.Write(raw)
	} else if answer != nil {
		writeJSON(w, answer)
	}
}

var errBusy = errors.New("the voter is too busy to answer; try again")

// ask puts a question to the loop, which must call answer exactly once, then
// or later.
func ask[T any](ctx context.Context, s *server, timeout time.Duration, question func(answer func(T, error))) (T, error) {
	type reply struct {
		value T
		err   error
	}
	var none T
	select {
	case s.questions <- struct{}{}:
	default:
		return none, errBusy
	}
	replies := make(chan reply, 1)
	s.loop.Post(func() {
		question(func(value T, err error) {
			replies <- reply{value, err}
			<-s.questions
		})
	})
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	select {
	case r := <-replies:
		return r.value, r.err
	case <-ctx.Done():
		return none, fmt.Errorf("the voter gave no answer within %v: see its status", timeout)
	case <-s.loop.Done():
		return none, errors.New("the voter has shut down")
	}
}

// readyz answers 200 only if a quorum has confirmed it, after the request arrived,
// and the group is open to clients. The headers say which incarnation was confirmed.
func (s *server) readyz(w http.ResponseWriter, r *http.Request) {
	check := (*voter.Voter).Ready
	if r.URL.Query().Has(adminapi.UpToDateQuery) {
		check = (*voter.Voter).UpToDate
	}
	who, err := ask(r.Context(), s, readyTimeout, func(answer func(voter.Status, error)) {
		check(s.voter, s.loop.Now(), func(err error) { answer(s.voter.Status(), err) })
	})
	if err == nil && who.Restore.Closed {
		err = errors.New(who.Reason)
	}
	w.Header().Set("Cache-Control", "no-store")
	if err != nil {
		reason := err.Error()
		if !s.mayObserve(r) {
			reason = "not ready: `muster status` says why" // a reason may name files and addresses
		}
		http.Error(w, reason, http.StatusServiceUnavailable)
		return
	}
	boot, _ := who.Self.Boot.MarshalText()
	w.Header().Set("Muster-Group", strconv.Itoa(who.Group))
	w.Header().Set("Muster-Slot", strconv.Itoa(who.Slot))
	w.Header().Set("Muster-Era", strconv.FormatUint(who.Era, 10))
	w.Header().Set("Muster-Generation", strconv.FormatUint(who.Generation, 10))
	w.Header().Set("Muster-Boot", string(boot))
	fmt.Fprintln(w, "ready")
}

func (s *server) status(w http.ResponseWriter, r *http.Request) {
	v := s.view(r.Context())
	if r.TLS != nil && r.Header.Get(adminapi.ProofHeader) != "" {
		w.Header().Set(adminapi.ProofHeader, adminapi.Prove(v.bootKey, *r.TLS))
	}
	writeJSON(w, v.status)
}

// members answers with the routing map's hint of where any group's voters are.
func (s *server) members(w http.ResponseWriter, r *http.Request) (any, error) {
	group, err := strconv.Atoi(r.PathValue("group"))
	if witness.Is(group) {
		return s.sightings(w, r)
	}
	if err != nil || group < 0 || group >= s.gossip.Map().Groups() {
		return nil, refusal{http.StatusNotFound, "there is no such group"}
	}
	members := s.gossip.Map().Route(group).Members
	return append(members[:], s.gossip.Strays(group)...), nil
}

func (s *server) keyspaceHint(w http.ResponseWriter, _ *http.Request) {
	writeJSON(w, s.gossip.Map().Keyspace)
}

func (s *server) survey(w http.ResponseWriter, r *http.Request) (any, error) {
	var permit fleet.Permit
	err := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxUnsignedBody)).Decode(&permit)
	if err != nil || !s.credentials.Honours(permit, fleet.Voter{Group: s.cfg.Group, Slot: s.cfg.Slot}) {
		return nil, refusal{http.StatusForbidden, "the request is not signed with this fleet's operator credential: " +
			"use `muster form` or `muster recover`"}
	}
	protectFromEviction(w, r)
	var lost []int
	for slot := range roster.MaxSlots {
		if slices.Contains(r.URL.Query()["lost"], strconv.Itoa(slot)) {
			lost = append(lost, slot)
		}
	}
	return ask(r.Context(), s, whileTheClientWaits, func(answer func(orders.Plan, error)) {
		s.voter.Plan(s.loop.Now(), r.URL.Query().Get("side"), lost, answer)
	})
}

// order takes an operator's order. The voter checks the signature again, but a forgery must cost its loop nothing.
func (s *server) order(_ http.ResponseWriter, r *http.Request) (any, error) {
	var order orders.Order
	if err := s.readOrder(r, &order); err != nil {
		return nil, err
	}
	signer := s.signer(order.SignedBy)
	if signer == nil {
		return nil, refusal{http.StatusForbidden, orders.ErrUnauthorized.Error()}
	}
	s.auditOrder(r, signer, string(order.Kind))
	s.credentials.RereadLayout() // a move may change who is far, and its order follows its file at once
	return ask(r.Context(), s, commandTimeout, func(answer func([]byte, error)) {
		err := s.voter.Obey(s.loop.Now(), order)
		if err != nil {
			err = refusal{http.StatusConflict, err.Error()}
		}
		answer([]byte("accepted\n"), err)
	})
}

func writeJSON(w http.ResponseWriter, value any) {
	w.Header().Set("Content-Type", "application/json")
	json.NewEncoder(w).Encode(value)
}
