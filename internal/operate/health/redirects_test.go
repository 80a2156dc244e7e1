package health

import (
	"strings"
	"syscall"
	"testing"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/lab/admintest"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/protocol/voter"
)

func TestAGroupIsServingOnlyIfItsRedirectsLeadToItsLeader(t *testing.T) {
	const name, direct = "db0:7000", "10.0.0.1:7000"
	copyThatSendsTo := func(addr string) admin.Answer {
		s := &adminapi.Status{}
		s.Self.Addr, s.State, s.Reason, s.Redirect = name, voter.Waiting, "it is asking the group for its slot", addr
		return admin.Answer{Addr: name, Status: s}
	}
	for _, c := range []struct {
		when    string
		atName  admin.Answer
		sentTo  string
		problem string
	}{
		{"the voters give the bound address", copyThatSendsTo(""), direct, ""},
		{"the copy passes clients on", copyThatSendsTo(direct), name, ""},
		{"the copy turns clients away", copyThatSendsTo(""), name, "turns them away: it is asking the group"},
		{"the copy redirects to itself", copyThatSendsTo(name), name, "sends them back to itself"},
		{"nothing has the name", admin.Answer{Addr: name, Err: &admin.UnreachableError{Addr: name, Err: syscall.ECONNREFUSED}}, name, "nothing is running at " + name},
	} {
		answers := admintest.Healthy()
		for _, a := range answers {
			a.Status.Redirect = c.sentTo
		}
		answers[0].Addr = direct
		answers = append(answers, c.atName)
		if health := admin.GroupFromAnswers(0, admintest.Homes, answers).Health; health.Serving() != (c.problem == "") {
			t.Errorf("when %s, the group is %s", c.when, health)
		}
		if got := text(t, answers); !strings.Contains(got, c.problem) {
			t.Errorf("when %s, status lacks %q:\n%s", c.when, c.problem, got)
		}
	}
}
