# `CLIENT LOGTIME`

The transcript `greeting` of package `frontend` has `LOGTIME` in the usage of `CLIENT`. A second reader checked that nothing else in it changed.
