package client

import (
	"fmt"
	"time"
)

// A collector keeps writes that are yet to be sent, for a [Transaction] or a [Batch].
type collector[T any] struct {
	store  *Store[T]
	writes []*write
}

// Create adds a write like [Store.Create].
func (c *collector[T]) Create(key, owner string, value T, options ...Option) {
	c.addWithValue("SESSION.CREATE", key, value, options, owner)
}

// Update adds a write like [Store.Update].
func (c *collector[T]) Update(key string, fence int64, value T, options ...Option) {
	c.addWithValue("SESSION.UPDATE", key, value, options, fence)
}

// Handover adds a write like [Store.Handover].
func (c *collector[T]) Handover(key string, fence int64, owner string, options ...Option) {
	c.add("SESSION.HANDOVER", key, options, fence, owner)
}

// HandoverWith adds a write like [Store.HandoverWith].
func (c *collector[T]) HandoverWith(key string, fence int64, owner string, value T, options ...Option) {
	c.addWithValue("SESSION.HANDOVER", key, value, options, fence, owner, "VALUE")
}

// Touch adds a write like [Store.Touch].
func (c *collector[T]) Touch(key string, fence int64, ttl time.Duration) {
	c.add("SESSION.TOUCH", key, nil, fence, milliseconds(ttl))
}

// Delete adds a write like [Store.Delete].
func (c *collector[T]) Delete(key string, fence int64, options ...Option) {
	c.add("SESSION.DELETE", key, options, fence).deletes = true
}

func (c *collector[T]) addWithValue(name, key string, value T, options []Option, args ...any) {
	encoded, err := c.store.codec.Encode(value)
	w := c.add(name, key, options, append(args, encoded)...)
	if err != nil {
		w.err = fmt.Errorf("muster: encoding the value of %q: %w", key, err)
	}
}

func (c *collector[T]) add(name, key string, options []Option, args ...any) *write {
	command := new(command)
	command.add(name, key)
	command.add(args...)
	w := newWrite(command, key, options)
	w.actFor(c.store.owner)
	c.writes = append(c.writes, w)
	return w
}
