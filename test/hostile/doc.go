// Package hostile fuzzes a group of real voters with streams of valid commands
// that are chosen to be costly. The commands are built from the usage strings in
// the front end's table, so a new command is covered as soon as it is listed.
//
// An attack comes from one connection of the bystander's own user, or from a crowd: up to
// 4,000 connections of up to four other users. Meanwhile the bystander writes. The tests
// check what does not depend on the machine's speed: every voter's memory, that no
// attack causes elections, and that the bystander gets on. The benchmark also times
// the bystander, and fails if its writes ever stop for 100 ms:
//
//	go test -tags full ./test/hostile -run '^$' -bench . -benchtime 1x -timeout 1h -seed 1 -attacks 300 -crowds 100
//
// A failure prints the seed of the attack, which -seed N -attacks 1 or -crowds 1 repeats.
package hostile
