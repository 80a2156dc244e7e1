package backup

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"filippo.io/age"

	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/session"
)

// writeTo makes a backup of two groups, in which the first attempt at each is cut short.
func writeTo(t *testing.T, w *Writer, at time.Time, items ...session.Item) *Backup {
	for group := range 2 {
		part, sent := stream(keyspace.Even(2), group, items)
		part.CutAt = at
		require.ErrorSays(t, w.Add(part, group, bytes.NewReader(sent[:len(sent)-1]), ignoreStored), "ends before")
		must(t, w.Add(part, group, bytes.NewReader(sent), ignoreStored))
	}
	b, err := w.Finish()
	must(t, err)
	return b
}

func TestAStreamOutlastsAttemptsThatFailedAndHidesItsSessions(t *testing.T) {
	identity, err := age.GenerateHybridIdentity()
	must(t, err)
	var sent bytes.Buffer
	w, err := CreateStream(&sent, "source", []string{identity.Recipient().String()})
	must(t, err)
	large := sessionWith("large")
	large.Value = make([]byte, 3*session.PieceBytes) // so that some of a failed attempt is sent
	written := writeTo(t, w, time.Now(), large, sessionWith("a", "alias"), sessionWith("b"))
	if bytes.Contains(sent.Bytes(), []byte("value of")) {
		t.Error("the stream shows a value")
	}

	scratch := t.TempDir()
	b, err := OpenStream(&sent, scratch)
	must(t, err)
	b.identities = []age.Identity{identity}
	split, err := b.Split(t.Context(), keyspace.Even(1), ignoreProgress)
	must(t, err)
	if left, _ := os.ReadDir(scratch); b.ID != written.ID || split.Shares[0].Sessions != 3 || len(left) > 0 {
		t.Errorf("%s is read as %s, with %+v, and leaves %v", written.ID, b.ID, split.Shares, left)
	}
}

func TestAStreamThatWasSavedInAFileIsOpenedByItsName(t *testing.T) {
	file, err := os.Create(filepath.Join(t.TempDir(), "saved"))
	must(t, err)
	defer file.Close()
	w, err := CreateStream(file, "source", nil)
	must(t, err)
	written := writeTo(t, w, time.Now(), sessionWith("a"))
	if b, err := Open(file.Name()); err != nil || b.ID != written.ID {
		t.Errorf("%s is read as %+v: %v", written.ID, b, err)
	}
}

func TestNoTruncatedOrChangedStreamIsABackup(t *testing.T) {
	var sent bytes.Buffer
	w, err := CreateStream(&sent, "source", nil)
	must(t, err)
	written := writeTo(t, w, time.Now(), sessionWith("a"), sessionWith("b"))
	file, err := os.Create(filepath.Join(t.TempDir(), "stream"))
	must(t, err)
	defer file.Close()
	read := func(data []byte) (*Backup, error) {
		must(t, file.Truncate(0))
		_, err := file.WriteAt(data, 0)
		must(t, err)
		b, err := OpenStream(file, "/nowhere") // a file is read in place
		if err == nil {
			err = b.CheckSums(t.Context())
		}
		return b, err
	}
	whole := sent.Bytes()
	for i := range whole {
		_, err := read(whole[:i])
		require.ErrorSays(t, err, "truncated")
		changed := slices.Clone(whole)
		changed[i] ^= 1
		// Only the name in a frame that begins a file, and so has nothing to discard, does not matter.
		if b, err := read(changed); err == nil && b.ID != written.ID {
			t.Fatalf("with byte %d changed it is another backup", i)
		}
	}
	_, err = read(slices.Concat(whole, whole))
	require.ErrorSays(t, err, "more after its end")
	_, err = read(whole)
	must(t, err)
	_, err = OpenStream(&sent, "/nowhere")
	require.ErrorSays(t, err, "set TMPDIR")
}

func TestPruningDeletesOnlyOlderBackupsOfTheSameFleet(t *testing.T) {
	parent, now := t.TempDir(), time.Now()
	create := func(name, fleet string, age time.Duration) *Backup {
		w, err := Create(filepath.Join(parent, name), fleet, nil)
		must(t, err)
		return writeTo(t, w, now.Add(-age))
	}
	create("annotated", "ours", 4*time.Hour)
	create("oldest", "ours", 3*time.Hour)
	create("foreign", "theirs", 2*time.Hour)
	create("previous", "ours", time.Hour)
	create("future", "ours", -time.Hour)
	must(t, os.WriteFile(filepath.Join(parent, "annotated", "notes"), nil, 0o600))
	pruned, err := create("newest", "ours", 0).Prune(t.Context(), 2)
	must(t, err)
	left, _ := filepath.Glob(filepath.Join(parent, "*", manifestFile))
	if _, err := os.Stat(filepath.Join(parent, "annotated", "notes")); err != nil || len(pruned) != 2 || len(left) != 4 {
		t.Errorf("pruned %v, and left %v: %v", pruned, left, err)
	}
}

func TestADamagedBackupPrunesNoOlderOne(t *testing.T) {
	parent := t.TempDir()
	var b *Backup
	for day, name := range []string{"yesterday", "today"} {
		w, err := Create(filepath.Join(parent, name), "ours", nil)
		must(t, err)
		b = writeTo(t, w, time.Now().AddDate(0, 0, day))
	}
	must(t, os.WriteFile(filepath.Join(b.Dir, b.Parts[0].File), bytes.Repeat([]byte{0xff}, int(b.Parts[0].Bytes)), 0o600))
	if pruned, err := b.Prune(t.Context(), 1); err == nil || len(pruned) > 0 {
		t.Errorf("pruned %v: %v", pruned, err)
	}
}

func TestADamagedBackupDoesNotCountAmongThoseThatAreKept(t *testing.T) {
	parent := t.TempDir()
	var all []*Backup
	for day, name := range []string{"oldest", "sound", "damaged", "newest"} {
		w, err := Create(filepath.Join(parent, name), "ours", nil)
		must(t, err)
		all = append(all, writeTo(t, w, time.Now().AddDate(0, 0, day)))
	}
	part := all[2].Parts[0]
	must(t, os.WriteFile(filepath.Join(all[2].Dir, part.File), bytes.Repeat([]byte{0xff}, int(part.Bytes)), 0o600))
	if pruned, err := all[3].Prune(t.Context(), 2); err != nil || len(pruned) != 1 || pruned[0] != all[0].Dir {
		t.Errorf("pruned %v: %v", pruned, err)
	}
}

func TestASecondBackupIntoOneFolderCannotDamageTheFirst(t *testing.T) {
	dir := t.TempDir()
	first, err := Create(dir, "ours", nil)
	must(t, err)
	second, err := Create(dir, "ours", nil)
	must(t, err)
	b := writeTo(t, first, time.Now())
	for _, name := range b.files() {
		must(t, second.writeSmall(name, []byte("the second's")))
	}
	require.ErrorSays(t, second.to.commit(b.files()), "another backup has taken")
	second.Discard()
	must(t, verify(t, dir, ""))
}

func TestWhatAKilledBackupLeftIsDiscardedButNotARunningOnesFiles(t *testing.T) {
	parent := t.TempDir()
	for _, name := range []string{"killed", "running"} {
		w, err := Create(filepath.Join(parent, name), "ours", nil)
		must(t, err)
		must(t, w.writeSmall("part", []byte("sessions")))
		defer w.Discard()
		if name == "killed" {
			must(t, syscall.Flock(int(w.held.Fd()), syscall.LOCK_UN))
		}
	}
	DiscardAbandoned(filepath.Join(parent, "next"))
	if left, _ := filepath.Glob(filepath.Join(parent, "*", "*")); len(left) != 1 || filepath.Base(filepath.Dir(left[0])) != "running" {
		t.Errorf("%v are left", left)
	}
}

func TestAStreamThatGoesOnInZerosIsRefusedAtTheFirst(t *testing.T) {
	_, err := OpenStream(bytes.NewReader(append([]byte(streamMagic), make([]byte, 100*frameHeader)...)), t.TempDir())
	require.ErrorSays(t, err, "a frame names no file")
}
