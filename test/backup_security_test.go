//go:build full

package test

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/store/backup"
)

func TestOnlyTheOperatorCanBackUpOrRestore(t *testing.T) {
	t.Parallel()
	s := newSite(t, rig.Options{})
	s.save(5)
	operator, err := s.Config.OperatorKey()
	must(t, err)
	_, otherKey, _ := ed25519.GenerateKey(nil)
	nothing := sha256.Sum256(nil)
	post := func(uri string, signature, body []byte, want int) http.Header {
		t.Helper()
		request, err := http.NewRequest(http.MethodPost, "http://"+fleet.HTTPAddr(s.voters[0][0].Addr())+uri, bytes.NewReader(body))
		must(t, err)
		request.Header.Set(adminapi.DigestHeader, hex.EncodeToString(nothing[:]))
		request.Header.Set(adminapi.SignatureHeader, hex.EncodeToString(signature))
		response, err := http.DefaultClient.Do(request)
		must(t, err)
		defer response.Body.Close()
		if text, _ := io.ReadAll(response.Body); response.StatusCode != want {
			t.Fatalf("%s is answered with %d, not %d: %q", uri, response.StatusCode, want, text)
		}
		return response.Header
	}
	sign := func(key ed25519.PrivateKey, group int, uri string) []byte {
		return s.Config.SignCall(key, fleet.Call{Group: group, URI: uri, Digest: nothing[:]})
	}
	for _, uri := range []string{adminapi.BackupPath, adminapi.RestoreCheckPath, adminapi.RestoreLoadPath, adminapi.RestoreOpenPath} {
		for _, signature := range [][]byte{nil, sign(otherKey, 0, uri), sign(operator, 1, uri), sign(operator, 0, uri+"?id=other")} {
			post(uri, signature, nil, http.StatusForbidden)
		}
		post(uri, sign(operator, 0, uri), []byte("another body"), http.StatusBadRequest)
	}

	// Whoever overhears a signed request for a backup cannot use it again.
	challenge := post(adminapi.BackupPath, sign(operator, 0, adminapi.BackupPath), nil, http.StatusConflict).Get(adminapi.ChallengeHeader)
	uri := adminapi.BackupPath + "?challenge=" + challenge
	post(uri, sign(operator, 0, uri), nil, http.StatusOK)
	post(uri, sign(operator, 0, uri), nil, http.StatusConflict)

	// A voter's copy of the folder has no operator's key.
	folder := s.backUp()
	confirmed := s.planRestore(folder)
	must(t, os.RemoveAll(filepath.Join(s.Config.Dir, "operator")))
	s.MustFail("operator", "backup", "--to", s.EmptyDir())
	s.MustFail("operator", "restore", confirmed...)
	s.verify()
}

func TestABackupsManifestGivesAwayNoFence(t *testing.T) {
	t.Parallel()
	s := newSite(t, rig.Options{})
	s.save(1)
	var manifest backup.Manifest
	must(t, json.Unmarshal(require.File(t, filepath.Join(s.backUp(), "manifest.json")), &manifest))
	// A new session's fence is its version.
	if _, _, counter := manifest.Totals(); int64(counter) <= s.versions[0] {
		t.Errorf("the manifest's counter is %d, and the newest fence is %d", counter, s.versions[0])
	}
}

func TestARestoresPlanSaysIfNoOperatorOfTheFleetHasSignedTheBackup(t *testing.T) {
	t.Parallel()
	s := newSite(t, rig.Options{})
	s.save(1)
	folder := s.backUp()
	if plan := s.MustRun("restore", "--from", folder); strings.Contains(plan, "Unproved") {
		t.Errorf("the fleet's own backup is doubted:\n%s", plan)
	}
	s.MustRun("rotate", "operator", "--unchecked")
	must(t, rig.Says(s.MustRun("restore", "--from", folder), "Unproved", "--allow-unproved --confirm"))
	plan := rig.PlanIn(s.MustRun("restore", "--from", folder))
	s.MustFail("may be forged", "restore", "--from", folder, "--confirm", plan)
	s.MustRun("restore", "--from", folder, "--confirm", plan, "--allow-unproved")
}
