# The journal

One file for each key decision: the problem, the options with their numbers, the choice, and what failed.
[bugs.md](bugs.md) has a line for every bug found.
