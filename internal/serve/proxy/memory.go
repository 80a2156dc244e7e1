package proxy

import "time"

// The proxy's memory is of three kinds, besides consumers' pages and take-overs, which have the bounds below.
//
// A connection takes connectionCost, and there are at most Config.MaxClients.
//
// Commands in progress end without any help from their programs. So when they take maxWork, readers wait.
// shares.go keeps a group that is down from taking all of it.
//
// Unread replies and unfinished commands stay for as long as a program likes, so waiting would let one
// program stop the others. When they take Config.MaxBuffers, the connection that holds the most is closed.
// With the defaults that cannot happen to a lone connection that reads single keys: it starts nothing while
// it holds a quarter of the bound, is read ahead only up to half, and the replies then on their way take at most half.
const (
	// maxWork bounds the bytes of all commands in progress.
	maxWork = 64 << 20
	// connectionCost is the memory of an idle connection: mostly two goroutines' stacks.
	connectionCost = 20 << 10
	// partCost is the memory of one call to the fleet, without its words: mostly a goroutine's stack.
	partCost = 8 << 10
	// wordCost is the memory of a word or a reply, without its bytes.
	wordCost = 64
	// pageCost is the greatest page of a listing of keys.
	pageCost = 256 << 10

	// maxTakeOvers bounds the SESSION.TAKEOVERs in progress, each of which has a page of eight groups, and 2,048 calls.
	maxTakeOvers = 4
	// maxPagesAhead bounds the bytes of all consumers' pages, besides one for each. A page is kept twice.
	maxPagesAhead = 16 << 20

	// window bounds the keys of one connection's commands in progress, unless one command has more.
	window = 128
	// maxValues bounds the reply to one MGET, as the voters do.
	maxValues = 16 << 20
	// maxQueued bounds the commands of one transaction, as the voters do.
	maxQueued = 4 << 20

	// A connection's input starts at minInput. It doubles whenever a read fills it, up to
	// maxInput, and beyond that only for as long as one command needs.
	minInput, maxInput = 4 << 10, 64 << 10
	// keptWords is the most words for which a connection keeps room between commands.
	keptWords = 64

	// Before its password, a connection may send only small commands, leave few replies unread, and not stay long.
	maxLoginFrame, loginShare, loginTime = 2 << 10, 1 << 10, 10 * time.Second
)

// Memory returns the most that the proxy keeps, with some room for garbage.
func (s *Server) Memory() int64 {
	return int64(s.cfg.MaxClients)*connectionCost + s.cfg.MaxBuffers + 2*maxWork + 2*maxPagesAhead
}

// connectionShare is the most that a connection may hold and still start a command, and the largest reply to KEYS.
func (s *Server) connectionShare() int64 { return s.cfg.MaxBuffers / 4 }

// mayReadAhead reports whether memory is plentiful enough to keep input that has to wait. See intake.go.
func (s *Server) mayReadAhead() bool { return s.buffered.Load() < s.cfg.MaxBuffers/2-maxInput }

// sizeOf returns the memory of a command's words.
func sizeOf(words [][]byte) (size int64) {
	for _, word := range words {
		size += int64(len(word)) + wordCost
	}
	return size
}

// evict closes the connections that hold the most, until the rest are within the bound.
// Call it after adding to s.buffered, with no lock held.
func (s *Server) evict() {
	if s.buffered.Load() <= s.cfg.MaxBuffers {
		return
	}
	s.evicting.Lock()
	defer s.evicting.Unlock()
	for s.buffered.Load() > s.cfg.MaxBuffers {
		var largest *conn
		var most int64
		for _, c := range s.connections() {
			if held := c.out.held.Load(); held > most {
				largest, most = c, held
			}
		}
		if largest == nil {
			return
		}
		s.closing(largest.socket, outOfMemory, nil)
		largest.abort()
	}
}
