// Package upgrade gives witnesses to a fleet from a release that had none. Such a release noticed a rollback by marks, which
// this one neither makes nor stores. So until a group is enrolled, it never restarts by itself.
//
//	migrate.go   groups that have stopped: a signed roll call of five slots, unless the old evidence objects
//	enrol.go     add the witnesses, form them, and enrol each group
//	marks.go, owners.go   the old evidence
//
// Every step is found from fleet.toml and from the voters, so a command that was stopped anywhere can be run again.
package upgrade
