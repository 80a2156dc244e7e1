package admin

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"net/http"
	"sync"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/operate/owners"
	"example.com/muster/internal/store/bounded"
	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/witness"
)

// Census reads every witness's records. It needs no operator's key.
func (c *Client) Census(ctx context.Context) *owners.Census {
	if !c.Config.HasWitnesses() {
		return c.censusOfLeaders(ctx)
	}
	return c.CensusAt(ctx, c.Look(ctx, c.Config.WitnessGroups()...))
}

// CensusAt is Census for a caller that has just looked at the witnesses.
func (c *Client) CensusAt(ctx context.Context, witnesses []*Group) *owners.Census {
	tables := make([]owners.Table, len(c.Config.WitnessVoters))
	unread := ForEach(witnesses, func(g *Group) (err error) {
		w, _ := witness.Of(g.Number)
		tables[w], err = c.readTable(ctx, g)
		if tables[w] == nil && err == nil && g.Leader() != nil { // which may have just lost its place
			tables[w], err = c.readTable(ctx, c.Look(ctx, g.Number)[0])
		}
		return err
	})
	for len(tables) > c.Config.WitnessesInUse() && tables[len(tables)-1] == nil { // it has never had a group
		tables = tables[:len(tables)-1]
	}
	census := owners.Take(c.Config.Name, cmp.Or(c.Config.FirstGroups, c.Config.Groups), c.Config.Groups, tables)
	census.Unread = unread
	return census
}

// censusOfLeaders takes each group's own word, so that a fleet can be backed up before it is given witnesses.
func (c *Client) censusOfLeaders(ctx context.Context) *owners.Census {
	table, list := owners.Table{}, witness.List{{}}
	for group, h := range c.Reports(ctx, c.LookAtAll(ctx)) {
		era := witness.Founding{Era: 1}
		r := witness.Record{Owner: era, Base: witness.Position{Founding: era}, Noted: true, List: list}
		r.Holdings = *witness.HoldingsOf(h.Ownership(c.Config.FirstGroups))
		table[group] = &witness.Reply{Records: []witness.Record{r}}
	}
	return owners.Take(c.Config.Name, c.Config.FirstGroups, c.Config.Groups, []owners.Table{table})
}

// Reports returns what the leaders of some groups say of their hash slots. It leaves out those that are silent.
func (c *Client) Reports(ctx context.Context, groups []*Group) map[int]*keyspace.Holding {
	var mu sync.Mutex
	reports := map[int]*keyspace.Holding{}
	_ = ForEach(groups, func(g *Group) error {
		h := new(keyspace.Holding)
		if g.Leader() != nil && c.Ask(ctx, LookTime(ctx), g.Number, g.Leader().Addr, adminapi.HoldingPath, nil, h) == nil && h.Check() == nil && h.Group == g.Number {
			mu.Lock()
			defer mu.Unlock()
			reports[g.Number] = h
		}
		return nil
	})
	return reports
}

// readTable returns nil if the witness is silent, and an error too if it is not, but its answer is too long.
func (c *Client) readTable(ctx context.Context, g *Group) (owners.Table, error) {
	if g.Leader() == nil {
		return nil, nil
	}
	ctx, cancel := context.WithTimeout(ctx, LookTime(ctx))
	defer cancel()
	var records adminapi.Records
	addr := g.Leader().Addr
	response, err := c.Caller.DoAt(ctx, adminapi.Callee{Group: g.Number, Seated: true}, http.MethodGet, addr, adminapi.RecordsPath, nil)
	if err == nil {
		err = ReadReply(addr, response, &records)
	}
	if errors.Is(err, bounded.ErrTooLong) {
		return nil, fmt.Errorf("the records of %s: %w", witness.GroupName(g.Number), err)
	} else if err != nil {
		return nil, nil
	}
	table, _ := records.Decode()
	return table, nil
}

// AskWitness gives witness w a Read, or signs and gives it any other request. An error means that it may be repeated.
func (c *Client) AskWitness(ctx context.Context, w int, q witness.Request) (reply witness.Reply, _ error) {
	key, err := c.Config.OperatorKey()
	if err != nil {
		return reply, Permanent(err)
	}
	if q.Op != witness.Read {
		q.Proof = ed25519.Sign(key, q.SignedText())
	}
	g := c.Look(ctx, witness.Group(w))[0]
	if g.Leader() == nil {
		return reply, fmt.Errorf("witness %d is %s, with no leader", w, g.Health)
	}
	var encoded []byte
	if err := c.Ask(ctx, AskTimeout, g.Number, g.Leader().Addr, adminapi.RecordsPath, q.Append(nil), &encoded); err != nil {
		return reply, err
	}
	err = reply.Decode(encoded)
	if err == nil && reply.Status == witness.Unavailable {
		err = fmt.Errorf("witness %d could not answer", w)
	}
	return reply, err
}

// AwaitCensus returns a census that gives each hash slot one owner, and passes any further checks. It waits a while for that.
func (c *Client) AwaitCensus(ctx context.Context, checks ...func(*owners.Census) error) (census *owners.Census, err error) {
	err = Insist(ctx, func() error {
		census = c.Census(ctx)
		err := census.Check()
		if err != nil {
			err = fmt.Errorf("%w: see `%s`", err, c.Command("status", ""))
		}
		for _, check := range checks {
			err = cmp.Or(err, check(census))
		}
		return err
	})
	return census, err
}

// OwnersOf returns a fleet's map, for tools that want keys in a given group. Where no record is heard, it has the owners of epoch 0.
func OwnersOf(ctx context.Context, f *fleet.Config) keyspace.Map {
	c := NewClient(f)
	defer c.Close()
	return c.Census(ctx).Map
}
