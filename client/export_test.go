package client

// ReplyLength also measures a command, which has the form of a reply.
var ReplyLength = replyLength

// ForgetFollowers leaves a client knowing only the leaders, as after Dial in a large fleet.
func (c *Client) ForgetFollowers() {
	for _, g := range *c.fleet.groups.Load() {
		g.mu.Lock()
		g.route.members = []string{g.route.leader}
		g.mu.Unlock()
	}
}
