package undertaker

// spawn returns the ID of a process that waits for the end of a pipe, or an error's number negated.
// It is in assembly because that process shares this one's memory, and so must not touch even a stack.
func spawn(pipe int, name *[16]byte) (pid int)
