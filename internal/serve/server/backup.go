package server

import (
	"context"
	"crypto/rand"
	"errors"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/store/backup"
	"example.com/muster/internal/store/binfmt"
	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/session"
)

// pieceTimeout ends a backup whose reader has stopped, since the store
// keeps the old copy of every record that changes meanwhile.
const pieceTimeout = 30 * time.Second

// backups lets a process send one backup at a time, and each only for a fresh signature.
type backups struct {
	mu        sync.Mutex
	challenge string
	running   bool

	completed atomic.Int64 // see adminapi.BackedUpPath
}

var errBackupRunning = errors.New("this voter is already sending a backup")

// begin returns the current challenge if the one offered is not it. Otherwise
// the caller must call end, unless there is an error.
func (b *backups) begin(offered string) (challenge string, _ error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.challenge == "" {
		b.challenge = rand.Text()
	}
	if offered != b.challenge {
		return b.challenge, nil
	}
	b.challenge = ""
	if b.running {
		return "", errBackupRunning
	}
	b.running = true
	return "", nil
}

func (b *backups) end() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.running = false
}

// backedUp takes no time from the future, which would silence the alert on old backups.
func (s *server) backedUp(_ http.ResponseWriter, r *http.Request, _ []byte) (any, error) {
	at, err := strconv.ParseInt(r.URL.Query().Get("at"), 10, 64)
	if err != nil {
		return nil, refusal{http.StatusBadRequest, "the call has no time"}
	}
	s.backups.completed.Store(min(at, time.Now().Unix()))
	return nil, nil
}

// backup streams the group's sessions.
func (s *server) backup(w http.ResponseWriter, r *http.Request, _ []byte) (any, error) {
	return nil, s.sendExport(w, r, func(cut *adminapi.Cut, answer func(*session.Export, error)) {
		s.voter.Export(s.loop.Now(), func(export *session.Export, status voter.Status, err error) {
			if err == nil {
				*cut = adminapi.Cut{Sessions: export.Sessions, Counter: export.Counter, HashSlots: status.HashSlots, Moving: holdsSessionsInTransit(status.Moves)}
				cut.DatedIDs, cut.Births = export.DatesIDs, export.Births
				cut.AwaitsRepair = len(status.Unrepaired) > 0
			}
			answer(export, err)
		})
	})
}

// sendExport has the loop take an export and describe it. This goroutine encodes and sends it, at the pace at which the operator's command reads.
func (s *server) sendExport(w http.ResponseWriter, r *http.Request, take func(*adminapi.Cut, func(*session.Export, error))) error {
	switch challenge, err := s.backups.begin(r.URL.Query().Get("challenge")); {
	case err != nil:
		return err
	case challenge != "":
		w.Header().Set(adminapi.ChallengeHeader, challenge)
		return refusal{http.StatusConflict, "sign the call again, with this voter's challenge"}
	}
	defer s.backups.end()
	protectFromEviction(w, r)
	control := http.NewResponseController(w)
	_ = control.SetReadDeadline(time.Time{})
	var cut adminapi.Cut
	// The answer is always awaited, since an export must be closed.
	export, err := ask(context.WithoutCancel(r.Context()), s, whileTheClientWaits, func(answer func(*session.Export, error)) { take(&cut, answer) })
	if err != nil {
		return err
	}
	defer export.Close()
	if !r.URL.Query().Has("replies") {
		export.OmitReplies()
	}
	cut.HasReplies, cut.Level = export.HasReplies, export.Level
	s.log.Info("sending a backup", "to", r.RemoteAddr, "sessions", cut.Sessions)
	var descent []byte
	if len(cut.Descent.Arrivals) > 0 && r.URL.Query().Has("descent") { // a header has no room for those of a large resize
		descent = binfmt.JSON(cut.Descent)
		cut.Descent, cut.DescentBytes = keyspace.Descent{}, int64(len(descent))
	}
	w.Header().Set(adminapi.CutHeader, string(binfmt.JSON(cut)))
	w.Header().Set("Content-Type", "application/octet-stream")
	renew := func() { _ = control.SetWriteDeadline(time.Now().Add(pieceTimeout)) }
	for part := range slices.Chunk(descent, session.PieceBytes) {
		renew()
		_, _ = w.Write(part) // the first piece then fails too
	}
	if err := backup.WriteExport(w, export, renew); err != nil {
		s.log.Warn("a backup was cut short", "to", r.RemoteAddr, "error", err)
	}
	return nil
}

// holdsSessionsInTransit leaves out a parcel that has only begun to arrive. Its source answers for those sessions,
// and may never send the rest, if a recovery has made it forget the move.
func holdsSessionsInTransit(moves []voter.MoveStatus) bool {
	return slices.ContainsFunc(moves, func(m voter.MoveStatus) bool { return m.Stage != keyspace.Awaited })
}
