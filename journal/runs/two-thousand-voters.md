# Two thousand voters on one machine

## The question
Do the brief's 400 groups still form after this release's redesigns, and survive a drain of 300 voters under load? It needs a machine of 32 cores that runs nothing else.
