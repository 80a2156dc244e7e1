package adminapi

// OldMarksPath answers a signed call with a list of files, which have the marks that an earlier release has left in a voter's data directory.
const OldMarksPath = "/v1/old-marks"
