package witnesslink

import "example.com/muster/internal/protocol/roster"

// A stray is a data group's process that is not at its address in fleet.toml. If all of a group's processes are strays, they
// cannot find each other. So each says on every link where it is, and the witness introduces them.

func (c *Client) sayIfStray(l *link) {
	if c.cfg.Addr != c.cfg.Fleet().Addr(c.cfg.Self.Group, c.cfg.Self.Slot) {
		l.send(straysFrame, (&Whereabouts{Self: c.self}).append)
	}
}

func (c *Client) receiveStrays(payload []byte) error {
	told, err := parseWhereabouts(payload)
	for i := 0; err == nil && c.cfg.Found != nil && i < len(told.Members); i++ {
		c.cfg.Found(told.Members[i].Addr)
	}
	return err
}

func (s *Server) receiveStray(l *link, payload []byte) error {
	said, err := parseWhereabouts(payload)
	if err != nil || l.isStray() { // once is enough, so that a link cannot flood the others
		return err
	} else if said.Self.Addr == "" {
		return errMalformed
	}
	l.said = said
	told := Whereabouts{Members: s.Strays(l.who.Group)}
	for _, stray := range s.strayLinks(l.who.Group) {
		stray.send(straysFrame, told.append)
	}
	return nil
}

func (l *link) isStray() bool { return l.said.Self.Addr != "" }

func (s *Server) strayLinks(group int) []*link {
	return s.linksWhere(func(l *link) bool { return l.who.Group == group && l.isStray() })
}

// Strays returns the latest of a group's.
func (s *Server) Strays(group int) (strays []roster.Process) {
	for _, l := range s.strayLinks(group) {
		strays = append(strays, l.said.Self)
	}
	return strays[max(0, len(strays)-maxMembers):]
}
