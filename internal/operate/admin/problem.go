package admin

import (
	"time"
)

const (
	// WholeFleet is the Group of a Problem that several groups share.
	WholeFleet = -1
	// MergeFrom is how many like problems are told as one.
	MergeFrom = 3
	// ExpiryWarning is how long before a certificate expires that becomes a problem.
	ExpiryWarning = 30 * 24 * time.Hour
)

// A Problem is something wrong, and what to do about it.
type Problem struct {
	Group    int      `json:"group"`
	Health   Health   `json:"health"` // how grave it is
	What     string   `json:"what"`
	Evidence []string `json:"evidence,omitempty"`
	Advice   string   `json:"advice,omitzero"`
	Command  string   `json:"command,omitzero"`

	// IsStop means that it says why its group does not serve. Zone is set if it is about a whole zone, or a voter of one in which nothing answers.
	IsStop bool   `json:"-"`
	Zone   string `json:"-"`

	// Many words the problem for several groups at once. Problems with the same many are
	// merged, and its what then follows their number.
	Many Remedy `json:"-"`
}

type Remedy struct{ What, Advice, Command string }

// OrMany lets a problem be merged with like ones, under the same advice and command.
func (p Problem) OrMany(what string) Problem {
	p.Many = Remedy{what, p.Advice, p.Command}
	return p
}
