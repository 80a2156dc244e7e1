package sweeper

import (
	"cmp"
	"context"
	"errors"
	"net"
	"slices"
	"time"

	"github.com/redis/go-redis/v9"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/config/resolver"
)

const (
	// pipelineSize commands are sent at once, on each of at most maxConnections.
	pipelineSize   = 1024
	maxConnections = 8
	timeout        = 2 * time.Second
	bufferBytes    = 4 << 10
)

// ask sends a command for each reservation, and returns the replies. That to one which is in use, or whose hash slot is moving, may be nil.
func ask(ctx context.Context, leader *redis.Client, part []reservation, words func(reservation) []any) ([]any, error) {
	pipeline := leader.Pipeline()
	cmds, replies := make([]*redis.Cmd, len(part)), make([]any, len(part))
	for i, r := range part {
		cmds[i] = pipeline.Do(ctx, words(r)...)
	}
	pipeline.Exec(ctx) // each command has its own error
	for i, cmd := range cmds {
		if err := cmd.Err(); err != nil && err != redis.Nil && !redis.HasErrorPrefix(err, "EXISTS") && !redis.HasErrorPrefix(err, "TRYAGAIN moving") {
			return nil, err
		}
		replies[i] = cmd.Val()
	}
	return replies, nil
}

// keep makes s.kept hold a client for the present leader of each of the groups, and no other.
func (s *sweeper) keep(groups []int) error {
	for group, leader := range s.kept {
		if !slices.Contains(groups, group) || leader.Options().Addr != s.Routes().Route(group).LeaderAddr() {
			leader.Close()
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

// dial makes a client of a group's leader, which connects at its first command.
func (s *sweeper) dial(group int) (*redis.Client, error) {
	addr := s.Routes().Route(group).LeaderAddr()
	config, login, err := s.Credentials(group, fleet.HostOf(addr))
	if err != nil {
		return nil, err
	}
	names, dialer := cmp.Or(s.Names, resolver.Default), net.Dialer{Timeout: timeout}
	guarded := func(ctx context.Context, _, addr string) (conn net.Conn, err error) {
		if config == nil {
			conn, err = names.Dial(ctx, dialer, addr)
		} else {
			conn, err = names.DialTLS(ctx, dialer, addr, config)
		}
		if err != nil {
			return nil, err
		}
		return &guardedConn{Conn: conn}, nil
	}
	return redis.NewClient(&redis.Options{
		Addr: addr, Dialer: guarded, Username: login.User, Password: login.Password, Protocol: 2, DisableIdentity: true,
		PoolSize: maxConnections, MaxRetries: -1, DialerRetries: 1, DialTimeout: timeout, ReadTimeout: timeout,
		ReadBufferSize: bufferBytes, WriteBufferSize: bufferBytes,
		OnConnect: func(ctx context.Context, conn *redis.Conn) error {
			if s.Proof == nil {
				return nil
			}
			err := conn.Do(ctx, "CLIENT", "SWEEPER", s.Proof(group)).Err()
			if _, refused := errors.AsType[redis.Error](err); refused {
				return nil // the checks need no proof, and it will refuse the revocations
			}
			return err
		},
	}), nil
}
