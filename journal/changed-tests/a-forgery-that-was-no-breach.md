# A forgery that was no breach

To test its judge, the outside check forges "a refused process is ready". It dated the refusal at the start of the run. In `lost-repeat` the first ready answer follows a `recover`, which may seat a refused process, so the judge was right to pass it.
That scenario, run alone, thus ended with "missed a forgery". The forged refusal and a ready answer now come after every command. The judge is unchanged, and must still catch it.

**Second reading** (another model): as strict. The forged probe breaks promise 113 only by the rule that is being tested. The record now has no command between the refusal and that probe, so it does not try which commands excuse one, and the old forgery did so only by chance.
