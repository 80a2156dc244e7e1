package server

import (
	"sync"

	"example.com/muster/internal/serve/undertaker"
)

// slowToFree is the size of store from which a dead process's memory would keep its sockets open for over 10 ms.
const slowToFree = 64 << 20

var undertakerStarted sync.Once

// prepareForDeath sees to it that a large voter's peers and clients learn of its death at once.
func (s *server) prepareForDeath() {
	if s.voter.Sessions().Bytes() < slowToFree {
		return
	}
	undertakerStarted.Do(func() {
		if _, err := undertaker.Start(); err != nil {
			s.log.Info("if this process is killed, that will be noticed only as soon as a freeze", "because", err)
		}
	})
}
