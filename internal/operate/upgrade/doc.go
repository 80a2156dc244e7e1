// Package upgrade gives witnesses to a fleet from a release that had none. Such a release noticed a rollback by marks, which
// this one neither makes nor stores. So there is a window in which nothing would notice one, and no group may restart by itself.
//
//	rolling.go   a fleet that serves: restart the old voters with roll calls held, waive the marks, and upgrade them
//	migrate.go   groups that have stopped: a signed roll call of five slots, unless the old evidence objects
//	enrol.go     how both end: add the witnesses, form them, and enrol each group
//	marks.go, owners.go   the old evidence
//
// Every step is found from fleet.toml and from the voters, so a command that was stopped anywhere can be run again.
package upgrade
