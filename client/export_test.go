package client

// ReplyLength also measures a command, which has the form of a reply.
var ReplyLength = replyLength
