# Attestation in a shared survey

The check `false-attestation` requires that an attested log has all that was shown when the survey began. It took that moment to be each operator's request.
But a second operator shares a survey that is under way. In seed 900495 of `TestRandomRivalsThatOutwaitAPause`, one asked 1.4 s after three voters had answered, and they had elected a leader meanwhile.
The plan said that the group had a quorum, so it made no order. Every plan is older than its order, and a roll call takes the logs as they are at the promises.
Seeds 900156 of `TestRandomInTwoSites`, and 900164, 900307 and 900383 of `TestRandomWithLargeLogs`, raised the same alarm, and pass now.

The check now goes by the request that began the survey. For an operator who is alone, it is the same as before.

**Second reading,** by a model that did not write this, and ran no seed. It is as strict for the operator who begins a survey.
For one who joins it, the check is looser, and rightly: the old one asked answers to cover what was shown after they were given.
The count of awaited plans follows the voter's own list, since `reset` and `endSurvey` answer every operator, and a refusal is answered at once. So a later survey takes a new baseline.
