// Package kube writes Kubernetes manifests for a fleet.
//
// They come from a template, so that Kubernetes' libraries stay out of the
// binary; a test decodes them strictly into Kubernetes' own types.
package kube

import (
	_ "embed"
	"encoding/base64"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"text/template"

	"example.com/muster/internal/fleet"
)

//go:embed manifests.yaml
var manifests string

// Options are what fleet.toml does not say.
type Options struct {
	Image string
	// Storage, Memory and CPU are Kubernetes quantities, requested for each voter.
	Storage, Memory, CPU string
	// StorageClass is the cluster's default if empty.
	StorageClass string
}

// Addresses returns the stable names that the voters' pods have in a namespace.
func Addresses(groups int, namespace string, port int) [][]string {
	voters := make([][]string, groups)
	for group := range voters {
		for slot := range fleet.Slots {
			voters[group] = append(voters[group], fleet.JoinAddr(podHost(fleet.Voter{Group: group, Slot: slot}, namespace), port))
		}
	}
	return voters
}

// podHost names the only pod of a voter's StatefulSet, in its group's Service.
func podHost(v fleet.Voter, namespace string) string {
	return fmt.Sprintf("%v-0.g%d.%s.svc", v, v.Group, namespace)
}

// Write writes the manifests. They hold the voters' keys and the key that
// signs orders, but never the certificate authority's.
func Write(w io.Writer, f *fleet.Config, o Options) error {
	namespace, port, err := locate(f)
	if err != nil {
		return err
	}
	groups := make([][]fleet.Voter, f.Groups)
	for v := range f.All() {
		groups[v.Group] = append(groups[v.Group], v)
	}
	t := template.Must(template.New("").Option("missingkey=error").Funcs(template.FuncMap{
		"quote": strconv.Quote,
		"base64": func(name string) (string, error) {
			text, err := os.ReadFile(filepath.Join(f.Dir, name))
			return base64.StdEncoding.EncodeToString(text), err
		},
	}).Parse(manifests))
	return t.Execute(w, map[string]any{
		"Options": o, "Namespace": namespace, "Groups": groups,
		"ClientPort": port, "PeerPort": port + fleet.PeerOffset, "HTTPPort": port + fleet.HTTPOffset,
	})
}

// locate returns the namespace and port that fleet.toml's addresses were made for.
func locate(f *fleet.Config) (namespace string, port int, err error) {
	host, port, _ := fleet.SplitAddr(f.Addr(0, 0))
	if labels := strings.Split(host, "."); len(labels) > 2 {
		namespace = labels[2]
	}
	for v := range f.All() {
		if addr := f.Addr(v.Group, v.Slot); addr != fleet.JoinAddr(podHost(v, namespace), port) {
			return "", 0, fmt.Errorf("%v is at %s, which is not a pod's name: make the fleet with `muster init --kubernetes NAMESPACE`", v, addr)
		}
	}
	return namespace, port, nil
}
