# The baseline: edbca18c beside Valkey, Dragonboat and etcd

The runs are yet to be made.
