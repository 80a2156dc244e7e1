// Package resp translates between the Redis protocol, versions 2 and 3, and the
// session store: bytes into commands (frame.go), a command's arguments into ops
// (call.go), and results into replies (encoder.go). table.go lists the commands,
// and names the file that has each one's parser and reply.
//
// It knows nothing of connections, groups or the voter. Package frontend does,
// and its tests cover this package too.
package resp
