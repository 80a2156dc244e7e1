package main

import (
	"context"
	"fmt"
	"runtime"

	"example.com/muster/internal/config/build"
	"example.com/muster/internal/store/session"
)

type versionCmd struct{}

func (versionCmd) Run(context.Context) error {
	_, err := fmt.Println(version())
	return err
}

func version() string {
	return fmt.Sprintf("muster %s (release %d, %s, %s/%s, feature level %d)",
		build.Version(), build.Release, runtime.Version(), runtime.GOOS, runtime.GOARCH, session.NewestLevel)
}
