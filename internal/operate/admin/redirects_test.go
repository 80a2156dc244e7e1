package admin

import (
	"strings"
	"syscall"
	"testing"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/protocol/voter"
)

func TestAGroupIsServingOnlyIfItsRedirectsLeadToItsLeader(t *testing.T) {
	const name, direct = "db0:7000", "10.0.0.1:7000"
	copyThatSendsTo := func(addr string) answer {
		s := &adminapi.Status{}
		s.Self.Addr, s.State, s.Reason, s.Redirect = name, voter.Waiting, "it is asking the group for its slot", addr
		return answer{addr: name, status: s}
	}
	for _, c := range []struct {
		when    string
		atName  answer
		sentTo  string
		problem string
	}{
		{"the voters give the bound address", copyThatSendsTo(""), direct, ""},
		{"the copy passes clients on", copyThatSendsTo(direct), name, ""},
		{"the copy turns clients away", copyThatSendsTo(""), name, "turns them away: it is asking the group"},
		{"the copy redirects to itself", copyThatSendsTo(name), name, "sends them back to itself"},
		{"nothing has the name", answer{addr: name, err: &unreachableError{name, syscall.ECONNREFUSED}}, name, "nothing is running at " + name},
	} {
		answers := healthy()
		for _, a := range answers {
			a.status.Redirect = c.sentTo
		}
		answers[0].addr = direct
		answers = append(answers, c.atName)
		if health := groupFromAnswers(0, homes, answers).Health; health.Serving() != (c.problem == "") {
			t.Errorf("when %s, the group is %s", c.when, health)
		}
		if got := text(t, answers); !strings.Contains(got, c.problem) {
			t.Errorf("when %s, status lacks %q:\n%s", c.when, c.problem, got)
		}
	}
}
