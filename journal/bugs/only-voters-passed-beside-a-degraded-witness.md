# `status --only voters` passed beside a degraded witness

**Found by** reading.

**How it showed.** `status --wait --only voters` succeeded while a witness lacked a voter. The manual has an operator stop a host on that word.

**Cause.** The check counted only data groups. The check `witnesses` counted the rest, along with their records.

**Fix.** `voters` counts every group and witness that was asked.

**Test.** `TestTheCheckOfVotersCountsTheWitnesses`.
