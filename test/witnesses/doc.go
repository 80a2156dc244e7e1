// Package witnesses tests fleets with witnesses, as real processes with real clients. Run them with -tags full.
package witnesses
