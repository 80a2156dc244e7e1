package main

import (
	"fmt"
	"reflect"
	"regexp"
	"strings"

	"github.com/alecthomas/kong"
)

// refuseZeros returns an error if a flag with the tag nonzero has been given as zero.
// Such a flag's zero stands for its default, which whoever typed it cannot have meant.
func refuseZeros(command *kong.Context) error {
	for _, flag := range command.Flags() {
		if flag.Tag.Has("nonzero") && flag.Set && flag.Target.IsZero() {
			return fmt.Errorf("--%s cannot be 0: give it a value, or leave it out for the default", flag.Name)
		}
	}
	return nil
}

// refuseOctal has every flag refuse a number such as 010, which kong would take for 8.
var refuseOctal = kong.PostBuild(func(k *kong.Kong) error {
	return kong.Visit(k.Model, func(node kong.Visitable, next kong.Next) error {
		if flag, ok := node.(*kong.Flag); ok && !flag.IsBool() && !flag.IsCounter() {
			flag.Mapper = withoutOctal(flag.Mapper)
		}
		return next(nil)
	})
})

var leadingZero = regexp.MustCompile(`(^|,)[+-]?0[0-9_]`)

func withoutOctal(usual kong.Mapper) kong.MapperFunc {
	return func(ctx *kong.DecodeContext, target reflect.Value) error {
		if text, ok := ctx.Scan.Peek().Value.(string); ok && leadingZero.MatchString(text) && holdsIntegers(target.Type()) {
			return fmt.Errorf("write %q without a leading zero", text)
		}
		return usual.Decode(ctx, target)
	}
}

func holdsIntegers(t reflect.Type) bool {
	if t.Kind() == reflect.Slice || t.Kind() == reflect.Pointer {
		return holdsIntegers(t.Elem())
	}
	return t.PkgPath() == "" && (reflect.Zero(t).CanInt() || reflect.Zero(t).CanUint())
}

// refuseEmpty returns an error if a flag has been given an empty value, as by a shell's unset variable.
// That would stand for the default, such as no encryption. The tag maybeempty marks a flag for which it has a meaning.
func refuseEmpty(command *kong.Context) error {
	for _, flag := range command.Flags() {
		for i, arg := range command.Args {
			name, value, joined := strings.Cut(arg, "=")
			if name != "--"+flag.Name || flag.IsBool() || flag.Tag.Has("maybeempty") {
				continue
			}
			if !joined && i+1 < len(command.Args) {
				value = command.Args[i+1]
			}
			if strings.Trim(value, ", \t\r\n") == "" {
				return fmt.Errorf("%s cannot be empty: give it a value, or leave it out", name)
			}
		}
	}
	return nil
}
