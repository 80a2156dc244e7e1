# A client that repeated a write for ever
In seed 5203570 of `sim.TestRandomWithTightLimits`, the simulated client repeated one create for 274 s, which is beyond the two minutes for which an `ID` is remembered. The session expired in between, the create was rightly applied three times,
and the check of expiry events failed. The client now stops after nine tenths of the window, as a real one does, and the write counts as unanswered: it may take effect once. The checks are unchanged.
