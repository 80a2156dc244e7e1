package sweeper

import (
	"cmp"
	"context"
	"net"
	"slices"
	"strconv"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/config/resolver"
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
func (s *sweeper) keep(groups []int) error {
	for group, leader := range s.kept {
		if !slices.Contains(groups, group) || leader.addr != s.Routes().Route(group).LeaderAddr() {
			leader.close()
			delete(s.kept, group)
		}
	}
	for _, group := range groups {
		if s.kept[group] == nil {
			leader, err := s.dial(group)
			if err != nil {
				return err
			}
			s.kept[group] = leader
		}
	}
	return nil
}

// dial makes a link to a group's leader, which connects at its first command.
func (s *sweeper) dial(group int) (*link, error) {
	addr := s.Routes().Route(group).LeaderAddr()
	config, login, err := s.Credentials(group, fleet.HostOf(addr))
	if err != nil {
		return nil, err
	}
	names, dialer := cmp.Or(s.Names, resolver.Default), net.Dialer{Timeout: timeout}
	connect := func(ctx context.Context) (conn net.Conn, err error) {
		if config == nil {
			conn, err = names.Dial(ctx, dialer, addr)
		} else {
			conn, err = names.DialTLS(ctx, dialer, addr, config)
		}
		if err != nil {
			return nil, err
		}
		err = s.logIn(conn, group, login)
		if err != nil {
			conn.Close()
		}
		return conn, err
	}
	return &link{addr: addr, connect: connect}, nil
}

func (s *sweeper) logIn(conn net.Conn, group int, login fleet.Login) error {
	var p pipeline
	if login.User != "" {
		p.add("AUTH", []byte(login.User), []byte(login.Password))
	}
	if s.Proof != nil {
		p.add("CLIENT", []byte("SWEEPER"), []byte(s.Proof(group))) // if that is refused, so are the revocations, but the checks need no proof
	}
	all, err := exchange(conn, &p)
	if err != nil || login.User == "" {
		return err
	}
	return all[0].err()
}
