package admin

import (
	"fmt"
	"io"
	"text/tabwriter"
)

// A Printer writes reports and plans for people.
type Printer struct {
	io.Writer
	Colour bool
}

func (p Printer) Printf(format string, args ...any) { fmt.Fprintf(p, format, args...) }

func (p Printer) Table(write func(Printer)) {
	w := tabwriter.NewWriter(p, 0, 0, 2, ' ', 0)
	write(Printer{Writer: w})
	w.Flush()
}

func (p Printer) Paint(colour, text string) string {
	if !p.Colour {
		return text
	}
	return "\x1b[" + colour + "m" + text + "\x1b[m"
}

func (p Printer) Alarm(text string) string { return p.Paint("1;31", text) }
