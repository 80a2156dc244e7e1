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

def hold(key):
    global held
    held = client.pipeline(transaction=True)
    return held.watch(key)

def commit(key, value):
    with held:
        held.multi()
        held.set(key, value)
        return held.execute()

verbs = {"set": lambda *a: client.set(*a), "get": lambda key: client.get(key), "hold": hold, "read": lambda key: held.get(key), "commit": commit}
for line in sys.stdin:
    verb, *args = line.split()
    try:
        client = client or redis.RedisCluster(host=host, port=int(port), decode_responses=True, **options)
        print(f"={verbs[verb](*args)}", flush=True)
    except Exception as e:
        print(type(e).__name__, repr(str(e)), flush=True)
