package peer

import (
	"crypto/tls"
	"slices"

	"example.com/muster/internal/protocol/roster"
)

// A pod's own IP address falls silent when its node restarts, and nobody is left there to say that it is vacant.
// But the same pod starts again at another address, and its [BootList] shows that the last process has ended.
//
// The question is like that of a vacancy, and selects successorProtocol. It is a boot key.
const successorProtocol = "muster-successor"

// possibleSuccessors returns the bound addresses of the processes that have p's slot and name, and to which there is a link.
func (t *Transport) possibleSuccessors(p roster.Process) (addrs []string) {
	for _, l := range t.links {
		if t.cfg.BootList != nil && l.from.Slot == p.Slot && l.from.SharesName(p) && !slices.Contains(addrs, l.from.Bound) {
			addrs = append(addrs, l.from.Bound)
		}
	}
	return addrs
}

// isSucceeded reports whether this process, or the voter at one of some addresses, has followed p in its pod.
func (t *Transport) isSucceeded(p roster.Process, addrs []string) bool {
	return t.cfg.BootList.hasEnded(p.Boot) || slices.ContainsFunc(addrs, func(addr string) bool { return t.ask(addr, successorProtocol, p.Boot[:]) })
}

func (t *Transport) answerSuccession(conn *tls.Conn) {
	answer(conn, len(roster.BootKey{}), func(question []byte) bool { return t.cfg.BootList.hasEnded(roster.BootKey(question)) })
}

// leaveTrace adds a new boot key to the boot list, if there is one. It blocks.
func (t *Transport) leaveTrace(boot roster.BootKey) {
	if t.cfg.BootList == nil {
		return
	}
	if err := t.cfg.BootList.add(boot); err != nil {
		t.cfg.Log.Warn("this pod's next process will be unable to show that this one has ended", "error", err)
	}
}
