package proxy

import (
	"testing"

	"example.com/muster/client"
)

func TestNoReplyRestsOnAnAliasThatALossHasFreed(t *testing.T) {
	const create = "SESSION.CREATE k smf v ALIAS x token"
	for name, c := range map[string]struct {
		commands    []string
		linked      bool
		call, reply string
	}{
		"a take":          {[]string{"POOL.TAKE ips k"}, false, "once POOL.TAKE ips k", "*3 $1 7 $1 x $1 t"},
		"a create":        {[]string{create}, false, "once " + create, "*2 :1 :1"},
		"in a pipeline":   {[]string{create, "PING"}, false, "once " + create, "*2 :1 :1"},
		"with a link":     {[]string{create, "PING"}, true, "first " + create, "*2 :1 :1"},
		"a transaction":   {[]string{"MULTI", create, "EXEC"}, false, "together " + create, "*1 *2 :1 :1"},
		"an empty lookup": {[]string{"LOOKUP.KEYS x supi ONLY"}, false, "LOOKUP.KEYS x supi PREFIX  ONLY", "*0"},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, Config{}, func(s *stage) {
				s.silent, s.linked = true, c.linked
				p, idle := s.connect(), s.connect()
				p.send(c.commands...)
				if c.commands[0] == "MULTI" {
					p.expect("+OK", "+QUEUED")
				}
				s.answer(c.call, c.reply)
				p.expect("nothing")
				s.fail("loss of x", client.ErrLost)
				p.expect("closed")
				idle.expect("closed")
			})
		})
	}
}
