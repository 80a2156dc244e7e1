# No turn of the loop does unbounded work
<!-- topic: a voter -->

## A resize
