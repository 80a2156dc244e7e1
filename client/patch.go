package client

import "context"

// Patch changes part of a session: some bytes of its encoded value, with [Splice], [Append] or [Diff], and whatever else Update's
// options can. Only that part is sent and logged. A fence of zero suits a session that has no owner.
// If a splice does not fit the value, the error is ErrRejected. Add [IfVersion], unless you know the value's layout without a read.
func (s *Store[T]) Patch(ctx context.Context, key string, fence int64, options ...Option) (Stamp, error) {
	return s.write(ctx, newCall([]any{"SESSION.PATCH", key, fence}), key, options)
}

// Patch adds a write like [Store.Patch].
func (c *collector[T]) Patch(key string, fence int64, options ...Option) {
	c.add("SESSION.PATCH", key, options, fence)
}

// Splice makes a Patch replace so many bytes at an offset with others, which may be more or fewer.
// Offsets are those of the value before the Patch. Give several splices in order.
func Splice(offset, length int, with []byte) Option { return option("SPLICE", offset, length, with) }

// Append makes a Patch add bytes to the value's end.
func Append(more []byte) Option { return option("SPLICE", "END", 0, more) }

// Diff makes a Patch turn one encoded value into another. If their lengths differ, it replaces all from the first change to the last.
func Diff(from, to []byte) Option {
	const gap, most = 32, 128 // a splice costs about so many bytes, and a command has room for so many
	return func(w *write) {
		start, end, growth := 0, len(from), len(to)-len(from)
		for end > 0 && end+growth > 0 && from[end-1] == to[end+growth-1] {
			end--
		}
		for splices := 1; start < max(end, end+growth); splices++ {
			for start < min(end, end+growth) && from[start] == to[start] {
				start++
			}
			if growth != 0 || splices == most {
				w.command.add("SPLICE", start, end-start, to[start:end+growth])
				return
			}
			stop := start
			for i := start; i < end && i < stop+gap; i++ {
				if from[i] != to[i] {
					stop = i + 1
				}
			}
			w.command.add("SPLICE", start, stop-start, to[start:stop])
			start = stop
		}
	}
}
