package admin

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"fmt"
	"net/http"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/operate/owners"
	"example.com/muster/internal/store/witness"
)

// Census reads every witness's records. It needs no operator's key.
func (c *Client) Census(ctx context.Context) *owners.Census {
	return c.CensusAt(ctx, c.Look(ctx, c.Config.WitnessGroups()...))
}

// CensusAt is Census for a caller that has just looked at the witnesses.
func (c *Client) CensusAt(ctx context.Context, witnesses []*Group) *owners.Census {
	tables := make([]owners.Table, len(c.Config.WitnessVoters))
	_ = ForEach(witnesses, func(g *Group) error {
		w, _ := witness.Of(g.Number)
		tables[w] = c.readTable(ctx, g)
		if tables[w] == nil && g.Leader() != nil { // which may have just lost its place
			tables[w] = c.readTable(ctx, c.Look(ctx, g.Number)[0])
		}
		return nil
	})
	return owners.Take(c.Config.Name, cmp.Or(c.Config.FirstGroups, c.Config.Groups), c.Config.Groups, tables)
}

// readTable returns nil if the witness is silent.
func (c *Client) readTable(ctx context.Context, g *Group) owners.Table {
	if g.Leader() == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, LookTimeout)
	defer cancel()
	var records adminapi.Records
	addr := g.Leader().Addr
	response, err := c.Caller.DoAt(ctx, adminapi.Callee{Group: g.Number, Seated: true}, http.MethodGet, addr, adminapi.RecordsPath, nil)
	if err != nil || ReadReply(addr, response, &records) != nil {
		return nil
	}
	table, _ := records.Decode()
	return table
}

// AskWitness gives witness w a Read, or signs and gives it a Create or a Close. An error means that it may be repeated.
func (c *Client) AskWitness(ctx context.Context, w int, q witness.Request) (reply witness.Reply, _ error) {
	key, err := c.Config.OperatorKey()
	if err != nil {
		return reply, Permanent(err)
	}
	if q.NeedsOperator() {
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
