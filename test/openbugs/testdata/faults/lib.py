"""Shared by these scripts. Importing it restarts the script in network and mount namespaces of its own (as root).
The binary comes from $MUSTER, and the current directory is a checkout.
A script exits 0 if the behaviour is right, 1 if it is wrong, and 2 if it could not set up."""
import atexit, binascii, glob, http.client, json, os, re, shutil, signal, socket, subprocess, sys, tempfile, threading, time, tomllib, traceback

if os.environ.get("RIG_INSIDE") != "1":
    os.execvpe("unshare", ["unshare", "-n", "-m", sys.executable, "-u", "-B"] + sys.argv, dict(os.environ, RIG_INSIDE="1"))
MUSTER = os.path.abspath(os.environ["MUSTER"])
CHECKOUT = os.getcwd()
HERE = os.path.dirname(os.path.abspath(__file__))
CONTROL = "--control" in sys.argv
TMP = tempfile.mkdtemp(prefix="rig-")
os.chdir(TMP)
SOURCE = ["127.0.0.1", 0]  # of clients, so that no cut between hosts touches them
children, BEGAN = [], time.time()

def say(*a):
    print(f"{time.time() - BEGAN:7.2f}", *a)

def sh(cmd, timeout=60, check=False, **kw):
    p = subprocess.Popen(cmd, shell=isinstance(cmd, str), stdout=subprocess.PIPE, stderr=subprocess.STDOUT, stdin=subprocess.DEVNULL,
                         text=True, errors="replace", start_new_session=True, **kw)
    try:
        out = p.communicate(timeout=timeout)[0]
    except subprocess.TimeoutExpired:
        os.killpg(p.pid, signal.SIGKILL)
        return 124, p.communicate()[0].strip() + " [timed out]"
    if check and p.returncode:
        raise RuntimeError(f"{cmd}: {out}")
    return p.returncode, out.strip()

def spawn(args, log, **kw):
    p = subprocess.Popen(args, stdout=open(log, "a"), stderr=subprocess.STDOUT, stdin=subprocess.DEVNULL, **kw)
    children.append(p)
    return p

def family(pid):
    """A process of ours, and its descendants."""
    found = [pid]
    try:
        for task in os.listdir(f"/proc/{pid}/task"):
            for child in open(f"/proc/{pid}/task/{task}/children").read().split():
                found += family(int(child))
    except OSError:
        pass
    return found

def send(sig, *ps):
    for pid in [pid for p in ps if p.poll() is None for pid in family(p.pid)]:
        try:
            os.kill(pid, sig)
        except OSError:
            pass

undo = []
@atexit.register
def _cleanup():
    send(signal.SIGSTOP, *children)
    send(signal.SIGKILL, *children)
    for p in children:
        p.wait()
    time.sleep(0.3)
    while undo:
        undo.pop()()
    if os.environ.get("KEEP"):
        print("kept", TMP, file=sys.stderr)
        return
    for line in reversed(open("/proc/self/mounts").readlines()):
        if line.split()[1].startswith(TMP + "/"):
            sh(["umount", "-l", line.split()[1]])
    shutil.rmtree(TMP, ignore_errors=True)

def _broken(*a):
    traceback.print_exception(*a)
    _cleanup()
    print("SETUP FAILED")
    os._exit(2)
sys.excepthook = _broken
def setup_failed(why):
    print("SETUP FAILED:", why)
    sys.exit(2)
signal.signal(signal.SIGALRM, lambda *_: setup_failed("out of time"))
signal.signal(signal.SIGTERM, lambda *_: setup_failed("stopped"))
signal.alarm(int(os.environ.get("LIMIT", 230)))
sh("ip link set lo up", check=True)

def muster(*args, **kw):
    return sh([MUSTER, *map(str, args)], **kw)

def verdict(right, text):
    print(("RIGHT: " if right else "WRONG: ") + text)
    sys.exit(0 if right else 1)

def wait(test, seconds, gap=0.1):
    end = time.time() + seconds
    while True:
        r = test()
        if r or time.time() > end:
            return r
        time.sleep(gap)

class Err(str):
    pass

def pack(args):
    args = [a if isinstance(a, bytes) else str(a).encode() for a in args]
    return b"*%d\r\n" % len(args) + b"".join(b"$%d\r\n%s\r\n" % (len(a), a) for a in args)

class Conn:
    def __init__(self, addr, timeout=5):
        host, port = addr.rsplit(":", 1)
        self.s = socket.create_connection((host, int(port)), timeout, source_address=tuple(SOURCE))
        self.s.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.f = self.s.makefile("rb")
    def read(self):
        line = self.f.readline()
        if not line:
            raise ConnectionError("closed")
        kind, rest = line[:1], line[1:-2]
        if kind == b"-": return Err(rest.decode(errors="replace"))
        if kind == b"+": return rest.decode()
        if kind == b":": return int(rest)
        if int(rest) < 0: return None
        if kind == b"$": return self.f.read(int(rest) + 2)[:-2]
        return [self.read() for _ in range(int(rest))]
    def __call__(self, *args):
        self.s.sendall(pack(args))
        return self.read()
    def many(self, commands):
        self.s.sendall(b"".join(map(pack, commands)))
        return [self.read() for _ in commands]

class Voter:
    """One place where a process may run. kind is "g" for a data group, or "w" for a witness."""
    def __init__(self, kind, n, slot, addr, data=None, name=None):
        self.kind, self.n, self.slot, self.addr, self.p = kind, n, slot, addr, None
        self.host, self.port = addr.split(":")[0], int(addr.split(":")[1])
        self.gid = None  # see blind
        self.name = name or f"{kind}{n}-s{slot}"
        self.data = data or f"{TMP}/fleet/{'data' if kind == 'g' else 'witness'}/{self.name}"
    def __repr__(self):
        return self.name
    def start(self, *flags, prefix=(), binary=MUSTER):
        self.p = spawn([*prefix, binary, "serve", "--group" if self.kind == "g" else "--witness", str(self.n), "--slot", str(self.slot),
                        "--data", self.data, "--host", self.host, "--port", str(self.port), *flags], self.name + ".log", group=self.gid)
        return self
    def signal(self, sig):
        if self.p:
            self.p.send_signal(sig)
    def stop(self, sig=9):
        p, self.p = self.p, None
        if p:
            p.send_signal(sig)
            p.send_signal(signal.SIGCONT)
            p.wait()
    def get(self, path, timeout=2):
        try:
            c = http.client.HTTPConnection(self.host, self.port + 2, timeout=timeout, source_address=tuple(SOURCE))
            c.request("GET", path)
            r = c.getresponse()
            return r.status, r.read()
        except (OSError, http.client.HTTPException) as e:
            return 0, str(e).encode()
    def ready(self):
        return self.get("/readyz")[0] == 200
    def status(self):
        code, body = self.get("/v1/status")
        return json.loads(body) if code == 200 else {}
    def brief(self):
        s = self.status()
        return f"{self.name}: {s.get('state')} {s.get('role')} era {s.get('era')} term {s.get('term')} applied {s.get('applied')}: {s.get('reason')}"
    def log(self):
        return open(self.name + ".log").read()

class Fleet:
    """Five data hosts, 10.9.0.1 to 5, and five for the witnesses, 10.9.0.11 to 15, unless they share the data hosts."""
    def __init__(self, groups=2, *flags, shared=False, settings=""):
        sh("ip route add local 10.9.0.0/24 dev lo")
        for i in [*range(1, 10), *range(11, 16)]:
            sh(f"ip addr add 10.9.0.{i} dev lo")
        if not shared:
            flags += ("--witness-hosts", ",".join(f"10.9.0.{i}" for i in range(11, 16)))
        muster("init", *([] if "--witness-hosts" in flags else ["--witnesses-share-hosts"]), "--groups", groups, "--hosts", ",".join(f"10.9.0.{i}" for i in range(1, 6)),
               "--client-tls", "off", "--client-password", "off", *flags, check=True)
        if settings:
            text = open("fleet/fleet.toml").read()
            open("fleet/fleet.toml", "w").write(text.replace("format = 1\n", "format = 1\n" + settings + "\n"))
            muster("apply", timeout=20)
        toml = tomllib.load(open("fleet/fleet.toml", "rb"))
        self.g = [[Voter("g", n, s, a) for s, a in enumerate(row)] for n, row in enumerate(toml["voters"])]
        self.w = [[Voter("w", n, s, a) for s, a in enumerate(row)] for n, row in enumerate(toml["witness_voters"])]
        self.all = sum(self.w + self.g, [])
    def start(self):
        for v in self.all:
            if not v.p:
                v.start()
        muster("form", check=True)
        if not self.whole(40):
            setup_failed("the fleet did not form")
        return self
    def whole(self, seconds, voters=None):
        return wait(lambda: all(v.ready() for v in voters or self.all), seconds)
    def tag(self, group):
        """A hash tag of a group's."""
        return next("{%d}" % i for i in range(9999) if binascii.crc_hqx(b"%d" % i, 0) % 16384 * len(self.g) // 16384 == group)

def leader(voters, seconds=10):
    def look():
        found = [(s.get("term"), v.slot, v) for v in voters if v.p for s in [v.status()] if s.get("role") == "leader"]
        return max(found, key=lambda x: x[:2])[2] if found else None
    return wait(look, seconds)

def call(voters, *args, seconds=10, timeout=4):
    """Repeats a command until some voter gives a result. It then returns that, or else the last error."""
    end, r = time.time() + seconds, Err("no voter runs")
    while True:
        for v in voters:
            try:
                r = Conn(v.addr, timeout)(*args) if v.p else r
            except OSError as e:
                r = Err(f"DOWN {e}")
            if not isinstance(r, Err) or r.split()[0] not in ("no", "DOWN", "MOVED", "TRYAGAIN", "CLUSTERDOWN", "UNKNOWN"):
                return r
        if time.time() > end:
            return r
        time.sleep(0.1)

def nft(*rules):
    """Replaces the rules by which this namespace drops packets."""
    text = "flush ruleset\ntable inet f {\n chain c {\n type filter hook input priority 0;\n" + "\n".join(rules) + "\n}\n}\n"
    subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True)

def cut(a, b, how="drop"):
    """The rules that part two sets of hosts."""
    a, b = ("{" + ",".join(sorted(set(x))) + "}" for x in (a, b))
    return [f"ip saddr {a} ip daddr {b} {how}", f"ip saddr {b} ip daddr {a} {how}"]

def hosts(voters):
    return [v.host for v in voters]

def apart(a, b):
    """The rules that part some hosts from some voters, and from no other voter on those voters' hosts."""
    ports = "{" + ",".join(sorted({f"{v.port}-{v.port + 2}" for v in b})) + "}"
    a, b = ("{" + ",".join(sorted(set(x))) + "}" for x in (a, hosts(b)))
    return [f"ip saddr {a} ip daddr {b} tcp dport {ports} drop", f"ip saddr {b} ip daddr {a} tcp sport {ports} drop"]

def need(fact, why):
    return fact or setup_failed(why)

def kill(voters):
    for v in voters: v.signal(signal.SIGKILL)
    for v in voters: v.stop()

def start(voters):
    return [v.start() for v in voters]

def wipe(voters):
    for v in voters: shutil.rmtree(v.data)

def snapshot(voters, name="old"):
    """Copies the disks as they are at one instant."""
    for v in voters: v.signal(signal.SIGSTOP)
    time.sleep(0.05)
    sh(" && ".join(f"cp -a --sparse=always {v.data} {name}-{v.name}" for v in voters), check=True)
    for v in voters: v.signal(signal.SIGCONT)

def put_back(voters, name="old"):
    sh(" && ".join(f"rm -rf {v.data} && cp -a {name}-{v.name} {v.data}" for v in voters), check=True)

def latched(voters, seconds=30):
    return wait(lambda: all(v.status().get("state") == "recovery-required" for v in voters), seconds)

def show(*args, **kw):
    code, out = muster(*args, **kw)
    say("$ muster", *args, f"-> {code}\n    " + out.replace("\n", "\n    "))
    return code, out

def plan(*args, seconds=25, quiet=False, **kw):
    """Returns the arguments that confirm a plan of `recover`, and its text. The first is None if there is no plan."""
    end = time.time() + seconds
    while True:
        out = muster("recover", *args, "--timeout", "20s", **kw)[1]
        m = re.search(r"^\s+muster (recover .*--confirm \w+.*)", out, re.M)
        if m or time.time() > end:
            if not (m and quiet):
                say("$ muster recover", *args, "\n    " + out.replace("\n", "\n    "))
            return m and m[1].split(), out
        time.sleep(1)

def recover(*args, patience="30s", quiet=False, **kw):
    """Plans and confirms. It returns the text of the plan that was carried out, or None."""
    for _ in range(3):
        confirm, text = plan(*args, quiet=quiet, **kw)
        if not confirm:
            return None
        if (muster if quiet else show)(*confirm, "--timeout", patience, **kw)[0] == 0:
            return text

def lose_records(*witnesses):
    """Each of these witnesses loses three disks, and is recovered as the runbook says."""
    for w in witnesses:
        kill(w)
        wipe(w[:3])
        start(w)
    for w in witnesses:
        latched(w)
        need(recover("--witness", w[0].n, quiet=True), "a witness was not recovered")
        say(f"witness {w[0].n} has lost its records")

def own(voters, *args, seconds=10):
    """Like call, but gives up at once on a redirect to another group."""
    end = time.time() + seconds
    while True:
        l = leader(voters, 1)
        r = call([l] if l else voters, *args, seconds=0)
        if not isinstance(r, Err) or r.startswith("MOVED") and l and r.split()[2] not in [v.addr for v in voters] or time.time() > end:
            return r
        time.sleep(0.2)

def save(voters, keys, value="saved"):
    need(all(call(voters, "SET", k, value, seconds=20) == "OK" for k in keys), "a write was not saved")

def missing(voters, keys, seconds=20):
    """How many of the keys are reported not to exist. It is None if there is no service."""
    if isinstance(call(voters, "GET", keys[0], seconds=seconds), Err):
        return None
    return sum(call(voters, "GET", k) is None for k in keys)

class Hosts(Fleet):
    """The default layout on five hosts, or one for each of some zones, each with its own folder and `muster up`. The witnesses share them."""
    def __init__(self, groups=2, zones=None):
        self.names, self.up = [f"10.9.0.{i}" for i in range(1, len(zones or range(5)) + 1)], {}
        self.network()
        muster("init", "--witnesses-share-hosts", "--groups", groups, "--hosts", ",".join(map("@".join, zip(self.names, zones)) if zones else self.names),
               "--client-tls", "off", "--client-password", "off", check=True)
        toml = tomllib.load(open("fleet/fleet.toml", "rb"))
        self.g = [[Voter("g", n, s, a) for s, a in enumerate(row)] for n, row in enumerate(toml["voters"])]
        self.w = [[Voter("w", n, s, a) for s, a in enumerate(row)] for n, row in enumerate(toml["witness_voters"])]
        self.all = sum(self.w + self.g, [])
    def network(self):
        for h in self.names:
            sh(f"ip addr add {h} dev lo", check=True)
    def boot(self, names, prefix=()):
        for h in names:
            join = [] if os.path.exists(f"{h}/fleet") else ["--join", f"fleet/hosts/{h}.join"]
            os.makedirs(h, exist_ok=True)
            self.up[h] = spawn([*prefix, MUSTER, "up", "--dir", f"{h}/fleet", *join], f"{h}.log")
            for v in self.on([h]): v.p = self.up[h]
    def on(self, names, voters=None):
        return [v for v in voters or self.all if v.host in names]
    def start(self):
        self.boot([h for h in self.names if h not in self.up])
        muster("form", check=True)
        need(self.whole(40), "the fleet did not form")
        return self
    def power_off(self, names):
        ps = [self.up.pop(h) for h in names]
        send(signal.SIGSTOP, *ps)
        send(signal.SIGKILL, *ps)
        for p in ps: p.wait()
        for v in self.on(names): v.p = None
        time.sleep(0.5)
    def snapshot(self, names):
        """Copies each host's folder in turn, as it is at one instant."""
        for h in names:
            send(signal.SIGSTOP, self.up[h])
            time.sleep(0.05)
            sh(f"rm -rf {h}.snapshot && cp -a --sparse=always {h} {h}.snapshot", check=True)
            send(signal.SIGCONT, self.up[h])
    def put_back(self, names):
        for h in names:
            sh(f"rm -rf {h} && cp -a {h}.snapshot {h}", check=True)

def build(source):
    """Builds a Go program against the checkout, without writing to it."""
    files = [os.path.join(HERE, "programs", name) for name in (source, "common.go")]
    json.dump({"Replace": {f"{CHECKOUT}/cmd/reproduction/{os.path.basename(f)}": f for f in files}}, open("overlay.json", "w"))
    sh(["go", "build", "-buildvcs=false", "-overlay", TMP + "/overlay.json", "-o", TMP + "/program", "./cmd/reproduction"], 200, True, cwd=CHECKOUT)
    return TMP + "/program"

def run(program, fleet, **orders):
    """Runs a Go program, and exits as it does. Its line "DO name" calls orders[name], and is then answered."""
    p = subprocess.Popen([program], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True,
                         env=dict(os.environ, ADDRS=",".join(v.addr for v in fleet.g[0]), CONTROL="1" * CONTROL))
    children.append(p)
    for line in p.stdout:
        if line.startswith("DO "):
            orders[line.split()[1]]()
            print(file=p.stdin, flush=True)
        else:
            print(line, end="")
    sys.exit(p.wait() if p.wait() in (0, 1) else 2)

def blind(**voters_by_gid):
    """Processes that run under a group ID, as in g7=voters, cannot reach those voters. Call it after nft."""
    rules = [f"meta skgid {gid[1:]} ip daddr . tcp dport {{{','.join(f'{v.host} . {v.port + i}' for v in vs for i in range(3))}}} drop" for gid, vs in voters_by_gid.items()]
    subprocess.run(["nft", "-f", "-"], text=True, check=True, input="table inet o {\n chain c {\n type filter hook output priority 0;\n" + "\n".join(rules) + "\n}\n}\n")

def broken(voters, *witnesses):
    """The rules that reset the links from some voters' hosts to some witnesses."""
    return [rule.replace("drop", "reject with tcp reset") for rule in apart(hosts(voters), sum(witnesses, []))]

def begin(founder, confirm, **kw):
    """Starts a confirmed recover, and returns its process once the roll call has reached the founder."""
    before = founder.log().count("msg=promised")
    command = spawn([MUSTER, *confirm], "recover.log", **kw)
    need(wait(lambda: founder.log().count("msg=promised") > before, 15, 0.02), "no roll call: " + open("recover.log").read())
    return command

def redis_py(program, *args, timeout=200):
    """Runs a program with the redis-py that .ci/install provides, or that of $REDIS_PYTHON, and returns its output."""
    found = glob.glob(os.path.expanduser("~/.cache/muster-ci/redis-py-*/bin/python"))
    return sh([os.environ.get("REDIS_PYTHON") or need(found, "no redis-py")[-1], "-u", "-c", program, *map(str, args)], timeout)[1]

def listens(addr):
    try:
        return Conn(addr, 1)
    except OSError:
        return None

def gateway(*flags):
    p = spawn([MUSTER, "udsf", "--listen", "127.0.0.1:8080", *flags], "udsf.log")
    need(wait(lambda: listens("127.0.0.1:8080"), 20), "no gateway: " + open("udsf.log").read())
    return p

def nudsf(method, path, body=None, **headers):
    c = http.client.HTTPConnection("127.0.0.1", 8080, timeout=10)
    c.request(method, "/nudsf-dr/v1/core/" + path, body, {k.replace("_", "-"): v for k, v in headers.items()})
    r = c.getresponse()
    return r.status, r.headers, r.read()

def put_record(path, state, **headers):
    body = f"--b\r\nContent-Type: application/json\r\n\r\n{{}}\r\n--b\r\nContent-Id: state\r\nContent-Type: text/plain\r\n\r\n{state}\r\n--b--\r\n"
    return nudsf("PUT", path, body, Content_Type="multipart/mixed; boundary=b", **headers)[0]

def stop_parcels(target, how="drop"):
    """Replaces the rules: no voter reaches these voters' HTTP ports. Clients do, and commands that run under another group ID."""
    ports = ",".join(f"{v.host} . {v.port + 2}" for v in target)
    subprocess.run(["nft", "-f", "-"], text=True, check=True, input="flush ruleset\ntable inet o {\n chain c {\n type filter hook output priority 0;\n"
                   "meta skgid 0 ip saddr != 127.0.0.1 ip daddr . tcp dport {%s} %s\n}\n}\n" % (ports, how))
