// Package upkeep changes a fleet while it serves: it replaces, relocates and restarts voters, resizes, and rotates keys.
package upkeep
