package main

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"time"

	"filippo.io/age"
	"golang.org/x/sync/errgroup"

	"example.com/muster/internal/lab/bench"
	"example.com/muster/internal/lab/bench/report"
	"example.com/muster/internal/store/backup"
	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/session"
)

type backupCmd struct {
	Rate     float64       `default:"2125" help:"Operations a second in each group."`
	Duration time.Duration `default:"10s" help:"For each step."`
	MaxRates []string      `default:"200" help:"A step for each of these values of muster backup's --max-rate."`
	bench.Load
}

// Run measures a load alone, and then while one encrypted backup follows another.
func (c *backupCmd) Run(l *lab) error {
	_, recipient := l.newAgeKey()
	b, step := l.preload(c.Load), bench.Step{Rate: c.Rate * float64(l.Groups), Length: c.Duration}
	show := func(when string, r *report.Result) {
		s := r.Steps[0].Summary()
		fmt.Printf("%s: write %v, read p99 %.1f ms, %d failed, %d elections\n", when, s.Write, s.Read.P99, s.Failed, r.Voters.Elections)
	}
	show("alone", l.during(b, func() {}, step))
	for _, maxRate := range c.MaxRates {
		backups, took := 0, time.Duration(0)
		result := l.during(b, func() {
			for began := time.Now(); took < c.Duration; backups, took = backups+1, time.Since(began) {
				l.MustRun("backup", "--to", filepath.Join(l.Root, "backups", fmt.Sprint(backups)), "--recipient", recipient, "--max-rate", maxRate)
			}
		}, step)
		show(fmt.Sprintf("during backups of %.1f s each, at --max-rate %s", took.Seconds()/float64(backups), maxRate), result)
		l.Must(os.RemoveAll(filepath.Join(l.Root, "backups")))
	}
	return l.printCheck(b)
}

func (l *lab) newAgeKey() (identityFile, recipient string) {
	//lint:ignore SA1019 Debian's age has only X25519 keys, and must be able to decrypt a backup.
	identity, err := age.GenerateX25519Identity()
	l.Must(err)
	identityFile = filepath.Join(l.Root, "age-key")
	l.Must(os.WriteFile(identityFile, []byte(identity.String()), 0o600))
	return identityFile, identity.Recipient().String()
}

type restoreCmd struct {
	Sessions  int `default:"900000" help:"In all. Each has a random value, an owner, a tag, an alias and an expiry."`
	ValueSize int `default:"1024"`
	From      int `default:"400" help:"Groups in the fleet that the backup is made to seem to come from."`
}

// Run restores a made-up encrypted backup, and then backs the fleet up and verifies that.
func (c *restoreCmd) Run(l *lab) error {
	identity, recipient := l.newAgeKey()
	first, second := filepath.Join(l.Root, "first"), filepath.Join(l.Root, "second")
	l.Must(c.invent(first, recipient))
	timed := func(what, subcommand string, args ...string) string {
		began := time.Now()
		out := l.MustRun(subcommand, args...)
		fmt.Printf("%s: %.1f s\n", what, time.Since(began).Seconds())
		return out
	}
	args := []string{"--from", first, "--identity", identity, "--allow-unproved"}
	plan := regexp.MustCompile(`--confirm \w+`).FindString(timed("plan", "restore", args...))
	timed("restore", "restore", append(args, strings.Fields(plan)...)...)
	l.Must(os.RemoveAll(first))
	out := timed("backup", "backup", "--to", second, "--recipient", recipient)
	fmt.Println(regexp.MustCompile(`has \d+ sessions.*`).FindString(out))
	if !strings.Contains(out, fmt.Sprintf("has %d sessions", c.Sessions)) {
		return fmt.Errorf("sessions are missing:\n%s", out)
	}
	return nil
}

func (c *restoreCmd) invent(dir, recipient string) error {
	w, err := backup.Create(dir, "invented", []string{recipient})
	if err != nil {
		return err
	}
	m, numbers := keyspace.Even(c.From), make([][]int, c.From)
	key := func(i int) []byte { return fmt.Appendf(nil, "pdu:imsi-%015d", i) }
	for i := range c.Sessions {
		group := m.OwnerOfKey(key(i))
		numbers[group] = append(numbers[group], i)
	}
	var writers errgroup.Group
	writers.SetLimit(16)
	for group := range c.From {
		writers.Go(func() error {
			var stream bytes.Buffer
			var piece []byte
			var seed [32]byte
			binary.LittleEndian.PutUint64(seed[:], rand.Uint64())
			random, value := rand.NewChaCha8(seed), make([]byte, c.ValueSize)
			for n, i := range numbers[group] {
				_, _ = random.Read(value)
				labels := session.Labels{}.Append(session.Label{Kind: session.Tag, Name: []byte("upf"), Value: fmt.Append(nil, i%50)}).
					Append(session.Label{Kind: session.Alias, Name: fmt.Append(nil, "teid:", i)})
				it := session.Item{Kind: session.SessionItem, Key: key(i), Owner: []byte("smf-1"), Labels: labels, Value: value, TTL: time.Hour}
				if piece = it.Append(piece); len(piece) >= session.PieceBytes || n == len(numbers[group])-1 {
					_, piece = backup.WritePiece(&stream, piece), piece[:0]
				}
			}
			_ = backup.WritePiece(&stream, nil)
			part := backup.Part{Group: group, CutAt: time.Now(), HashSlots: m.RangesOf(group), Sessions: len(numbers[group])}
			return w.Add(part, group, &stream, func(int, int) error { return nil })
		})
	}
	if err = writers.Wait(); err == nil {
		_, err = w.Finish()
	}
	return err
}
