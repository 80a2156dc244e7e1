package client

import (
	"context"
	"encoding/json"
	"fmt"
	"time"
)

// Forever, as a TTL, means no expiry.
const Forever time.Duration = -1

// Stamp is what a write leaves on a session. Both numbers only ever grow.
type Stamp struct {
	// Version changes with every write.
	Version int64
	// Fence changes with the owner. Writes must give the current one.
	Fence int64
}

// Info is all of a session but its value.
type Info struct {
	Key   string
	Owner string
	Stamp
	// TTL is the time left, or Forever.
	TTL time.Duration
	// Tags may be shared by many sessions. See [Client.Find]. If one has several values, this is the first.
	Tags map[string]string
	// MoreTags has the others. It is nil if no tag has several. See [Info.TagValues].
	MoreTags map[string][]string
	// Aliases are further keys, each unique in the fleet. See [Store.Lookup]. Each [LookupTag] shows as one.
	Aliases []string
}

// TagValues returns all the values of a tag.
func (info Info) TagValues(name string) []string {
	first, has := info.Tags[name]
	if !has {
		return nil
	}
	return append([]string{first}, info.MoreTags[name]...)
}

func (info *Info) addTag(name, value string) {
	if _, has := info.Tags[name]; !has {
		info.Tags[name] = value
		return
	}
	if info.MoreTags == nil {
		info.MoreTags = map[string][]string{}
	}
	info.MoreTags[name] = append(info.MoreTags[name], value)
}

// Session is a session with a value of type T.
type Session[T any] struct {
	Info
	Value T
}

// Codec turns values into the bytes that are stored, and back.
type Codec[T any] struct {
	Encode func(T) ([]byte, error)
	Decode func([]byte) (T, error)
}

// Store is a client's view of the sessions whose values are of type T. All
// stores share one space of keys, so give each its own prefix.
type Store[T any] struct {
	client *Client
	codec  Codec[T]
	owner  string // for which it writes, if any: see ifowner.go
}

// NewStore returns a store whose values go through a codec.
func NewStore[T any](c *Client, codec Codec[T]) *Store[T] {
	return &Store[T]{c, codec, c.options.Owner}
}

// Bytes returns a store of values as they are.
func Bytes(c *Client) *Store[[]byte] {
	same := func(b []byte) ([]byte, error) { return b, nil }
	return NewStore(c, Codec[[]byte]{same, same})
}

// JSON returns a store whose values go through encoding/json.
func JSON[T any](c *Client) *Store[T] {
	return NewStore(c, Codec[T]{
		Encode: func(value T) ([]byte, error) { return json.Marshal(value) },
		Decode: func(b []byte) (value T, err error) {
			err = json.Unmarshal(b, &value)
			return value, err
		},
	})
}

// Get reads a session. The error is ErrNotFound if there is none.
func (s *Store[T]) Get(ctx context.Context, key string) (Session[T], error) {
	return s.describe(ctx, "SESSION.DESCRIBE", key)
}

func (s *Store[T]) describe(ctx context.Context, args ...any) (Session[T], error) {
	return s.described(s.client.do(ctx, harmless, args...))
}

func (s *Store[T]) described(reply []byte, err error) (session Session[T], _ error) {
	err = s.describeInto(&session, reply, err)
	return session, err
}

// describeInto fills an empty session, unless it fails.
func (s *Store[T]) describeInto(session *Session[T], reply []byte, err error) error {
	if err != nil {
		return err
	}
	encoded, ok := session.Info.readReply(reply)
	if !ok {
		*session = Session[T]{}
		return errBadReply
	}
	return s.decodeInto(session, encoded)
}

func (s *Store[T]) decode(info Info, encoded []byte) (Session[T], error) {
	session := Session[T]{Info: info}
	err := s.decodeInto(&session, encoded)
	return session, err
}

// decodeInto gives a session its value, or else empties it.
func (s *Store[T]) decodeInto(session *Session[T], encoded []byte) (err error) {
	session.Value, err = s.codec.Decode(encoded)
	if err != nil {
		err = fmt.Errorf("muster: decoding the value of %q: %w", session.Key, err)
		*session = Session[T]{}
	}
	return err
}

// Create makes a session. The error is ErrExists if the key has one.
func (s *Store[T]) Create(ctx context.Context, key, owner string, value T, options ...Option) (Stamp, error) {
	return s.writeValue(ctx, []any{"SESSION.CREATE", key, owner}, value, options)
}

// Update replaces a session's value. Like all writes with a fence, it may
// fail with ErrNotFound or ErrFenced.
func (s *Store[T]) Update(ctx context.Context, key string, fence int64, value T, options ...Option) (Stamp, error) {
	return s.writeValue(ctx, []any{"SESSION.UPDATE", key, fence}, value, options)
}

// Handover gives a session a new owner and a greater fence, so that writes
// with the old fence fail from then on. It keeps the value.
func (s *Store[T]) Handover(
	ctx context.Context, key string, fence int64, owner string, options ...Option,
) (Stamp, error) {
	return s.write(ctx, newCall([]any{"SESSION.HANDOVER", key, fence, owner}), key, options)
}

// HandoverWith is Handover, and replaces the value in the same write.
func (s *Store[T]) HandoverWith(
	ctx context.Context, key string, fence int64, owner string, value T, options ...Option,
) (Stamp, error) {
	return s.writeValue(ctx, []any{"SESSION.HANDOVER", key, fence, owner, "VALUE"}, value, options)
}

// Touch makes a session expire after ttl from now, or never if that is Forever.
func (s *Store[T]) Touch(ctx context.Context, key string, fence int64, ttl time.Duration) (Stamp, error) {
	return s.write(ctx, newCall([]any{"SESSION.TOUCH", key, fence, milliseconds(ttl)}), key, nil)
}

// Delete removes a session, and so frees its aliases. Of the options it takes
// only IfVersion and ID.
func (s *Store[T]) Delete(ctx context.Context, key string, fence int64, options ...Option) (Stamp, error) {
	return s.write(ctx, newCall([]any{"SESSION.DELETE", key, fence}), key, options)
}

func (s *Store[T]) writeValue(ctx context.Context, args []any, value T, options []Option) (Stamp, error) {
	key := args[1].(string)
	encoded, err := s.encode(key, value)
	if err != nil {
		return Stamp{}, err
	}
	return s.write(ctx, newCallWith(args, encoded), key, options)
}

func (s *Store[T]) encode(key string, value T) ([]byte, error) {
	encoded, err := s.codec.Encode(value)
	if err != nil {
		return nil, fmt.Errorf("muster: encoding the value of %q: %w", key, err)
	}
	return encoded, nil
}
