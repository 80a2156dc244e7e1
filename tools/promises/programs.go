package main

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"

	"example.com/muster/client"
)

// In these scenarios the only clients are plain Redis programs, which all go through one muster proxy.

// restartProxy gives the next so long for a command, and reports whether the last one's exit was clean.
func restartProxy(s syscall.Signal, timeout string) (clean bool) {
	proxy.signal(s)
	<-proxy.ended
	state := proxy.cmd.ProcessState
	expect(p(35), state.ExitCode() <= 1, "the proxy ended with %v", state)
	if !await(2*patience, func() bool {
		proxy = startProxyWith(timeout)
		proxy.doomed.Store(true) // it exits if no voter answers
		c := &program{}
		defer c.hangUp()
		if await(12, func() bool { return c.connected() || arrives(proxy.ended, 0.01) }); c.conn != nil {
			proxy.doomed.Store(false)
			return true
		}
		proxy.signal(syscall.SIGKILL)
		<-proxy.ended
		return false
	}) {
		panic("the proxy does not start")
	}
	return state.Success()
}

func freezeProxy(meanwhile func()) {
	proxy.signal(syscall.SIGSTOP)
	defer proxy.signal(syscall.SIGCONT)
	meanwhile()
}

// deafenProxy loses the replies of all voters, as the proxy goes on sending.
func deafenProxy(action string) (heal func()) {
	return w.filter(fmt.Sprintf("ip saddr != %s ip daddr %s %s", set(clientIPs), proxyIP, action))
}

// A short timeout makes commands fail in every way, and a long one leaves the window of IDs as their only limit.
func anyTimeout() string { return draw("200ms", "1s", "10s") }

var proxyFaults = []fault{
	{"kill the proxy", func([]*voter) { restartProxy(syscall.SIGKILL, anyTimeout()) }},
	{"shut the proxy down", func([]*voter) { restartProxy(syscall.SIGTERM, anyTimeout()) }},
	{"freeze the proxy", func([]*voter) { freezeProxy(func() { sleep(w.between(0, 2)) }) }},
	{"lose the leaders' replies to the proxy", func(all []*voter) {
		if leaders := those(all, func(v *voter) bool { return statusOf(v.addr).Role == "leader" }); len(leaders) > 0 {
			defer w.filter(dropping(ips(leaders), []string{proxyIP}))()
		}
		sleep(w.between(1, 3))
	}},
	{"lose all replies to the proxy", func([]*voter) { defer deafenProxy("drop")(); sleep(w.between(0, 2)) }},
}

// programLoad is 72 connections in teams of three, half of them pipelined, and three more that list keys.
func programLoad() {
	w.form()
	goClients = [2]*client.Client{dial(client.Options{}), dial(client.Options{})}
	plantStandingSessions()
	startFirstProxy()
	for team := range 24 {
		for range 3 {
			c, depth := &program{}, []int{1, 24}[team%2]
			every(0.01*float64(depth+3), func() {
				c.playWithCells(team, depth, map[bool]float64{true: 0.05 + 0.3*rand.Float64(), false: patience}[team < 4])
			})
		}
	}
	between := &program{database: 3}
	every(0.1, listByProxy("KEYS *", "DBSIZE"))
	every(0.05, listByProxy("SCAN 0 COUNT 500"))
	every(0.05, func() { listBetweenWrites(between) })
}

func harmVotersBehindProxy(seconds float64) {
	sideBySide(matching(podFaults(), "^(kill (one|three|at)|pause|cut|deafen|clone (two|a paused|a cut-off)|a storm)"), nil, seconds, false, resizer.next)
}

// programs harms the voters and the proxy while the fleet resizes. Then it tries what has just one right outcome on a calm fleet.
func programs(seconds float64) {
	programLoad()
	turn, all := 0, slices.Concat(w.seats...)
	stop := meanwhile(0, func() {
		sleep(w.between(0.5, min(6, seconds/10)))
		f := proxyFaults[turn%len(proxyFaults)]
		turn++
		note("FAULT: %s", f.name)
		countFault(f.name)
		f.run(all)
	})
	harmVotersBehindProxy(seconds)
	stop()
	stopLoad()
	restartProxy(syscall.SIGTERM, "60s")
	readBack()
	hangUpDuringFailover()
	followHangUps()
	shutDownUnderLoad()
	loseWritesUnderReaders()
}

// proxyFreezes stops the proxy while it has writes that were applied and not answered, until their IDs have been forgotten.
func proxyFreezes(float64) {
	programLoad()
	restartProxy(syscall.SIGKILL, "2m")
	sleep(2)
	countFault("freeze the proxy for longer than the window of IDs")
	heal := deafenProxy("drop")
	sleep(w.between(0, 0.1))
	together(func() { harmVotersBehindProxy(window) }, func() {
		freezeProxy(func() { // it wakes to broken connections, before its own timeout
			reset := w.filter(fmt.Sprintf("ip saddr != %s ip daddr %s %s", set(clientIPs), proxyIP, rejecting[0]))
			heal()
			sleep(longestMemory - 5)
			reset()
			sleep(5)
		})
	})
	sleep(3)
	stopLoad()
	freezeWithARepeatOnItsWay()
	readBack()
}

// increments returns one INCR for each of so many keys.
func increments(prefix string, keys int) (commands [][]string) {
	for i := range keys {
		commands = append(commands, []string{"INCR", fmt.Sprint(prefix, i)})
	}
	return commands
}

func mustConnect() *program {
	c := &program{}
	if !await(patience, c.connected) {
		panic("the proxy does not answer")
	}
	return c
}

func (c *program) count(key string) int64 {
	return atoi(text(c.exchange(patience, []string{"GET", key})[0]))
}

// hangUpDuringFailover sends writes while the leaders are frozen, and reads no reply.
func hangUpDuringFailover() {
	const times = 25
	countFault("hang up while the leaders are frozen")
	commands, c, reader := increments("hung up ", 20), mustConnect(), mustConnect()
	var leaders []*voter
	for _, vs := range w.seats {
		leaders = append(leaders, leading(vs)[0])
	}
	thaw := freeze(leaders...)
	c.send(patience, slices.Repeat(commands, times)...)
	c.hangUp()
	for _, words := range commands {
		var got int64
		await(patience, func() bool { got = reader.count(words[1]); return got >= times })
		expect(p(81), got == times, "%d increments of %q, by a program that hung up, left %d", times, words[1], got)
	}
	thaw()
	settle(p(4, 34), slices.Concat(w.seats...)...)
}

// followHangUps has a program send a long pipeline to a frozen fleet, and hang up. Another's command must then see its last write.
func followHangUps() {
	all, padding := slices.Concat(w.seats...), slices.Repeat(increments("padding ", 20), 10)
	created := mustConnect().exchange(patience, []string{"SESSION.CREATE", "left", "owner", "value", "ALIAS", "ip:left", "RESERVE"})[0]
	for _, c := range []struct{ last, next, want string }{
		{"SET flag raised", "GET flag", "raised"},
		{fmt.Sprint("SESSION.DELETE left ", item(created, 1)), "SESSION.LOOKUP ip:left", "<nil>"},
		{"OWNER.FENCE - leaver", "SESSION.CREATE late leaver value", "FENCED"},
	} {
		countFault("hang up while every voter is frozen")
		leaver, follower, thaw := mustConnect(), mustConnect(), freeze(all...)
		leaver.send(patience, append(slices.Clip(padding), strings.Fields(c.last))...)
		leaver.hangUp()
		sleep(2) // for the proxy to notice
		follower.send(patience, strings.Fields(c.next))
		thaw()
		r := follower.receive(1)[0]
		expect(p(431), strings.HasPrefix(fmt.Sprint(r), c.want), "a program sent %q and hung up, and another's %q then got %v", c.last, c.next, r)
		settle(p(4, 34), all...)
	}
}

// shutDownUnderLoad requires that exactly the writes which were answered have been applied.
func shutDownUnderLoad() {
	countFault("shut the proxy down, and count")
	commands := increments("shutdown ", 32)
	answers := make([]int64, len(commands))
	tasks := []func(){func() {
		sleep(1)
		expect(p(88), restartProxy(syscall.SIGTERM, "60s"), "the proxy's exit was not clean")
	}}
	for i, words := range commands {
		c := mustConnect()
		tasks = append(tasks, func() {
			for c.conn != nil {
				for _, r := range c.exchange(patience, slices.Repeat([][]string{words}, 1+i)...) {
					answers[i] = max(answers[i], number(r))
				}
			}
		})
	}
	together(tasks...)
	c := mustConnect()
	for i, words := range commands {
		got := c.count(words[1])
		expect(p(88), got == answers[i], "%q is %d after %d answers", words[1], got, answers[i])
	}
}

// freezeWithARepeatOnItsWay has writes applied, loses their replies, and then loses only large packets, such as their repeats.
// The frozen proxy cannot take those back, and its kernel goes on trying.
func freezeWithARepeatOnItsWay() {
	countFault("freeze the proxy while its repeats are held up")
	restartProxy(syscall.SIGTERM, "2m")
	var pushes [][]string
	for i := range 16 {
		pushes = append(pushes, []string{"RPUSH", fmt.Sprint("repeated ", i), noise[:1000]})
	}
	c, direct := mustConnect(), newCaller("app")
	length := func(words []string) int64 {
		return number(direct.insist(patience, "a:"+words[1], "LLEN", "a:"+words[1]))
	}
	c.exchange(patience, []string{"CLIENT", "UNORDERED"}) // or each push would wait for a reply that is lost
	c.exchange(patience, pushes...)                       // which connects to every leader
	heal := deafenProxy("drop")
	c.send(patience, pushes...)
	for _, words := range pushes {
		await(patience, func() bool { return length(words) == 2 })
	}
	pass := w.filter(fmt.Sprintf("ip saddr %s ip daddr != %s meta length > 900 drop", proxyIP, clientIP))
	reset := deafenProxy(rejecting[0])
	heal()
	sleep(1)
	reset()
	sleep(2)
	freezeProxy(func() {
		note("OUTCOME: %d connections hold repeats", undelivered())
		busy := newCaller("app") // an idle group may remember IDs for longer
		defer meanwhile(0.005, func() { key := fmt.Sprint("a:busy", rand.N(100)); busy.insist(1, key, "SET", key, "busy") })()
		sleep(longestMemory)
		pass()
		await(patience, func() bool { return undelivered() == 0 })
		sleep(1) // for the voters to read whatever has come
	})
	c = mustConnect()
	for _, words := range pushes {
		n := c.exchange(patience, []string{"LLEN", words[1]})[0]
		expect(p(81, 237), n == int64(2), "two pushes to %q left %v elements", words[1], n)
	}
}

// undelivered counts the connections on which the proxy's kernel still has a kilobyte or more to send.
func undelivered() (n int64) {
	for line := range strings.Lines(read(fmt.Sprintf("/proc/%d/net/tcp", w.host(proxyIP)))) {
		var queued int
		fmt.Sscanf(strings.Fields(line)[4], "%x:", &queued) // which fails for the heading
		n += oneIf(queued >= 1000)
	}
	return n
}

// loseWritesUnderReaders rolls a group back. No connection may see the older state, and an idle one must be closed too.
func loseWritesUnderReaders() {
	const readersOfEach = 30
	commands, idle, writer := increments("loss ", 32), mustConnect(), mustConnect()
	highest := make([]atomic.Int64, len(commands))
	var over atomic.Bool
	tasks := []func(){func() {
		for ; writer.conn != nil && !over.Load(); sleep(0.01) {
			for i, r := range writer.exchange(patience, commands...) {
				highest[i].Store(max(highest[i].Load(), number(r)))
			}
		}
	}, func() {
		defer over.Store(true)
		sleep(1)
		ping := func() any { return idle.exchange(patience, []string{"PING"})[0] }
		expect(p(70, 85), ping() == "PONG", "a connection was closed before any loss")
		countFault("lose writes under readers")
		group, _ := ownerOf("GET", "a:"+commands[0][1]) // after the moves, another may have none of the counters, and so nothing to lose
		beginLoss(nil)
		lossyFaults[0].run(w.victims(group, true), func(...int) {})
		expect(p(85), await(patience, func() bool { return ping() == unheard }), "an idle connection is still open after a rollback")
	}}
	for i := range readersOfEach * len(commands) {
		c, key := mustConnect(), i%len(commands)
		tasks = append(tasks, func() {
			for sleep(0.2 * rand.Float64()); c.conn != nil && !over.Load(); sleep(0.2) {
				floor := highest[key].Load()
				if r := c.exchange(patience, []string{"GET", commands[key][1]})[0]; word(r) == "" {
					expect(p(85), atoi(text(r)) >= floor, "a reader saw %v after %d", r, floor)
				}
			}
		})
	}
	together(tasks...)
}
