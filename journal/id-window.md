# The window for IDs
<!-- topic: sessions and commands -->

A group remembers the reply to each write for two minutes, so that a repeat has no effect. Those replies are most of a busy voter's memory, so the time had to become a setting.

Replicas must agree on when a reply is forgotten, but each voter reads `fleet.toml` for itself, at its own restart.

| option | |
|---|---|
| each voter uses its own setting | Replicas would differ on whether a repeat takes effect |
| a replicated setting, changed by an entry | It needs a snapshot item, and a rule for when a new leader's value takes over |
| a field in each write | The write's bytes are hashed to detect a reused ID, so a repeat through another leader would be refused |
| **the leader states it at the start of every entry** | About twenty bytes a round, nothing in snapshots, and nothing at all for the default |

So a write is remembered for the window of the voter that took it, which is the voter that the client can ask (`CLIENT IDWINDOW`). The Go client asks
in its greeting, and stops repeating a call in time for the shortest window that the call has met. Replies must leave their queue in order, so
after the window shrinks, new ones are kept until the last old one goes.
