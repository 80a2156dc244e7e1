package client

// Hold adds a write that changes only a session's version. So the transaction
// fails with [ErrFenced] unless the fence, and the store's owner if it has one, are still the session's.
func (t *Transaction[T]) Hold(key string, fence int64, options ...Option) {
	t.add("SESSION.PATCH", key, options, fence)
}

// IncrBy adds n to the number that a plain key holds, as INCRBY does. A successful Commit sets the sum, and gives this
// write a zero stamp. Beside a write to a session, such as [Transaction.Hold], only that session's owner can count:
//
//	t := store.Transaction()
//	t.Hold("{imsi-1}:pdu", fence)
//	used := t.IncrBy("{imsi-1}:bytes", 1500)
//	_, err := t.Commit(ctx)
func (t *Transaction[T]) IncrBy(key string, n int64) (sum *int64) { return t.count("INCRBY", key, n) }

// HIncrBy is [Transaction.IncrBy] for a field of a hash.
func (t *Transaction[T]) HIncrBy(key, field string, n int64) (sum *int64) {
	return t.count("HINCRBY", key, field, n)
}

func (t *Transaction[T]) count(name, key string, args ...any) *int64 {
	w := &write{command: new(command), key: key, sum: new(int64)}
	w.command.add(name, key)
	w.command.add(args...)
	t.writes = append(t.writes, w)
	return w.sum
}
