package main

import (
	"os"

	"golang.org/x/term"

	"example.com/muster/internal/operate/admin"
)

// onTerminal reports whether standard output may be redrawn.
func onTerminal() bool { return term.IsTerminal(int(os.Stdout.Fd())) && os.Getenv("TERM") != "dumb" }

func printer() admin.Printer {
	return admin.Printer{Writer: os.Stdout, Colour: onTerminal() && os.Getenv("NO_COLOR") == ""}
}
