# A grow places voters on a host that is down, and times out (open)

**Found by** a trial of every command under faults.

**How it shows.** [A run of every command under faults](../runs/every-command.md#all-of-them-under-load) found it. `resize` publishes the new groups, waits for all their voters, and gives up. The old groups go on serving.

**Cause.** The new groups are spread over the hosts in `fleet.toml`, and nothing asks whether those answer.

**Why it is open.** No fix has been tried. Nothing is lost, and `status` names the way out: start the host, or run `host remove --gone`, and then `resize` again.
A fix could refuse a host whose voters are all down. It could not ask a new host, which starts only once the grow has written its join file.

**Cost.** Nothing was changed.

**Test.** `TestOpenBugAGrowPlacesAVoterOnAHostThatIsDown`.
