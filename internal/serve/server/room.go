package server

import "time"

// processorsInUse returns a voter's Processors. It is called only while the voters are being compared.
func (s *server) processorsInUse() func() (used, busy float64) {
	var meter processorMeter
	var share float64
	var next time.Duration
	return func() (used, busy float64) {
		if now := s.loop.Now(); now >= next {
			share, _ = meter.busy()
			next = now + reviewGap
		}
		return s.loop.Processors(), share
	}
}
