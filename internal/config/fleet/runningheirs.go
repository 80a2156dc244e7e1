package fleet

import "os"

// heirsDir has an empty file for each slot whose heir this host runs. It is not on the data disk, which may be swapped.
const heirsDir = "heirs"

// RunsHeir reports whether a host's folder has that file.
func (c *Config) RunsHeir(v Voter) bool {
	_, err := os.Stat(c.path(heirsDir, v.String()))
	return err == nil
}

// RecordHeir makes it, or removes it.
func (c *Config) RecordHeir(v Voter, runs bool) error {
	switch {
	case runs == c.RunsHeir(v):
		return nil
	case runs:
		return writeFiles(c.path(heirsDir), file{v.String(), []byte{}, public})
	}
	return os.Remove(c.path(heirsDir, v.String()))
}

// RunningHeirs returns the slots that have one.
func (c *Config) RunningHeirs() (voters []Voter) {
	entries, _ := os.ReadDir(c.path(heirsDir))
	for _, entry := range entries {
		if v, ok := parseVoter(entry.Name()); ok {
			voters = append(voters, v)
		}
	}
	return voters
}
