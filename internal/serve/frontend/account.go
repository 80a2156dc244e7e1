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
	loopTime    resource = iota // nanoseconds of the loop's thread, in the current half of a turn
	inFlight                    // the weight of the commands that the voter has
	memory                      // bytes of unread replies, unfinished commands, transactions and watches
	connections                 // that have logged in
	splices                     // that this follower makes to its leader; see splice.go
	resources
)

// usage is an amount of each resource.
type usage [resources]int

// An account is what all of one user's connections have in common.
type account struct {
	conns   list.List // of *Conn, in the order in which they joined
	used    usage     // the sum of theirs
	holding holding   // of the store
	queue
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
		s.accounts[name] = new(account)
	}
	return s.accounts[name]
}

// use adds to what c is charged. The amount may be negative.
func (c *Conn) use(r resource, amount int) {
	c.used[r] += amount
	c.account.used[r] += amount
	c.service.used[r] += amount
}

func (c *Conn) setUse(r resource, amount int) { c.use(r, amount-c.used[r]) }

// join moves c, with all that it uses, to an account.
func (c *Conn) join(a *account) {
	if old := c.account; old != nil {
		old.conns.Remove(c.member)
		for r, amount := range c.used {
			old.used[r] -= amount
			a.used[r] += amount
		}
	}
	c.account, c.member = a, a.conns.PushBack(c)
}

// greediest returns the account that uses the most of a resource. If a is among several that do, it returns a.
func (s *Service) greediest(r resource, a *account) *account {
	for _, other := range s.accounts {
		if other.used[r] > a.used[r] {
			a = other
		}
	}
	return a
}
