package proxy

import (
	"context"
	"errors"
	"slices"

	"example.com/muster/client"
)

// A loss is found by a call to the group that has it. But a lost session's aliases are freed, and another group can then give them
// out again. So the reply to a command that has taken an alias waits until the Go client has looked for a loss, as in its own writes.

var errMayBeFreedByLoss = errors.New("it took an alias, which a recovery may have taken from one of this proxy's sessions")

// mayTakeAlias is false for most commands, and takes no memory.
func (cmd *command) mayTakeAlias(words [][]byte) bool {
	return cmd.Name == "POOL.TAKE" || cmd.isSession() && cmd.writes() && slices.ContainsFunc(words[2:], func(word []byte) bool { return is(word, "ALIAS") })
}

// unlessLost returns a command's outcome, unless that may rest on a loss.
func (s *Server) unlessLost(ctx context.Context, cmd *command, words [][]byte, reply []byte, err error) ([]byte, error) {
	if err != nil || isError(reply) || !cmd.mayTakeAlias(words) {
		return reply, err
	}
	v := &reserving{server: s}
	if cmd.Name != "POOL.TAKE" {
		v.parse(cmd, words)
	} else if taken := elements(reply); len(taken) > 1 {
		v.named = []string{string(textOf(taken[1]))}
	}
	return reply, s.lossOfAliases(ctx, string(words[1]), v.named...)
}

// lossOfAliases is for aliases that have been taken, so none of its errors means "not applied".
func (s *Server) lossOfAliases(ctx context.Context, key string, aliases ...string) error {
	err := s.cfg.Fleet.LossOfAliases(ctx, key, aliases...)
	if err == nil || errors.Is(err, client.ErrLost) {
		return err
	}
	return errors.Join(client.ErrUnknown, errMayBeFreedByLoss, err)
}
