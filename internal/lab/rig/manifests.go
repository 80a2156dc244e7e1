package rig

import (
	"encoding/base64"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"strings"

	"sigs.k8s.io/yaml"

	"example.com/muster/internal/store/witness"
)

// manifests are the objects that `muster manifests` printed, by kind and name.
// The rig starts a pod from them as a kubelet would, with its arguments, its
// environment, and only the files that its volumes give it. It makes no
// container: the pod's paths are put under a directory of its own.
type manifests map[string]*object

// An object has those fields of a ConfigMap, Secret or StatefulSet that the rig reads.
type object struct {
	Kind     string
	Metadata struct{ Name string }
	Data     map[string]string
	Spec     struct{ Template struct{ Spec podSpec } }
}

// files returns the content of a ConfigMap or a Secret, which may be nil.
func (o *object) files() map[string][]byte {
	files := map[string][]byte{}
	if o == nil {
		return files
	}
	for name, text := range o.Data {
		files[name] = []byte(text)
		if o.Kind == "Secret" {
			files[name], _ = base64.StdEncoding.DecodeString(text) // the voter would complain of the file
		}
	}
	return files
}

type podSpec struct {
	HostNetwork bool
	Containers  []struct {
		Args []string
		Env  []struct {
			Name, Value string
			ValueFrom   struct{ FieldRef struct{ FieldPath string } }
		}
		VolumeMounts []struct{ Name, MountPath, SubPath string }
	}
	Volumes []struct {
		Name      string
		Projected struct {
			Sources []struct{ ConfigMap struct{ Name string } }
		}
		Secret struct{ SecretName string }
	}
}

func parseManifests(text string) (manifests, error) {
	m := manifests{}
	for document := range strings.SplitSeq(text, "\n---\n") {
		o := new(object)
		if err := yaml.Unmarshal([]byte(document), o); err != nil {
			return nil, fmt.Errorf("reading the manifests: %w", err)
		}
		m[o.Kind+"/"+o.Metadata.Name] = o
	}
	return m, nil
}

func (m manifests) pod(place Place) podSpec {
	return m["StatefulSet/"+place.voter().String()].Spec.Template.Spec
}

// prepare lays out a pod's volumes under root, and returns its arguments and environment.
func (m manifests) prepare(place Place, root string, sharedNodes bool) (args, env []string, err error) {
	pod := m.pod(place)
	container := pod.Containers[0]
	for _, mount := range container.VolumeMounts {
		if err := m.mount(pod, mount.Name, mount.SubPath, filepath.Join(root, mount.MountPath), place.Data); err != nil {
			return nil, nil, err
		}
	}
	fields := map[string]string{"status.podIP": place.Host, "status.hostIP": place.Node, "spec.nodeName": place.Node}
	if witness.Is(place.Group) && !sharedNodes {
		fields["spec.nodeName"] = "witness-" + place.Node // see witnessesApart
	}
	replacements := []string{"=/", "=" + root + "/"}
	for _, variable := range container.Env {
		value := variable.Value + fields[variable.ValueFrom.FieldRef.FieldPath]
		env = append(env, variable.Name+"="+value)
		replacements = append(replacements, "$("+variable.Name+")", value)
	}
	expand := strings.NewReplacer(replacements...)
	for _, arg := range container.Args {
		args = append(args, expand.Replace(arg))
	}
	return args, env, nil
}

// mount writes a volume's files at a path. A volume that the pod does not
// describe comes from its claim, and is a link to the directory claimed.
func (m manifests) mount(pod podSpec, volume, subPath, path, claimed string) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	for _, v := range pod.Volumes {
		if v.Name != volume {
			continue
		}
		files := m["Secret/"+v.Secret.SecretName].files()
		for _, source := range v.Projected.Sources {
			maps.Copy(files, m["ConfigMap/"+source.ConfigMap.Name].files())
		}
		if subPath != "" {
			return os.WriteFile(path, files[subPath], 0o600)
		}
		return writeAll(path, files)
	}
	if err := os.MkdirAll(claimed, 0o700); err != nil {
		return err
	}
	target, err := filepath.Abs(claimed)
	if err != nil {
		return err
	}
	if _, err := os.Lstat(path); err == nil {
		return nil // the pod is running, and only its other volumes are being updated
	}
	return os.Symlink(target, path)
}

func writeAll(dir string, files map[string][]byte) error {
	err := os.MkdirAll(dir, 0o700)
	for name, data := range files {
		if err == nil {
			err = os.WriteFile(filepath.Join(dir, name), data, 0o600)
		}
	}
	return err
}
