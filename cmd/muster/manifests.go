package main

import (
	"bytes"
	"os"

	"example.com/muster/internal/kube"
)

type manifestsCmd struct {
	fleetFlag
	Image        string `required:"" help:"The container image, built from deploy/Dockerfile."`
	Storage      string `default:"8Gi" help:"Each voter's volume."`
	StorageClass string `help:"The volumes' storage class (default: the cluster's)."`
	Memory       string `default:"256Mi" help:"The memory requested for each voter."`
	CPU          string `default:"250m" help:"The CPU requested for each voter."`
}

func (c *manifestsCmd) Run() error {
	f, err := c.load()
	if err != nil {
		return err
	}
	// The output goes straight to kubectl, which must get all of it or none.
	var text bytes.Buffer
	options := kube.Options{Image: c.Image, Storage: c.Storage, StorageClass: c.StorageClass, Memory: c.Memory, CPU: c.CPU}
	if err := kube.Write(&text, f, options); err != nil {
		return err
	}
	_, err = text.WriteTo(os.Stdout)
	return err
}
