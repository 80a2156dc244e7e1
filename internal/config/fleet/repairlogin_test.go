package fleet

import (
	"crypto/ed25519"
	"os"
	"testing"

	"example.com/muster/internal/config/users"
)

func TestOnlyAProofOfAListedOperatorsKeyRepairsAliases(t *testing.T) {
	c, other := newFleet(t, 1), newFleet(t, 1)
	voter := must(c.Credentials(0, 0))
	public := must(c.OperatorKey()).Public().(ed25519.PublicKey)
	ok(t, os.Remove(c.PasswordsPath()))
	for _, sent := range []string{must(c.RepairLogin()).Password, must(c.Login()).Password, string(public), ""} {
		if voter.Authenticate(Login{repairUser, sent}, true) != nil {
			t.Errorf("%q is accepted, though it is no proof", sent)
		}
	}
	if !voter.Users().Find(repairUser).Accepts(users.Hash(public)) {
		t.Error("a proof of the operator's key would be refused")
	}
	ok(t, os.Rename(other.path(operatorsPath), c.path(operatorsPath)))
	if voter.Users().Find(repairUser).Accepts(users.Hash(public)) {
		t.Error("a proof of a key that has been replaced would be accepted")
	}
}
