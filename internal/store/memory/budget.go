// Package memory says how much memory a voter needs, and holds its process to that.
//
// budget.go has the formula that the documents and the Kubernetes manifests use.
// docs/operate/memory.md explains it to operators.
package memory

// The formula is storeCopies * max_store_mib + baseBytes, and at least LeastTotal.
const (
	// storeCopies allows for three copies of the store, each with its overdraft
	// and its fragmentation, and for the log. The three are the store itself,
	// the old records that a snapshot in progress still reads, and the snapshot
	// that a voter which has fallen behind is receiving.
	storeCopies = 4
	// baseBytes is the runtime, and the least that buffers and the log are given.
	baseBytes = 128 << 20
	// LeastTotal is the smallest limit under which a voter is known to fit. However small
	// its store is, clients that do not read their replies can bring it close to this.
	LeastTotal = 256 << 20
)

// A Budget divides a voter's memory. All figures are in bytes.
type Budget struct {
	// Total bounds the memory of the process.
	Total int64
	// Store is the size at which the group answers OOM to writes that would grow it.
	Store int64
}

// ForStore returns the budget of a voter whose store may grow to the given size.
func ForStore(store int64) Budget {
	return Budget{Total: max(storeCopies*store+baseBytes, LeastTotal), Store: store}
}

// Reserved is the part of Total that a machine should have for each of its voters. It allows for two copies of
// the store, which is the most that has been measured through restarts and catching up. See journal/sizing.md.
func (b Budget) Reserved() int64 { return min(2*b.Store+LeastTotal, b.Total) }

// Within returns the budget with its store made smaller, if that is needed to fit a limit.
func (b Budget) Within(limit int64) Budget {
	const leastStore = 1 << 20
	store := max((limit-baseBytes)/storeCopies, leastStore)
	return Budget{Total: min(b.Total, limit), Store: min(b.Store, store)}
}

// Log is the share of the applied entries that are kept in case a voter lags.
func (b Budget) Log() int64 { return min(8<<20+b.Store/4, 64<<20) }

// Clients is the share of all clients' unparsed commands and unread replies.
// Buffers grow by doubling, so these may really take twice as much.
func (b Budget) Clients() int64 { return min(32<<20+b.Store/4, 256<<20) }

// SpareBuffers is the share of the empty buffers that are kept for later replies.
func (b Budget) SpareBuffers() int64 { return b.Clients() / 8 }

// Garbage is the most that a small heap may grow by between collections.
func (b Budget) Garbage() int64 { return b.Total / 8 }
