// Command smf is a small session management function that keeps its state in
// Muster, and a demonstration that it survives the loss of an instance.
//
//	go run ./examples/smf
//
// Read smf.go and failover.go for the use of Muster. README.md has the rest.
package main

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"syscall"
)

func main() {
	var (
		basePort = flag.Int("base-port", 17000, "the first of 30 ports for the demonstration's fleet")
		name     = flag.String("instance", "", "run one instance with this `name`, and no demonstration")
		muster   = flag.String("muster", "127.0.0.1:7000", "for an instance: the `address` of any voter")
		upf      = flag.String("upf", "127.0.0.1:8805", "for an instance: the user plane's PFCP `address`")
	)
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()

	var err error
	if *name != "" {
		err = runInstance(ctx, *name, *muster, *upf)
	} else {
		err = demonstrate(ctx, *basePort)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "smf:", err)
		os.Exit(1)
	}
}
