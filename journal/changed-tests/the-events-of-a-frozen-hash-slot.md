# The events of a frozen hash slot

`TestNoSessionExpiresEarlyOrNeverByAMove` makes 41 sessions expire, and demanded 41 events in the whole feed. Its background load sometimes lets a session of its own expire, and the feed then has 42.
That failed seeds 42 and 246 of the first 250 at `07abe896`, and a later change sent seed 3 down that path. The test now counts the events of its own keys, and still demands exactly 41. Its seeds, timing and load are the same.
