package memory

import "os"

// Available returns how many more bytes this machine could give to programs, or zero if that is unknown.
func Available() int64 { return readFigure(os.DirFS("/"), "proc/meminfo", "MemAvailable:") << 10 }
