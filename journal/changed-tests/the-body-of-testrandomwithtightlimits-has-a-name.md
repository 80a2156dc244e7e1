# The body of `TestRandomWithTightLimits` has a name

Commit `b96d5b2` moved that body into the function `randomWithTightLimits`, so that one seed of it could be replayed. A second reader compared the two: the three statements, their order and the number of seeds are the same, so it is exactly as strict.
