# The upgraded fleet's witnesses have six slots

The scenario `upgrade` now begins on release 7, which gives each witness six slots on its ten hosts. After the last power cut the check waited for exactly 25 ready slots, and saw 27.
So it reported "a slot was still vacant", while `muster status` passed every check. It now demands a ready voter in every slot that `fleet.toml` lists, the sixth ones too.

**Second reading** (another model): stricter. With five slots the count is the same, and with six the old one would have passed with two slots vacant.
