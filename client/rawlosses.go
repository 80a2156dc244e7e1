package client

import "context"

// A lost session's aliases are freed, and their groups can then answer without the group that has the loss. The client's own
// methods look for such a loss (see lossAnywhere). These let a caller do the same for the commands that it sends as they are.

// MayHaveLost reports whether [Raw.LossOfAliases] would have anything to do. It never waits.
func (r Raw) MayHaveLost() bool { return r.client.mayHaveLost() }

// LossOfAliases returns a loss that may have freed some aliases which have just been reserved for a key, or why there may be one, or nil.
func (r Raw) LossOfAliases(ctx context.Context, key string, aliases ...string) error {
	w := newWrite(nil, key, nil)
	for _, alias := range aliases {
		Alias(alias)(w)
	}
	return r.client.lossOfAliases(ctx, w)
}

// LossOfLookup is the same for a lookup's value whose keys have just been listed. It may wait, as [Store.Lookup] does.
func (r Raw) LossOfLookup(ctx context.Context, value string) error {
	return r.client.lossAnywhere(ctx, value)
}
