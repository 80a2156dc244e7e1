package kube

import (
	"context"
	"encoding/json"
	"strings"
)

// An object is one of Kubernetes', or a part of one, as JSON has it. It keeps the fields that we do not know.
type object = map[string]any

// field returns the object at a path, and makes it if need be.
func field(o object, path ...string) object {
	for _, name := range path {
		inner, ok := o[name].(object)
		if !ok {
			inner = object{}
			o[name] = inner
		}
		o = inner
	}
	return o
}

// elements returns the objects in a field that is a list.
func elements(o object, name string) (found []object) {
	list, _ := o[name].([]any)
	for _, element := range list {
		if inner, ok := element.(object); ok {
			found = append(found, inner)
		}
	}
	return found
}

// extend appends to a field that is a list.
func extend(o object, name string, element any) {
	list, _ := o[name].([]any)
	o[name] = append(list, element)
}

// applyObjects applies on the server's side, which has room for larger objects.
func applyObjects(ctx context.Context, objects ...object) error {
	text, err := json.Marshal(object{"apiVersion": "v1", "kind": "List", "items": objects})
	if err == nil && len(objects) > 0 {
		_, err = kubectl(ctx, text, "apply", "--server-side", "--force-conflicts", "--validate=false", "-f", "-")
	}
	return err
}

// anyOf selects the objects in which a label has one of some values.
func anyOf(label string, values []string) string {
	return label + " in (" + strings.Join(values, ",") + ")"
}
