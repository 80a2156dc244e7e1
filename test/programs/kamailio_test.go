//go:build full

package programs

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"example.com/muster/internal/lab/rig/rigtest"
)

func TestKamailiosToposEndsEveryCallAfterACrash(t *testing.T) { losesNothing(t, newTopos) }

func TestKamailiosScriptCountsEveryRegistrationOnce(t *testing.T) { losesNothing(t, newRegistrar) }

// kamailio is called by SIPp, which never sends a request twice. So any failure is seen.
type kamailio struct {
	*site
	config string
}

func newKamailio(s *site, config, module string, scenarios ...string) kamailio {
	rigtest.Need(s, "kamailio", "kamailio")
	rigtest.Need(s, "setpriv", "util-linux")
	rigtest.Need(s, "sipp", "sip-tester")
	if found, _ := filepath.Glob("/usr/lib/*/kamailio/modules/" + module + ".so"); found == nil {
		rigtest.Skip(s, fmt.Errorf("%s is missing: install kamailio-redis-modules", module))
	}
	s.install(append(scenarios, "kamailio.cfg", config)...)
	return kamailio{s, config}
}

func (k kamailio) start() *daemon {
	// If the test itself is killed, Kamailio must get a signal on which it stops its children.
	d := k.spawn("setpriv", "--pdeathsig", "TERM",
		"kamailio", "-f", k.config, "-DD", "-E", "-m", "512", "-Y", k.Dir, "-w", k.Dir)
	k.await("Kamailio", func() error { return probe(k.IP) })
	return d
}

// probe sends a request that Kamailio and the callee both answer by themselves.
func probe(ip string) error {
	_, err := exchange(ip+":5060", strings.ReplaceAll(fmt.Sprintf(`INFO sip:probe@%s SIP/2.0
Via: SIP/2.0/UDP 127.0.0.1;rport;branch=z9hG4bK%d
From: <sip:test@127.0.0.1>;tag=1
To: <sip:probe@%[1]s>
Call-ID: probe-%[2]d
CSeq: 1 INFO
Content-Length: 0

`, ip, time.Now().UnixNano()), "\n", "\r\n"), time.Second)
	return err
}

// call plays a scenario once for each line, which has the scenario's fields. The lines of
// one batch get the same Call-IDs every time. It returns what the scenario has logged.
func (k kamailio) call(scenario string, b batch, lines []string) (logged string, err error) {
	fields, log := filepath.Join(k.Dir, "fields.csv"), filepath.Join(k.Dir, "scenario.log")
	if err := os.WriteFile(fields, []byte("SEQUENTIAL\n"+strings.Join(lines, "\n")+"\n"), 0o600); err != nil {
		return "", err
	}
	os.Remove(log)
	err = k.run("sipp", k.IP+":5060", "-sf", scenario, "-inf", fields, "-i", k.Caller, "-mi", k.Caller,
		"-ci", k.Caller, "-p", "5060", "-nostdin", "-nr", "-m", strconv.Itoa(len(lines)), "-timer_resol", "1",
		"-users", strconv.Itoa(atOnce), "-cid_str", fmt.Sprint("%u-", b.first),
		"-recv_timeout", fmt.Sprint(patience.Milliseconds()), "-trace_logs", "-log_file", log, "-trace_err")
	text, _ := os.ReadFile(log)
	return string(text), err
}

func (b batch) imsis() (all []string) {
	for i := range b.count {
		all = append(all, imsi(b.first+i))
	}
	return all
}

// topos hides each side of a call from the other, and keeps what it has removed in hashes.
// Without them it cannot route the BYE that ends the call.
type topos struct {
	kamailio
	dialogs map[batch][]string // for each call: the subscriber, and the Contact that the caller was given
}

func newTopos(s *site) program {
	k := newKamailio(s, "topos.cfg", "topos_redis", "invite.xml", "bye.xml", "callee.xml")
	s.spawn("sipp", "-sf", "callee.xml", "-i", s.Callee, "-mi", s.Callee, "-p", "5060", "-ci", s.Callee, "-nostdin",
		"-timer_resol", "1", "-deadcall_wait", "0", "-trace_err")
	s.await("the callee", func() error { return probe(s.Callee) })
	return &topos{k, map[batch][]string{}}
}

func (t *topos) serve(b batch) error {
	logged, err := t.call("invite.xml", b, b.imsis())
	dialogs := strings.Fields(logged)
	if err == nil && (len(dialogs) != b.count || strings.Contains(logged, t.Callee)) { // topos fails open
		err = fmt.Errorf("of %d callers, not all were answered with the callee hidden:\n%s", b.count, logged)
	}
	t.dialogs[b] = slices.Sorted(slices.Values(dialogs))
	return err
}

func (t *topos) verify(b batch) error {
	_, err := t.call("bye.xml", b, t.dialogs[b])
	return err
}

// registrar keeps each subscriber's address from its routing script, and counts the registrations.
type registrar struct{ kamailio }

func newRegistrar(s *site) program {
	return registrar{newKamailio(s, "registrar.cfg", "ndb_redis", "register.xml", "options.xml")}
}

func (r registrar) serve(b batch) error {
	_, err := r.call("register.xml", b, b.imsis())
	return err
}

func (r registrar) verify(b batch) error {
	_, err := r.call("options.xml", b, b.imsis())
	return err
}
