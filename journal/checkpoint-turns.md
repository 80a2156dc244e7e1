# Checkpoints take turns
<!-- topic: speed -->

**Chosen:** a voter writes a snapshot once in an interval of 128 MiB plus half its state before compression, or the matching work of replay, and each voter has its turn at another point of that interval.
