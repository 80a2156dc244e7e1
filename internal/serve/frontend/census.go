package frontend

// DBSIZE cannot be answered while the store is still counting the keys that have just passed their date (session/census.go).
// So it waits, unless its connection carries other callers' commands. It is refused only if they pass while it is in flight.

const stillCounting = "many keys have just passed their date, and are still being counted: try again"

func (c *Conn) awaitsCensus() bool {
	backend := c.service.cfg.Backend
	return c.wait.forCensus && backend.Leads() && backend.Sessions().CensusIsBehind()
}
