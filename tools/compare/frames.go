package main

import (
	"encoding/binary"
	"io"
	"iter"
)

// Dragonboat is a library, so its replicas here speak the least protocol that will do. Each way, a frame is a
// length of four bytes and then items. A request's item is a write if it has a value. A reply's has no key.
type item struct {
	ticket, version uint64
	key, value      []byte
}

// unknownVersion, in a reply, says that the request failed. Version 0 says that there is no such key.
const unknownVersion = 1<<64 - 1

const frameHead, itemHead = 4, 8 + 8 + 4 + 4

var order = binary.LittleEndian

// appendTo adds an item to a frame, which may be empty.
func (it item) appendTo(frame []byte) []byte {
	if len(frame) == 0 {
		frame = append(frame, make([]byte, frameHead)...)
	}
	frame = order.AppendUint64(order.AppendUint64(frame, it.ticket), it.version)
	frame = order.AppendUint32(order.AppendUint32(frame, uint32(len(it.key))), uint32(len(it.value)))
	frame = append(append(frame, it.key...), it.value...)
	order.PutUint32(frame, uint32(len(frame)-frameHead))
	return frame
}

// readFrame reuses buf, which may be nil.
func readFrame(r io.Reader, buf []byte) ([]byte, error) {
	frame := append(buf[:0], make([]byte, frameHead)...)
	if _, err := io.ReadFull(r, frame); err != nil {
		return nil, err
	}
	frame = append(frame, make([]byte, order.Uint32(frame))...)
	_, err := io.ReadFull(r, frame[frameHead:])
	return frame, err
}

func itemsOf(frame []byte) iter.Seq[item] {
	return func(yield func(item) bool) {
		for rest := frame[frameHead:]; len(rest) > 0; {
			keyEnd := itemHead + order.Uint32(rest[16:])
			end := keyEnd + order.Uint32(rest[20:])
			if !yield(item{order.Uint64(rest), order.Uint64(rest[8:]), rest[itemHead:keyEnd], rest[keyEnd:end]}) {
				return
			}
			rest = rest[end:]
		}
	}
}
