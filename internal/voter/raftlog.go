package voter

import (
	"context"
	"fmt"
	"log/slog"
)

// raftLogger passes etcd/raft's warnings on at debug level: the voter logs
// what matters in its own words.
type raftLogger struct{ log *slog.Logger }

func (l raftLogger) printf(format string, args ...any) {
	if l.log.Enabled(context.Background(), slog.LevelDebug) {
		l.log.Debug("raft: " + fmt.Sprintf(format, args...))
	}
}

func (raftLogger) Debug(...any)                          {}
func (raftLogger) Debugf(string, ...any)                 {}
func (l raftLogger) Info(args ...any)                    { l.printf("%v", args) }
func (l raftLogger) Infof(format string, args ...any)    { l.printf(format, args...) }
func (l raftLogger) Warning(args ...any)                 { l.printf("%v", args) }
func (l raftLogger) Warningf(format string, args ...any) { l.printf(format, args...) }
func (l raftLogger) Error(args ...any)                   { l.printf("%v", args) }
func (l raftLogger) Errorf(format string, args ...any)   { l.printf(format, args...) }
func (raftLogger) Fatal(args ...any)                     { panic(fmt.Sprint(args...)) }
func (raftLogger) Fatalf(format string, args ...any)     { panic(fmt.Sprintf(format, args...)) }
func (raftLogger) Panic(args ...any)                     { panic(fmt.Sprint(args...)) }
func (raftLogger) Panicf(format string, args ...any)     { panic(fmt.Sprintf(format, args...)) }
