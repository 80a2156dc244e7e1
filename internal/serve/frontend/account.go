package frontend

import (
	"container/list"
)

// A resource is something of the voter's that clients compete for. Whatever a connection uses is
// charged to it, to its user's account and to the service, so a user gains nothing by opening more
// connections. Two rules then keep users apart, and neither needs a quota to be configured:
//
//   - A resource that comes back by itself is waited for. See share.go.
//   - One that a client can hold for ever is taken back when it runs out, from the user who holds
//     the most. See reclaim.go.
type resource int

const (
	loopTime     resource = iota // nanoseconds of one thread, in the current half of a turn
	inFlight                     // the weight of the commands that the voter has
	memory                       // bytes of unread replies, unfinished commands, transactions and watches
	waitingInput                 // the part of that which is long inputs that wait for room or time; see unread.go
	connections                  // that have logged in
	splices                      // that this follower makes to its leader; see splice.go
	resources
)

// usage is an amount of each resource.
type usage [resources]int

// An account is what all of one user's connections have in common. Each thread has its own for that user.
type account struct {
	tally // the sum of theirs
	queue
	// home is the one on the voter's thread. Only that has the rest, which is under the voter's lock.
	home    *account
	conns   list.List // of *Conn, in the order in which they joined
	holding holding   // of the store
	name    string
}

// charges are a connection's part of an account.
type charges struct {
	account *account
	member  *list.Element // of account.conns
	used    usage
}

// nobody names the account of the connections that have not logged in.
const nobody = ""

// accountOf returns a user's account. Accounts are kept for good: they are small, and only an operator makes users.
func (s *Service) accountOf(name string) *account {
	if s.accounts[name] == nil {
		a := &account{name: name}
		a.home, a.ledger = a, new(ledger)
		if s.isPorter() {
			a.home = s.visit().accountOf(name)
			a.ledger = a.home.ledger
		}
		s.accounts[name] = a
	}
	return s.accounts[name]
}

// use adds to what c is charged. The amount may be negative.
func (c *Conn) use(r resource, amount int) {
	if amount == 0 {
		return
	}
	s, a := c.service, c.account
	if r >= connections { // these change seldom, and their limits are exact
		s, a = s.visit(), a.home
	}
	c.used[r] += amount
	s.add(r, amount)
	a.add(r, amount)
	if !a.listed && r != loopTime {
		a.listed, s.unpublished = true, append(s.unpublished, &a.tally)
	}
}

func (c *Conn) setUse(r resource, amount int) { c.use(r, amount-c.used[r]) }

// join moves c, with all that it uses, to an account.
func (c *Conn) join(a *account) {
	c.service.visit()
	used := c.used
	for r, amount := range used {
		c.use(resource(r), -amount)
	}
	if c.account != nil {
		c.account.home.conns.Remove(c.member)
	}
	c.account, c.line.account, c.member = a, a.home, a.home.conns.PushBack(c)
	for r, amount := range used {
		c.use(resource(r), amount)
	}
}

// greediest returns the home account that has the most connections or splices. If a is among several that do, it returns a.
func (s *Service) greediest(r resource, a *account) *account {
	for _, other := range s.visit().accounts {
		if other.used[r] > a.used[r] {
			a = other
		}
	}
	return a
}
