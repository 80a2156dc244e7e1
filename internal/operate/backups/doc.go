// Package backups takes a backup of a running fleet (backup.go), and plans and makes a restore (restoreplan.go, restore.go).
package backups
