package frontend

import (
	"strings"

	"example.com/muster/internal/serve/audit"
	"example.com/muster/internal/serve/frontend/resp"
)

func (c *Conn) audit(kind audit.Kind, who, what string) {
	c.service.cfg.Audit.Add(audit.Event{Kind: kind, Who: who, From: c.wire.RemoteAddr().String(), What: what})
}

// auditFailure logs a command that was not permitted. It leaves out the failure's text, which may quote a key.
func (c *Conn) auditFailure(cmd *command, failure resp.Failure) {
	switch {
	case cmd == nil:
	case strings.HasPrefix(string(failure), "NOPERM") && c.authenticated():
		c.audit(audit.Refused, c.user.Name, cmd.Name)
	case failure == needPassword && cmd.rules&beforeAuth == 0: // many libraries try HELLO first
		c.audit(audit.LoginFailed, "", "no credential")
	}
}
