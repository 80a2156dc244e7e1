# Hand-written requests name localhost

Three places wrote an HTTP request by hand, with a made-up `Host`, to a voter that is open on loopback. Such a voter [now refuses foreign names](../bugs/a-loopback-port-serves-any-host-name.md), so they would have got 403 before they reached what they test.

They now send `Host: localhost`. Nothing else has changed. They are `begin` in `internal/serve/server/forgery_test.go`, `TestUnauthenticatedConnectionsCannotCrowdOutAnOperatorsSurvey`, and `beginRequest` in `cmd/muster/theft_test.go`.

A second reader (a model) found all three as strict.
