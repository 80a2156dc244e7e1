# A grow places voters on a host that is down, and times out

**Found by** a trial of every command under faults.

**How it shows.** [A run of every command under faults](../runs/every-command.md#all-of-them-under-load) found it. `resize` publishes the new groups, waits for all their voters, and gives up. The old groups go on serving.

**Cause.** The new groups are spread over the hosts in `fleet.toml`, and nothing asks whether those answer.

**Fix.** `resize` refuses, before it changes anything, if a new voter's host has voters and none of them answers. It names `host remove --gone`. Leaving that host out instead was rejected, since a reboot would then unbalance the fleet for good.

**Cost.** A new host cannot be asked, since it starts only once the grow has written its join file. A grow still waits for that one, and for a host that dies after the check.

**Test.** `TestAGrowPlacesNoVoterOnAHostThatIsDown`.
