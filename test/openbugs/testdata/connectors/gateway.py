"""Gateways, a mock callback and NRF, and calls to them."""
from lib import *
import datetime, http.client, random, urllib.parse
from concurrent.futures import ThreadPoolExecutor
DATA, TIMERS = "/nudsf-dr/v1/core/amf", "/nudsf-timer/v1/core/amf/timers"
Reply = collections.namedtuple("Reply", "status body headers")

def gateway(port, *flags):
    p = spawn([MUSTER, "udsf", "--listen", f"127.0.0.1:{port}", "--http", f"127.0.0.1:{port + 100}", "--storage", "core/amf", *flags], f"udsf{port}.log")
    until(lambda: listening(port) and listening(port + 100) or p.poll() is not None, 20, "the gateway")
    if p.poll() is not None:
        raise RuntimeError(open(f"udsf{port}.log").read())
    return p

def mock():
    spawn(["node", HERE + "/mock.js"], "mock.out")
    until(lambda: listening(9002), 20, "the mock")

def heard(name, status=204):
    return [n for l in open("mock.out") if l.endswith("}\n") and f'"{name}"' in l and (n := json.loads(l))["name"] == name and status in (None, n["status"])]

def lost(*ports):
    return sum((collections.Counter({k.split('"')[1]: n for k, n in metrics(p + 100).items() if "notices_lost" in k}) for p in ports), collections.Counter())

def call(method, path, body=None, headers={}, port=8080, tls=None, key=None, **query):
    if isinstance(body, (dict, list)):
        body, headers = json.dumps(body), {"Content-Type": "application/json" + "-patch+json" * isinstance(body, list), **headers}
    if key:
        headers = {"3gpp-Sbi-Request-Info": "idempotency-key=" + key, **headers}
    if query:
        path += "?" + urllib.parse.urlencode({k.replace("_", "-"): x if isinstance(x, str) else json.dumps(x, separators=",:") for k, x in query.items()})
    c = http.client.HTTPSConnection("127.0.0.1", port, timeout=30, context=tls) if tls else http.client.HTTPConnection("127.0.0.1", port, timeout=30)
    try:
        c.request(method, path if path[0] == "/" else f"{DATA}/{path}", body, headers)
        r = c.getresponse()
        return Reply(r.status, r.read().decode(errors="replace"), r.headers)
    except (OSError, http.client.HTTPException) as e:
        return Reply(0, str(e), {})
    finally:
        c.close()

def put(name, meta={}, blocks={}, headers={}, **kw):
    parts = [("meta", "application/json", json.dumps(meta))] + [(n, "text/plain", text) for n, text in blocks.items()]
    body = "".join(f"--cut\r\nContent-Id: {n}\r\nContent-Type: {kind}\r\n\r\n{text}\r\n" for n, kind, text in parts)
    return call("PUT", "records/" + name, body + "--cut--\r\n", {"Content-Type": "multipart/mixed; boundary=cut", **headers}, **kw)

def subscribe(name, uri=None, more={}, **kw):
    return call("PUT", "subs-to-notify/" + name, {"clientId": {"nfId": "n"}, "callbackReference": uri or "http://127.0.0.1:9000/" + name, **more}, **kw)

def instant(seconds):
    return datetime.datetime.fromtimestamp(time.time() + seconds, datetime.timezone.utc).isoformat()

def eq(tag, value): return {"op": "EQ", "tag": tag, "value": value}
def side_by_side(f, items, n=16): return list(ThreadPoolExecutor(n).map(f, items))
