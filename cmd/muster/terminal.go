package main

import (
	"encoding/json"
	"os"

	"golang.org/x/term"

	"example.com/muster/internal/operate/admin"
)

// onTerminal reports whether standard output may be redrawn.
func onTerminal() bool { return term.IsTerminal(int(os.Stdout.Fd())) && os.Getenv("TERM") != "dumb" }

func printer() admin.Printer {
	return admin.Printer{Writer: os.Stdout, Colour: onTerminal() && os.Getenv("NO_COLOR") == ""}
}

// jsonFlag is embedded by subcommands that print a table.
type jsonFlag struct {
	// JSON gives output that a program can parse. It is off because people read a table more easily. Turn it on in
	// scripts. See journal/health.md.
	JSON bool `help:"Print JSON."`
}

func printJSON(value any) error {
	encoder := json.NewEncoder(os.Stdout)
	encoder.SetIndent("", "  ")
	return encoder.Encode(value)
}
