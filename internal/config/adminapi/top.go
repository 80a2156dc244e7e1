package adminapi

import "time"

// TopPath has a leader sample its clients' commands "for" a duration of at most LongestSampling. It answers with
// the [Load] of each of the busiest, "by" one of the four kinds below. It takes a GET or a signed POST.
// Keys are given only to a signed call, or to a user that may read every key.
const TopPath = "/v1/top"

// ConsumersPath answers with a list of session.Lag, to those who may be given keys.
const ConsumersPath = "/v1/consumers"

// LongestSampling bounds a call of TopPath, and MaxLoads its answer.
const LongestSampling, MaxLoads = time.Minute, 500

// What a load may be counted by.
const ByKey, ByHashSlot, ByUser, ByClient = "key", "hash-slot", "user", "client"

// Top is a leader's estimate of who causes its load.
type Top struct {
	// PerSecond counts all commands, including those of no Load.
	PerSecond float64 `json:"per_second"`
	// Loads are the busiest first.
	Loads []Load `json:"loads"`
}

// A Load is the commands of one key, hash slot, user or client.
type Load struct {
	Name            []byte  `json:"name"`
	PerSecond       float64 `json:"per_second"`
	WritesPerSecond float64 `json:"writes_per_second"`
}
