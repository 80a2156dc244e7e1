package client

import "context"

// HasLevel reports whether the group of a key has reached a feature level. The client's user must be allowed to read that key.
func (r Raw) HasLevel(ctx context.Context, key []byte, level int) (bool, error) {
	return r.client.hasLevel(ctx, level, "EXISTS", string(key))
}

// hasLevel asks the group that serves a read. Any voter tells the level that it has applied, and a level only rises, so a
// yes is always true. A no is true only from a voter that has just served the read, since any other may be behind.
func (c *Client) hasLevel(ctx context.Context, level int, read ...any) (bool, error) {
	for servedOn := (*conn)(nil); ; {
		question := callFor([]byte(read[1].(string)))
		question.add("CLIENT", "LEVEL")
		told, err := numberOf(c.repeat(ctx, judging, question))
		if err != nil || told >= int64(level) || question.via == servedOn {
			return told >= int64(level), err
		}
		proof := newCall(read)
		if _, err := c.repeat(ctx, judging, proof); err != nil {
			return false, err
		}
		servedOn = proof.via
	}
}
