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
	return fmt.Sprintf("muster %s (%s, %s/%s, feature level %d)",
		build.Version(), runtime.Version(), runtime.GOOS, runtime.GOARCH, session.NewestLevel)
}
