package sweeper

import (
	"context"
	"slices"
	"strconv"
)

// pipelineSize commands are sent at once, on each of at most maxConnections.
const pipelineSize, maxConnections = 1024, 8

// askEach sends a command for each reservation, and returns the replies. That to one which is in use, or whose hash slot is moving, may be a refusal.
func (l *link) askEach(ctx context.Context, part []reservation, add func(*pipeline, reservation)) ([]reply, error) {
	const usualCommand = 160
	p := pipeline{text: make([]byte, 0, len(part)*usualCommand)}
	for _, r := range part {
		add(&p, r)
	}
	all, err := l.send(ctx, &p)
	for _, r := range all {
		if err := r.err("EXISTS", "TRYAGAIN moving"); err != nil {
			return nil, err
		}
	}
	return all, err
}

// ask sends one command.
func (l *link) ask(ctx context.Context, name string, arguments ...[]byte) (reply, error) {
	var p pipeline
	p.add(name, arguments...)
	all, err := l.send(ctx, &p)
	if err != nil {
		return nil, err
	}
	return all[0], all[0].err()
}

// ownGroup returns its number, as an argument.
func (s *sweeper) ownGroup() []byte { return strconv.AppendInt(nil, int64(s.Group), 10) }

// keep makes s.kept hold a link to the present leader of each of the groups, and no other.
func (s *sweeper) keep(groups []int) {
	for group, leader := range s.kept {
		if !slices.Contains(groups, group) || leader.addr != s.Routes().Route(group).LeaderAddr() {
			leader.close()
			delete(s.kept, group)
		}
	}
	for _, group := range groups {
		if s.kept[group] == nil {
			s.kept[group] = s.dial(group)
		}
	}
}
