package frontend

import (
	"example.com/muster/internal/config/users"
	"example.com/muster/internal/serve/frontend/resp"
	"example.com/muster/internal/store/session"
)

// Every voter has the key of alias tokens, and the login with which sweepers revoke them. A revoked token
// with a made-up number would refuse every real one of its hash slot. So a sweeper also proves its
// group, with that group's key, and may revoke only the tokens which that group issues.

const notItsAlias = resp.Failure("NOPERM a sweeper may revoke only the tokens of its own group's aliases, after CLIENT SWEEPER")

// proveSweeper answers CLIENT SWEEPER.
func (c *Conn) proveSweeper(call *resp.Call) {
	proof, verify := string(call.Word()), c.service.cfg.GroupOfProof
	if call.Ended() && verify != nil {
		group, err := verify(proof)
		if err != nil {
			call.Fail("NOPERM that is not signed with a group's key")
		} else {
			c.sweepsFor = &group
		}
	}
	c.replyOK(call)
}

// sampledUser is whose load a connection's commands are. Where no password is needed, a sweeper is logged in as anybody is.
func (c *Conn) sampledUser() string {
	if c.sweepsFor != nil && c.user.Name == users.Default {
		return users.Sweeper
	}
	return c.user.Name
}

// confineSweeper fails a revocation by a voter's login, unless the alias is of the group that it has proved.
func (c *Conn) confineSweeper(call *resp.Call) {
	if call.Op.Kind != session.Revoke || c.user.May(users.Write) {
		return
	}
	for alias := range call.Op.Labels.All() {
		if c.sweepsFor == nil || c.service.cfg.Routes().Keyspace.Owner(int(alias.Slot)) != *c.sweepsFor {
			call.Fail(notItsAlias)
		}
	}
}

// checkAliases answers ALIAS.CHECK from what this voter has applied. It is a hint, so it takes no round.
func (c *Conn) checkAliases(call *resp.Call) {
	page := call.Bytes("a page", 0, session.MaxClaims)
	if c.user.Limited() {
		call.Fail("NOPERM a user with prefixes may not send ALIAS.CHECK: use SESSION.CARRIES")
	}
	if call.Ended() {
		verdicts := c.service.cfg.Backend.Sessions().Carried(page)
		c.reply().Bulk(verdicts)
	}
}
