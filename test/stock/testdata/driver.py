"""See libraries_test.go."""
import logging, os, sys
import redis

logging.disable()
_, _, host, port = sys.argv
options, client = {}, None
if "REPLICAS" in os.environ:
    options.update(load_balancing_strategy=redis.cluster.LoadBalancingStrategy.ROUND_ROBIN_REPLICAS)
if "AUTHORITY" in os.environ:
    options.update(ssl=True, ssl_ca_certs=os.environ["AUTHORITY"], ssl_certfile=os.environ["CERTIFICATE"])

def increment(key):
    with client.pipeline(transaction=True) as p:
        p.watch(key)
        n = int(p.get(key) or 0) + 1
        p.multi()
        p.set(key, n)
        p.execute()
        return n

verbs = {"set": lambda *a: client.set(*a), "get": lambda key: client.get(key), "increment": increment}
for line in sys.stdin:
    verb, *args = line.split()
    try:
        client = client or redis.RedisCluster(host=host, port=int(port), decode_responses=True, **options)
        print(f"={verbs[verb](*args)}", flush=True)
    except Exception as e:
        print(type(e).__name__, repr(str(e)), flush=True)
