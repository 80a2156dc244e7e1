# A stockClient (see ../stock.go) made of redis-py.
import logging, sys, time
from redis import RedisCluster
from redis.cluster import ClusterNode

addrs, key, tuned = sys.argv[1].split(","), sys.argv[2], sys.argv[3] == "true"
logging.getLogger("redis.cluster").setLevel(logging.CRITICAL)
nodes = [ClusterNode(host, int(port)) for host, port in (addr.rsplit(":", 1) for addr in addrs)]
options = dict(socket_timeout=0.2, socket_connect_timeout=0.2, cluster_error_retry_attempts=1) if tuned else {}
r = RedisCluster(startup_nodes=nodes, **options)
if tuned:
    r.RedisClusterRequestTTL = 1

while True:
    try:
        print(r.incr(key), flush=True)
    except Exception:
        if tuned:
            try:
                r.nodes_manager.initialize()
            except Exception:
                pass
    time.sleep(0.005)
