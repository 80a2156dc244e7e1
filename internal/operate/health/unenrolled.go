package health

import "example.com/muster/internal/operate/admin"

// findUnenrolled notes the groups that serve without witnesses.
func (r *Report) findUnenrolled(c *admin.Client) {
	for _, g := range r.Groups {
		if g.Health.Serving() && g.AwaitsEnrolment() {
			r.Unenrolled, r.Enrol = append(r.Unenrolled, g.Number), c.Command("migrate", "")
		}
	}
}

func printUnenrolled(p admin.Printer, r *Report) {
	if len(r.Unenrolled) > 0 {
		p.Printf("%d of the groups have no witnesses. On this release they notice no restored disk, and do not restart by themselves.\n  Run: %s\n\n",
			len(r.Unenrolled), r.Enrol)
	}
}
