package server

import "example.com/muster/internal/config/fleet"

// neighbouringDisks returns a witness's adminapi.Status.Unmounted and HeirsHere. A witness's process starts even without its disk,
// so its answer alone does not show that the disk has heard of a take-over. It reads files, so it must not run on the loop.
func (s *server) neighbouringDisks() (unmounted, heirs []int) {
	f := s.credentials.Layout()
	if s.cfg.CheckData == nil || !f.RemainingCrossing().Exists() {
		return nil, nil
	}
	for slot := range f.Shape(s.cfg.Group).Slots() {
		v := fleet.Voter{Group: s.cfg.Group, Slot: slot}
		isHeirsHost := f.HeirOn(v, fleet.HostOf(s.cfg.addr())) != ""
		if (isHeirsHost || slot == s.cfg.Slot) && (f.CheckDataDisk(v) != nil || s.cfg.CheckData(f.DataDir(v.Group, slot)) != nil) {
			unmounted = append(unmounted, slot)
		}
		if isHeirsHost && f.RunsHeir(v) {
			heirs = append(heirs, slot)
		}
	}
	return unmounted, heirs
}
