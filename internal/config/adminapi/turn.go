package adminapi

import "time"

// TurnPath takes a signed call with a [Turn]. A voter gives the turn to one command at a time, and
// answers any other with 409. It is kept only in memory, and no promise about sessions rests on it.
const TurnPath = "/v1/turn"

// TurnLasts is how long a turn lasts unless it is ended, since its command may have been killed.
const TurnLasts = 20 * time.Second

// A Turn keeps two operators from taking at once a step that only one may take.
type Turn struct {
	// ID is random, and good for one turn, so that a request cannot be replayed.
	ID  string `json:"id"`
	End bool   `json:"end,omitzero"`
}
