package server

import (
	"sync"

	"example.com/muster/internal/config/users"
	"example.com/muster/internal/store/session"
)

// An audience says which keys' values may be compressed together, by the latest users that any client has been admitted under.
type audience struct {
	mu    sync.Mutex
	users *users.Table
	of    session.Audience
}

func (a *audience) get() session.Audience {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.of
}

// users rereads the users. The audience follows at once, so a new user's first write is already kept apart.
func (s *server) users() *users.Table {
	latest, a := s.credentials.Users(), &s.audience
	a.mu.Lock()
	defer a.mu.Unlock()
	if latest != a.users {
		a.users, a.of = latest, latest.Audience()
	}
	return latest
}
