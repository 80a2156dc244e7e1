"""Adds to the operator's rig: hosts with an installed binary, witnesses on hosts of their own, varied sessions, and a dump to compare.
Run from a checkout, with the binary in $MUSTER and earlier releases in $RELEASES/muster-COMMIT."""
import os, sys
import binascii, hashlib, json, re
import rig
from rig import *

OLD = os.path.join(CHECKOUT, os.environ.get("RELEASES", os.path.dirname(MUSTER)), "muster-85a9e87a")
failed = []


rig.toml = toml = lambda dir="op": tomllib.loads(open(f"{dir}/fleet.toml", encoding="utf-8-sig").read())


def use(binary):
    """Chooses the binary of the operator's commands."""
    rig.MUSTER = binary


def install(binary, *hosts):
    for h in hosts:
        sh(f"mkdir -p bin{h.n} && (ln -f {binary} bin{h.n}/next || cp {binary} bin{h.n}/next)", check=True)
        os.rename(f"bin{h.n}/next", f"bin{h.n}/muster")
        sh(f"rm -f bin{h.n}/next")


def _start(h):
    h.link(True)
    h.up = spawn([*h.inside, f"{TMP}/bin{h.n}/muster", "up", "--dir", h.dir], f"up{h.n}.log")
    return h


Host.start = _start


def hosts_fleet(groups=2, zones=ZONES, witness_zones=ZONES[:5], spare=2, flags=""):
    """Hosts db1... are numbered from 1, and the witnesses' hosts w21... from 21."""
    names = {i: f"db{i}" for i in range(1, len(zones) + spare + 1)} | {i: f"w{i}" for i in range(21, 28)}
    private_file("/etc/hosts", "127.0.0.1 localhost\n" + "".join(f"10.9.0.{i} {n}\n" for i, n in names.items()))
    private_file("/etc/resolv.conf", "nameserver 127.0.0.1\n")
    H = {i: Host(n, i) for i, n in names.items()}
    install(rig.MUSTER, *H.values())
    spec = lambda first, zs: ",".join(names[i] + (f"@{z}" if z else "") for i, z in enumerate(zs, first))
    must(f"init --groups {groups} --hosts {spec(1, zones)} {flags} " + (f"--witness-hosts {spec(21, witness_zones)}" if witness_zones else ""))
    for h in H.values():
        if os.path.exists(f"op/hosts/{h.name}.join"):
            h.join().start()
    must("form")
    must("status --wait 60s")
    return H


def running(H, witnesses=None):
    return [h for h in H.values() if h.up and h.up.poll() is None and witnesses in (None, h.n > 20)]


def check(promise, right, text=""):
    say("ok    " if right else "FAILED", promise, str(text)[:150 if right else 1500].replace("\n", " | "))
    if not right:
        failed.append(promise)
    return right


def works(promise, line, **kw):
    rc, out = m(line, **{"timeout": 300, **kw})
    check(promise, rc == 0, f"{line}: " + (out[-1400:] if rc else (out.splitlines() or [""])[-1]))
    return out


def refused(promise, line, **kw):
    rc, out = m(line, **kw)
    check(promise, rc not in (0, 124), f"refused: {line}: " + (out.splitlines() or [""])[-1])
    return out


def background(line, dir="op", log="background.log"):
    return spawn([rig.MUSTER, *line.split(), "--dir", dir], log)


def confirm(line, show=False, **kw):
    plan = must(line, show=show, **kw)
    return m(line + " --confirm " + re.findall(r"--confirm (\w+)", plan)[-1], show=show, **{"timeout": 400, **kw})


def until(test, seconds=30):
    end = time.time() + seconds
    while not (r := test()) and time.time() < end:
        time.sleep(0.2)
    return r


def hash_slot(key):
    key = key if isinstance(key, bytes) else key.encode()
    tag = re.search(rb"\{(.*?)\}", key, re.S)
    return binascii.crc_hqx(tag[1] if tag and tag[1] else key, 0) % 16384


class Cluster:
    """Keeps a connection to each leader. The key is a command's first argument."""

    def __init__(self, dir="op", patience=30, login=None):
        self.dir, self.patience, self.login, self.conns, self.at, self.last = dir, patience, login, {}, {}, None

    def __call__(self, *args):
        slot, end = hash_slot(args[3 if args[0] == "ONCE" else 1] if len(args) > 1 else ""), time.time() + self.patience
        for attempt in range(10**9):
            addr = None
            try:
                addr = self.at.get(slot) or self.last or random.choice(sum(toml(self.dir)["voters"], []))
                if addr not in self.conns:
                    self.conns[addr] = Conn(addr, self.login or ("default", password(self.dir)), f"{self.dir}/credentials/ca.pem", 1.5)
                    self.conns[addr].s.settimeout(5)
                r = self.conns[addr](*args)
            except (OSError, ValueError, KeyError) as e:
                r = Err(f"LOST {e}")
            word = r.split()[0] if isinstance(r, Err) else ""
            if word not in ("MOVED", "TRYAGAIN", "CLUSTERDOWN", "UNKNOWN", "LOST") or time.time() > end:
                self.at[slot] = self.last = addr
                return r
            self.at[slot], self.last = r.split()[2] if word == "MOVED" else None, None
            if word != "MOVED" or attempt:
                self.conns.pop(addr, None)
                time.sleep(0.05)

    def must(self, *args):
        r = self(*args)
        assert not isinstance(r, Err), (args[:2], r)
        return r

    def pages(self, command, *more):
        while True:
            found = []
            try:
                for anchor in self.must("SESSION.GROUPS"):
                    cursor = 0
                    while cursor not in (b"0", None):
                        cursor, page = self.must(command, anchor, cursor, "COUNT", 1000, *more)
                        cursor, found = cursor or None, found + page
                return found
            except AssertionError as e:
                if "STALE" not in str(e):
                    raise
                time.sleep(0.3)


def seed(c, n=40, prefix="s:"):
    """Sessions of every kind, consumers and fenced owners."""
    far = int(time.time() * 1000) + 10**8
    for a in c.must("SESSION.GROUPS"):
        c.must("EVENTS.SUBSCRIBE", a, "watcher", "PREFIX", "ev:", "NOVALUES")
        for p in ("z:", "a:", "ab:", "m:"):
            c.must("OWNER.FENCE", a, "ghost", "PREFIX", p)
        c.must("OWNER.FENCE", a, "ghost2", "TTL", 10**8)
    for i in range(n):
        k = f"{prefix}{i}"
        token = c.must("ALIAS.RESERVE", k + "ip", k + "a")
        lookup = c.must("LOOKUP.RESERVE", k + "v", "gpsi", k + "a")
        c.must("SESSION.CREATE", k + "a", f"o{i % 3}", os.urandom(i * 50), "TTL", 10**8, "ALIAS", k + "ip", token, "TAG", "t", i % 5, "ADDTAG", "u", 1, "ADDTAG", "u", 2,
               "LOOKUP", "gpsi", k + "v", lookup, "TIMER", "x", "AFTER", 10**8, "EVERY", 5000, "TIMES", 3, "TIMER", "y", "AT", far, "EXPIRE", "ID", dated())
        c.must("SET", k.encode() + b"\0\xff\r\n", b"" if i % 2 else os.urandom(5000))
        c.must("ONCE", dated(), "HSET", k + "h", "a", i, "", "b")
        c.must("ONCE", dated(), "RPUSH", k + "l", 1, "", i)


def dump(c, prefix=b"s:"):
    """All that a client can see under a prefix, but for versions and fences. Times are rounded."""
    state, rough = {}, lambda ms: ms if ms < 0 else round(ms / 10**7)
    for k in c.pages("SESSION.SCAN", "MATCH", prefix + b"*"):
        kind = c("TYPE", k)
        if kind in ("hash", "list"):
            state[k] = c("HGETALL", k) if kind == "hash" else c("LRANGE", k, 0, -1)
            continue
        d = c.must("SESSION.DESCRIBE", k)
        state[k] = (hashlib.md5(d[1]).hexdigest(), d[3], rough(d[5]), d[6], d[7], [(c("ALIAS.GET", a) or [None])[0] for a in d[7]],
                    [(t[0], t[1], rough(t[2]) if t[2] < 10**12 else t[2], *t[3:]) for t in c("SESSION.TIMERS", k)] if d[3] else None,
                    c("LOOKUP.KEYS", k[:-1] + b"v", "gpsi") if d[3] else None)
    anchors = c.must("SESSION.GROUPS")
    state["fences"] = {str(sorted((o, p, rough(t)) for o, p, t in c.must("OWNER.FENCES", a))) for a in anchors}
    state["consumer"] = {c.must("EVENTS.VERSION", a, "watcher") is not None for a in anchors}
    return state


def same(promise, want, text, dir="op"):
    got = dump(Cluster(dir))
    diff = [(k, want.get(k), got.get(k)) for k in {*want, *got} if want.get(k) != got.get(k)]
    return check(promise, not diff, f"{text}: {len(want)} items, {len(diff)} differ {diff[:2]}")


def fill(count, size, dir="op", threads=8, prefix="big:"):
    def run(t):
        c = Cluster(dir, 90)
        for i in range(t, count, threads):
            c.must("SET", f"{prefix}{i}", random.Random(i).randbytes(size))
    parallel(run, threads)


def missing(count, size, dir="op", threads=8, prefix="big:", patience=20):
    bad = []
    def run(t):
        c = Cluster(dir, patience)
        for i in range(t, count, threads):
            if (r := c("GET", f"{prefix}{i}")) != random.Random(i).randbytes(size):
                bad.append((i, r and r[:60]))
                if isinstance(r, Err):
                    return
    parallel(run, threads)
    return bad


def parallel(run, n):
    from concurrent.futures import ThreadPoolExecutor
    with ThreadPoolExecutor(n) as pool:
        return list(pool.map(run, range(n)))


def finish():
    verdict(bool(failed), f"promises that failed: {failed}")
