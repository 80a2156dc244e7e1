# Hooks in the Go client
<!-- topic: the Go client -->

Applications need traces, metrics and logs of the client's calls.

go-redis wraps each command in middleware, pgx calls a tracer before and after, and etcd has gRPC's interceptors. Middleware could repeat or change a command, which would break "exactly once", so ours only watches.
It is one function around `perform`, through which every command goes. So `Lookup` shows as its two steps, and a hook for each method would have needed code in every one.
The logger is called from a queue, because most events happen under a group's mutex, where a full pipe would stop a failover.
