# Three open bugs of `recover` and of a deposed leader

- The tests of a forged recovery number and of a voter with a damaged log became ordinary tests with the same steps, and the first also required that the repair reopens the group.
- `TestAServingSourceUnpacksTheParcelThatAPlanCountedOn` grew from two cases on three seeds to sixteen on two. The open bug of hash slots that were to come back became four of those cases.

A second reader checked these, which had not been listed here. The first two are stricter. The third has the same requirements and one more, but had dropped a seed and the fleet of two groups in which that open bug showed. **Both are restored.**
