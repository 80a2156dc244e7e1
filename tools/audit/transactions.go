package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"time"
)

// Transactions move amounts between a few accounts, so every read of them all must find the same sum.

const accounts, openingAmount = 6, 1000

// A balance is an account's value: its amount, and the serial number of the transfer that left it.
type balance struct {
	amount   int
	transfer int32
}

func (b balance) String() string { return fmt.Sprint(b.amount, " ", b.transfer) }

type account struct {
	key string
	balance
	stamp
}

func (g *group) accountKey(n int) string { return fmt.Sprint(g.hashTag(), "account", n) }

func accountIn(key string, r reply) account {
	a := account{key: key, stamp: stamp{r.at(1).number(), r.at(3).number()}}
	_, _ = fmt.Sscan(r.at(0).text(), &a.amount, &a.transfer) // a bad value spoils the sum
	return a
}

// exec runs commands between MULTI and EXEC, and returns the reply to EXEC.
func (l *link) exec(commands ...[]string) reply {
	attempts := l.exchange(slices.Concat([][]string{{"MULTI"}}, commands, [][]string{{"EXEC"}})...)
	return attempts[len(attempts)-1].reply
}

// readAccounts reads all the accounts in one transaction, and judges their sum. It returns nil if it was turned away.
func (l *link) readAccounts() (all []account) {
	var commands [][]string
	for n := range accounts {
		commands = append(commands, []string{"SESSION.GET", l.accountKey(n)})
	}
	sum := 0
	for n, r := range l.exec(commands...).items() {
		a := accountIn(l.accountKey(n), r)
		all, sum = append(all, a), sum+a.amount
		keep(l.history, &l.seenTransfers, a.transfer)
	}
	if wiped := l.Beyond && sum == 0; all != nil && !wiped {
		l.judge(whole, sum == accounts*openingAmount, "at %v the accounts were %v", now(), all)
	}
	return all
}

// transfer returns two of the accounts as a new transfer would leave them.
func transfer(all []account) (pair []account) {
	serial, amount := serials.Add(1), 1+rand.N(100)
	for i, n := range rand.Perm(len(all))[:2] {
		a := all[n]
		a.balance = balance{a.amount + []int{amount, -amount}[i], serial}
		pair = append(pair, a)
	}
	return pair
}

func (a account) update() []string {
	return []string{"SESSION.UPDATE", a.key, fmt.Sprint(a.fence), a.balance.String()}
}

// transact runs contending clients with each form of transaction.
func (g *group) transact(ctx context.Context) {
	clients := g.newCrew()
	for _, form := range []func(*link){(*link).transferAtomically, (*link).transferUnderWatch} {
		for range 2 {
			l := g.newLink()
			clients.repeat(5*time.Millisecond, func() { form(l) })
		}
	}
	<-ctx.Done()
	clients.stop()
}

// transferAtomically sends its transaction until the outcome is known, and then once more.
func (l *link) transferAtomically() {
	all := l.readAccounts()
	if all == nil {
		return
	}
	pair := transfer(all)
	words := []string{"SESSION.ATOMIC", l.hashTag()}
	for _, a := range pair {
		words = slices.Concat(words, []string{"6"}, a.update(), []string{"IFVERSION", fmt.Sprint(a.version)})
	}
	words = append(words, "ID", idAt(now(), pair[0].transfer))
	from := now()
	a := l.exchange(words)[0]
	first := a.reply
	if !a.final() && !a.tooLate() {
		if first = l.call(words...); !a.turnedAway() && (l.emptiedAt.Load() > int64(from) || l.confirmedSince(from)) {
			l.repeatedTransfers.Store(pair[0].transfer, only(l.number))
		}
	}
	again := l.call(words...)
	forgotten := again.tooLate() && now()-from < l.window()
	if first.final() && (again.final() || forgotten) { // in an abandoned fleet, call gives up
		l.judge(once, reflect.DeepEqual(first, again), "at %v, %v got %v and then %v", now(), words, first, again)
	}
	if first.final() || a.tooLate() {
		command := fmt.Sprintf("SESSION.ATOMIC, whose first attempt got %v at %v and whose extra repeat got %v,", a.value, a.to, again.value)
		l.settleTransfer(pair, first.word() == "", command, from, first)
	}
}

// transferUnderWatch depends on WATCH alone to keep it from undoing another's transfer.
func (l *link) transferUnderWatch() {
	keys := []string{l.accountKey(rand.N(accounts / 2)), l.accountKey(accounts/2 + rand.N(accounts/2))}
	attempts := l.exchange([]string{"UNWATCH"}, []string{"WATCH", keys[0], keys[1]}, []string{"SESSION.GET", keys[0]}, []string{"SESSION.GET", keys[1]})
	if slices.ContainsFunc(attempts, func(a attempt) bool { return a.word() != "" || a.value == nil }) {
		l.close()
		return
	}
	pair := transfer([]account{accountIn(keys[0], attempts[2].reply), accountIn(keys[1], attempts[3].reply)})
	from := now()
	if r := l.exec(pair[0].update(), pair[1].update()); r.word() != "UNKNOWN" {
		l.settleTransfer(pair, r.items() != nil, "EXEC", from, r)
	}
}

// settleTransfer records a transfer's outcome. One that was applied must show in the next read.
func (l *link) settleTransfer(pair []account, applied bool, command string, from time.Duration, r reply) {
	if !applied {
		l.refusals.Store(pair[0].transfer, fmt.Sprintf("%v: %s in group %d got %v", span{from, now()}, command, l.number, r.value))
		keep(l.history, &l.refusedTransfers, pair[0].transfer)
		return
	}
	l.add(l.Counts, "transactions applied", 1)
	for _, after := range l.readAccounts() {
		for _, before := range pair {
			if before.key == after.key {
				l.judge(saved, after.version > before.version, "at %v, %v had been applied, but %v was read", now(), pair, after)
			}
		}
	}
}
