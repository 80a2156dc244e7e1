# A repeat in another build's words

The outside check demands that a repeat gets exactly the first reply. In `upgrade-mixed` (seed 8401) two writes got `FENCED` from release 7, and their repeats got `FENCED` from this build, whose text is longer. It reported promises 40 and 239.
A group remembers the outcome, and the voter that answers words it. [The manual](../../docs/reference/commands.md) says that only an error's first word is fixed.

The judge now turns release 7's two texts of `FENCED` into today's, and still compares whole replies. Any other difference is a breach as before. The kept record was judged again, and held.

**Second reading** (another model): as strict. Only two texts are rewritten, both of `FENCED`, and they stay apart from each other.
