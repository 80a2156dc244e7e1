package backup

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"filippo.io/age"
	"github.com/zeebo/xxh3"

	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/session"
)

var must = require.NoError

func sessionWith(key string, aliases ...string) session.Item {
	it := session.Item{Kind: session.SessionItem, Key: []byte(key), Owner: []byte("smf"), Value: []byte("value of " + key)}
	for _, alias := range aliases {
		it.Labels = it.Labels.Append(session.Label{Kind: session.Alias, Name: []byte(alias)})
	}
	return it
}

// stream returns what a voter of a group would send, and its part.
func stream(m keyspace.Map, group int, items []session.Item) (Part, []byte) {
	part := Part{Group: group, HashSlots: m.RangesOf(group)}
	var sent bytes.Buffer
	for _, it := range items {
		if m.OwnerOfKey(it.Key) == group {
			_ = WritePiece(&sent, it.Append(nil))
			if it.Kind == session.SessionItem {
				part.Sessions++
			}
		}
	}
	_ = WritePiece(&sent, nil)
	return part, sent.Bytes()
}

func ignoreStored(int, int) error { return nil }
func ignoreProgress(int)          {}

// write makes a backup of groups that are cut in the order given.
func write(t *testing.T, order []int, recipients []string, items ...session.Item) *Backup {
	t.Helper()
	w, err := Create(t.TempDir(), "source", recipients)
	must(t, err)
	for number, group := range order {
		part, sent := stream(keyspace.Even(len(order)), group, items)
		must(t, w.Add(part, number, bytes.NewReader(sent), ignoreStored))
	}
	b, err := w.Finish()
	must(t, err)
	return b
}

func newIdentity(t *testing.T) (path, recipient string) {
	//lint:ignore SA1019 Debian's age has only X25519 keys, and must be able to decrypt a backup.
	identity, err := age.GenerateX25519Identity()
	must(t, err)
	path = filepath.Join(t.TempDir(), "key")
	must(t, os.WriteFile(path, []byte("# a comment\n"+identity.String()+"\n"), 0o600))
	return path, identity.Recipient().String()
}

func verify(t *testing.T, dir, identity string) error {
	b, err := Open(dir)
	if err == nil && identity != "" {
		err = b.UseIdentity(identity)
	}
	if err == nil {
		_, err = b.Split(t.Context(), keyspace.Even(1), ignoreProgress)
	}
	return err
}

// deal returns what each of so many groups would be given.
func deal(t *testing.T, b *Backup, groups int) (dealt []string, losses []Loss) {
	t.Helper()
	m := keyspace.Even(groups)
	s, err := b.Split(t.Context(), m, ignoreProgress)
	must(t, err)
	var mu sync.Mutex
	counted := make([]Share, groups)
	losses, err = s.Distribute(t.Context(), func(group int, piece []byte) error {
		mu.Lock()
		defer mu.Unlock()
		return session.ReadItems(piece, func(it *session.Item) error {
			switch {
			case it.Kind == session.ConsumerItem:
				dealt = append(dealt, fmt.Sprintf("consumer %s in %d", it.Key, group))
			case m.OwnerOfKey(it.Key) != group:
				t.Errorf("%s went to group %d", it.Key, group)
			case it.Kind == session.SessionItem:
				counted[group].Sessions++
				dealt = append(dealt, fmt.Sprintf("session %s with %d", it.Key, it.Labels.Count(session.Alias)))
			default:
				counted[group].Reservations++
				dealt = append(dealt, fmt.Sprintf("alias %s for %s", it.Key, it.Value))
			}
			return nil
		})
	}, ignoreProgress)
	must(t, err)
	for group, share := range s.Shares {
		if share.Memory = 0; share != counted[group] {
			t.Errorf("group %d was to get %+v, and got %+v", group, share, counted[group])
		}
	}
	slices.Sort(dealt)
	return dealt, losses
}

func TestEverySessionGoesToTheGroupThatOwnsItNow(t *testing.T) {
	var items []session.Item
	for i := range 20_000 {
		items = append(items, sessionWith(fmt.Sprint("pdu:", i), fmt.Sprint("ip:", i)))
	}
	b := write(t, []int{0, 1, 2}, nil, items...)
	for _, groups := range []int{1, 2, 3, 50} {
		if dealt, _ := deal(t, b, groups); len(slices.Compact(dealt)) != 2*len(items) {
			t.Errorf("%d groups got %d items", groups, len(dealt))
		}
	}
}

func TestAnAliasOnTwoSessionsStaysWithTheOneCutLast(t *testing.T) {
	// Of two groups, "b" is in the first and "a" in the second.
	items := []session.Item{sessionWith("a", "shared"), sessionWith("b", "shared", "own"), {Kind: session.ConsumerItem, Key: []byte("cdr")}}
	common := []string{"consumer cdr in 0", "consumer cdr in 1"}
	for _, c := range []struct {
		order []int
		want  []string
		loser string
	}{
		{[]int{0, 1}, slices.Concat([]string{"alias own for b", "alias shared for a"}, common, []string{"session a with 1", "session b with 1"}), "b"},
		{[]int{1, 0}, slices.Concat([]string{"alias own for b", "alias shared for b"}, common, []string{"session a with 0", "session b with 2"}), "a"},
	} {
		dealt, losses := deal(t, write(t, c.order, nil, items...), 2)
		if !slices.Equal(dealt, c.want) || !slices.Equal(losses, []Loss{{Alias: "shared", Key: c.loser}}) {
			t.Errorf("cut in the order %v, it gives %q and reports %v", c.order, dealt, losses)
		}
	}
}

func TestAliasesWhoseFastHashesCollideAreBothRestored(t *testing.T) {
	honest := "\x0fz:imsi-00000001" + strings.Repeat("0", 47) + "1"
	hostile := "\x0fa:imsi-00000001\xcb\x79\xe6\x4e\xcc\xc0\xe5\x78\x8d\xf8\x7f\x01\x72\x5a\x42\xed\xb8\x08\x46\x74\xf7\x43\x24\x8e" +
		"\x62\x17\xd9\xb2\x4c\x89\x41\x10\xde\xd4\x6d\xe9\x83\x90\x97\xdb\x00\x00\x00\x00\x00\x00\x00\x00"
	if xxh3.HashString128(honest) != xxh3.HashString128(hostile) {
		t.Fatal("the aliases do not collide")
	}
	dealt, losses := deal(t, write(t, []int{0}, nil, sessionWith("a", honest), sessionWith("b", hostile)), 1)
	if len(losses) > 0 || !slices.Contains(dealt, "alias "+honest+" for a") || !slices.Contains(dealt, "alias "+hostile+" for b") {
		t.Errorf("it gives %q and reports %v", dealt, losses)
	}
}

func TestNoDamageToAnyFileGoesUnnoticed(t *testing.T) {
	identity, recipient := newIdentity(t)
	for _, recipients := range [][]string{nil, {recipient}} {
		dir := write(t, []int{0, 1}, recipients, sessionWith("a"), sessionWith("b", "alias")).Dir
		paths, _ := filepath.Glob(filepath.Join(dir, "*"))
		for _, path := range paths {
			whole := require.File(t, path)
			expectDamage := func(text []byte) {
				t.Helper()
				must(t, os.WriteFile(path, text, 0o600))
				require.ErrorSays(t, verify(t, dir, identity), "is damaged")
			}
			for i := range whole {
				flipped := slices.Clone(whole)
				flipped[i] ^= 1 << (i % 8)
				expectDamage(flipped)
				expectDamage(whole[:i])
			}
			expectDamage(append(slices.Clone(whole), 0))
			must(t, os.Remove(path))
			require.ErrorSays(t, verify(t, dir, identity), "is incomplete")
			must(t, os.WriteFile(path, whole, 0o600))
		}
		must(t, verify(t, dir, identity))
	}
}

func TestAnEncryptedBackupTakesOneOfItsKeys(t *testing.T) {
	first, firstRecipient := newIdentity(t)
	second, secondRecipient := newIdentity(t)
	wrong, _ := newIdentity(t)
	b := write(t, []int{0}, []string{firstRecipient, secondRecipient}, sessionWith("a"))
	must(t, verify(t, b.Dir, first))
	must(t, verify(t, b.Dir, second))
	must(t, b.CheckSums(t.Context()))
	require.ErrorSays(t, verify(t, b.Dir, wrong), "wrong key")
	require.ErrorSays(t, verify(t, b.Dir, ""), "give --identity")
	require.ErrorSays(t, verify(t, b.Dir, filepath.Join(b.Dir, manifestFile)), "not an identity file")

	secret, _ := os.ReadFile(first)
	_, err := Create(t.TempDir(), "source", []string{string(secret)})
	if require.ErrorSays(t, err, "age public key"); strings.Contains(err.Error(), "SECRET") {
		t.Fatal("the error repeats a secret key")
	}
}

func TestABackupThatChangesAfterItsVerificationIsNotDealt(t *testing.T) {
	b := write(t, []int{0}, nil, sessionWith("a"))
	s, err := b.Split(t.Context(), keyspace.Even(1), ignoreProgress)
	must(t, err)
	path := filepath.Join(b.Dir, b.Parts[0].File)
	text, _ := os.ReadFile(path)
	must(t, os.WriteFile(path, bytes.ReplaceAll(text, []byte("value"), []byte("other")), 0o600))
	_, err = s.Distribute(t.Context(), func(int, []byte) error { return nil }, ignoreProgress)
	require.ErrorSays(t, err, "checksum is wrong")
}

func TestOnlyAWholeFleetMakesABackup(t *testing.T) {
	dir := t.TempDir()
	w, err := Create(dir, "source", nil)
	must(t, err)
	part, sent := stream(keyspace.Even(2), 1, []session.Item{sessionWith("a")})
	for i := range sent {
		if _, ok := errors.AsType[SourceError](w.Add(part, 0, bytes.NewReader(sent[:i]), ignoreStored)); !ok {
			t.Fatalf("the first %d bytes of a stream passed for all of it", i)
		}
	}
	must(t, w.Add(part, 0, bytes.NewReader(sent), ignoreStored))
	_, err = w.Finish()
	require.ErrorSays(t, err, "every hash slot")
	require.ErrorSays(t, verify(t, dir, ""), "is incomplete")

	_, err = Create(dir, "source", nil) // over what an interrupted backup left
	must(t, err)
	_, err = Create(write(t, []int{0}, nil).Dir, "source", nil)
	require.ErrorSays(t, err, "is not empty")
}

// The folder in testdata was written by the first version that had backups, and must always be readable.
func TestTheFirstFormatCanStillBeRead(t *testing.T) {
	b, err := Open("testdata/format-1")
	must(t, err)
	want := []string{"alias ip:10.45.0.7 for pdu:7", "consumer charging in 0", "session pdu:7 with 1", "session plain with 0"}
	if dealt, _ := deal(t, b, 1); !slices.Equal(dealt, want) {
		t.Fatalf("it holds %q", dealt)
	}
}

func TestNoSessionThatIsMisreadIsDealt(t *testing.T) {
	large := sessionWith("a")
	large.Value = bytes.Repeat([]byte("value"), 1000)
	var items []session.Item
	for i := range 2 * session.PieceBytes / len(large.Value) {
		large.Key = fmt.Append(nil, i)
		items = append(items, large)
	}
	b := write(t, []int{0}, nil, items...)
	s, err := b.Split(t.Context(), keyspace.Even(1), ignoreProgress)
	must(t, err)
	path := filepath.Join(b.Dir, b.Parts[0].File)
	text, _ := os.ReadFile(path)
	must(t, os.WriteFile(path, bytes.Replace(text, []byte("value"), []byte("other"), 1), 0o600))
	_, err = s.Distribute(t.Context(), func(_ int, piece []byte) error {
		if bytes.Contains(piece, []byte("other")) {
			t.Error("it was dealt")
		}
		return nil
	}, ignoreProgress)
	require.ErrorSays(t, err, "checksum is wrong")
}
