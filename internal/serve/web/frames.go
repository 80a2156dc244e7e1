package web

import (
	"math"
	"strings"
)

// frames counts the requests in HTTP/2's input. A handler could not: package http
// answers some bad ones itself, and keeps their headers until the caller takes the reply.
//
// After the preface, each frame begins with
//
//	| length of the payload (3) | type (1) | flags (1) | stream (4) |
type frames struct {
	requests       int
	http1, greeted bool
	head           []byte // what has come of the preface, or of a frame's beginning
	payload        int    // bytes still to come
}

const preface, frameHead, headersFrame = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n", 9, 1

// wanted returns the most that follow may be given next.
func (f *frames) wanted() int {
	switch {
	case f.http1:
		return math.MaxInt
	case !f.greeted:
		return len(preface) - len(f.head)
	case f.payload > 0:
		return f.payload
	}
	return frameHead - len(f.head)
}

func (f *frames) follow(input []byte) {
	if f.http1 || f.payload > 0 {
		f.payload -= len(input)
		return
	}
	f.head = append(f.head, input...)
	switch h := f.head; {
	case string(h) == preface:
		f.greeted, f.head = true, h[:0]
	case !f.greeted:
		f.http1 = !strings.HasPrefix(preface, string(h))
	case len(h) == frameHead:
		f.payload, f.head = int(h[0])<<16|int(h[1])<<8|int(h[2]), h[:0]
		if h[3] == headersFrame {
			f.requests++
		}
	}
}
