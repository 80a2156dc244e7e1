package voter

import (
	"crypto/ed25519"
	"io"
	"log/slog"
	"math/rand/v2"
	"time"

	"example.com/muster/internal/roster"
	"example.com/muster/internal/storage"
)

// A Voter is one process's part in its group. At most one of node and promise
// is set; with neither it is a claimant.
type Voter struct {
	cfg    Config
	timing Timing
	limits Limits
	log    *slog.Logger
	dice   *rand.Rand // for timers and nonces; keys and seals come from cfg.Random

	key  ed25519.PrivateKey
	self roster.Process

	own  *storage.Own // the subdirectory that it writes; nil while the disk fails it
	note note         // the note in own
	// diskWasFull is set from when a write finds no room until this process is seated.
	diskWasFull bool

	// The three states of the diagram in doc.go.
	claimant claimant
	node     *node
	promise  *promise

	caller    caller
	questions []question    // surveys that it has yet to answer
	asked     []uint64      // the nonces of the latest surveys, each of which may arrive by several ways
	leaderAt  time.Duration // when it last heard from a leader, or was one
	fork      *Fork         // seen by a live incarnation of this process, and told to all

	heard       [roster.Slots]hearsay
	nextInquiry time.Duration

	known directory
	// gone are processes that a probe has found gone, and that have not been heard from since.
	gone       []roster.Process
	nextReview time.Duration

	names         [roster.Slots]nameCheck
	nextNameCheck time.Duration

	gauge      gauge
	waiting    queue  // requests that are in no round yet
	lastNumber uint64 // see nextNumber

	resignBy time.Duration // 0 unless it is resigning
	stopped  bool
	counters Counters

	now        time.Duration // as of the latest input
	out, spare Effects       // being gathered; and last returned, whose memory is used next
	toSelf     []Message
}

// Effects is the work that the caller owes the voter. It is valid until the
// next call of Work.
type Effects struct {
	// Send may be lost, repeated or reordered.
	Send []Envelope
	// Jobs are each run once and then handed to Finished.
	Jobs []*Job
	// Probe asks whether each process is gone. See Probed.
	Probe []roster.Process
	// Locate asks which of each process's addresses lead to it. See Located.
	Locate []roster.Process
	// Wake is when Work must be called again if nothing else happens.
	Wake time.Duration
	// Paced means that no round will begin before Wake, so the caller need not
	// wake for clients until then.
	Paced bool
}

// New returns a claimant with a fresh boot key.
func New(cfg Config, now time.Duration) *Voter {
	if cfg.Timing == (Timing{}) {
		cfg.Timing = DefaultTiming()
	}
	if cfg.Limits == (Limits{}) {
		cfg.Limits = DefaultLimits()
	}
	if cfg.Preference == [roster.Slots]int{} {
		cfg.Preference = [roster.Slots]int{0, 1, 2, 3, 4}
	}
	if cfg.Log == nil {
		cfg.Log = slog.New(slog.DiscardHandler)
	}
	v := &Voter{cfg: cfg, timing: cfg.Timing, limits: cfg.Limits, log: cfg.Log, counters: newCounters()}
	v.now, v.leaderAt = now, now
	var seed [32]byte
	v.fillRandom(seed[:])
	v.dice = rand.New(rand.NewChaCha8(seed))
	v.self = roster.Process{Slot: cfg.Slot, Addr: cfg.Addr, Bound: cfg.Bound}
	v.becomeClaimant()
	return v
}

// Key returns the current boot key, which the transport proves on every link.
func (v *Voter) Key() ed25519.PrivateKey { return v.key }

// Self returns this process as its peers know it.
func (v *Voter) Self() roster.Process { return v.self }

// Receive hands the voter a message from a peer of its own group.
func (v *Voter) Receive(now time.Duration, m Message) {
	v.now = now
	v.forgetGone(m.From.Boot)
	if v.stopped || v.own == nil {
		return // a process that cannot write its storage must not speak for it
	}
	if m.Sender != (roster.Incarnation{}) {
		v.receiveFromIncarnation(m)
		return
	}
	v.meet(m.From)
	switch body := m.Body.(type) {
	case *Claim:
		v.caller.diskTimes.hear(m.From.Slot, body.DiskTime)
		v.judge(m.From, body)
	case *Ruling:
		v.hearRuling(m.From, body)
	case *Fence:
		v.hearFence(m.From, body)
	case *Fork:
		v.hearFork(body)
	case *Inquiry:
		v.giveOpinion(m.From)
	case *Opinion:
		v.hearOpinion(m.From, &body.Roster)
	case *Farewell:
		v.hearFarewell(body)
	case *Survey:
		v.hearSurvey(m.From, body)
	case *Answer:
		v.hearAnswer(m.From, body)
	case *Promise:
		v.makePromise(m.From, body)
	case *Pledged:
		v.heard[m.From.Slot].promised = body.Term
	case *Report:
		v.report(m.From, body)
	case *Found:
		v.beginEra(body)
	case *Receipt:
		v.hearReceipt(body)
	}
}

// Work does whatever is due, and returns all that the calls since the last
// Work have asked for.
func (v *Voter) Work(now time.Duration) Effects {
	v.now, v.out.Wake = now, now+time.Hour
	// What it tells itself may block on the disk, so what it tells others goes first.
	if len(v.out.Send) == 0 {
		for _, m := range take(&v.toSelf) {
			v.Receive(v.now, m)
		}
	}
	v.step()
	if len(v.toSelf) > 0 {
		v.again()
	}
	done := v.out
	clear(v.spare.Send)
	clear(v.spare.Jobs)
	v.out, v.spare = Effects{Send: v.spare.Send[:0], Jobs: v.spare.Jobs[:0]}, done
	return done
}

func (v *Voter) step() {
	v.answerSurveys()
	switch {
	case v.stopped:
	case v.node != nil:
		v.node.work()
	case v.promise != nil:
		v.awaitFounding()
	default:
		v.claim()
	}
	v.turnAway()
	v.checkNames()
	v.reviewGone()
	if v.resignBy != 0 {
		v.leave()
	} else if v.own != nil {
		v.driveCaller()
	}
}

func (v *Voter) fillRandom(b []byte) {
	_, err := io.ReadFull(v.cfg.Random, b)
	must(err)
}

// take empties a slice and returns what it held.
func take[T any](s *[]T) []T {
	held := *s
	*s = nil
	return held
}

// must panics on an error that only a bug of ours can cause.
func must(err error) {
	if err != nil {
		panic(err)
	}
}
