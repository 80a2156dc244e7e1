package client

// As returns a store that writes for an owner, in place of [Options.Owner]. So do its transactions, batches and pipelines.
//
// Anyone can read a session's fence, even an owner that has lost the session. So each of this store's writes that takes
// a fence also names the owner, and fails with [ErrFenced] unless the session is that owner's. There are two exceptions:
// a handover to that owner, which is refused if the owner has been fenced, and a Patch with a fence of zero.
//
// With "", the fence alone is enough, except on a session that has come from a fenced owner: see [Client.FenceOwner].
// To work on any owner's sessions, as when handling their timers, give the owner that you have read.
func (s *Store[T]) As(owner string) *Store[T] { return &Store[T]{s.client, s.codec, owner} }

// actFor makes a write depend on its session's owner, as [Store.As] says. Every write that takes a fence comes through here.
func (w *write) actFor(owner string) {
	if owner == "" {
		return
	}
	words := fields{w.command.body, new(error)}
	name, _, fence := words.bytes(), words.bytes(), words.bytes()
	switch {
	case string(name) == "SESSION.CREATE":
	case string(name) == "SESSION.PATCH" && string(fence) == "0":
	case string(name) == "SESSION.HANDOVER" && string(words.bytes()) == owner:
	default:
		w.command.add("IFOWNER", owner)
	}
}
