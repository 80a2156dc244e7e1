"""A fleet on hosts in three zones, each with its own folder and installed binary, under `muster up`."""
from data import *
from load import Load, fill, total
OLD, LAST = release("85a9e87a"), release("edbca18c")
ZONES = ["east", "west", "north"]
zoned = lambda hosts: [f"{h}@{ZONES[(int(h.split('.')[-1]) % 10 - 1) % 3]}" for h in hosts]
addrs = lambda *numbers: [f"10.9.0.{i}" for i in numbers]

def until(test, seconds, gap=0.2):
    stop = time.time() + seconds
    while not (r := test()) and time.time() < stop:
        time.sleep(gap)
    return r

class Estate(Hosts):
    def __init__(self, groups=2, *flags, binary=MUSTER, count=6, shared=False, secure=False):
        self.data_hosts, self.witness_hosts = addrs(*range(1, count + 1)), [] if shared else addrs(11, 12, 13, 14, 15)
        self.hosts = self.data_hosts + self.witness_hosts
        sh("; ".join(f"ip addr add 10.9.0.{i} dev lo" for i in range(1, 30)))
        if not shared: flags += ("--witness-hosts", ",".join(zoned(self.witness_hosts)))
        elif binary != OLD: flags += ("--witnesses-share-hosts",)
        if not secure: flags += ("--client-tls", "off", "--client-password", "off")
        Fleet.__init__(self, groups, "--hosts", ",".join(zoned(self.data_hosts)), *flags, binary=binary)
        self.install(binary); self.boot(); self.run("form", check=True); self.wait()
        if secure: LOGIN[:] = "app", self.run("user", "add", "app", "--role", "write", check=True)[1].split()[-1]
    def install(self, binary, *hosts):
        for h in hosts or self.hosts:
            sh(f"mkdir -p {h} && rm -f {h}/next && (ln {binary} {h}/next || cp {binary} {h}/next) && mv {h}/next {h}/muster")
    def zone(self, name):
        return [h for h, z in zip(self.hosts, zoned(self.hosts)) if z.endswith("@" + name)]
    def disk(self, name):
        n, s = map(int, name[1:].split("-s"))
        host = self.toml["voters" if name[0] == "g" else "witness_voters"][n][s].split(":")[0]
        return f"{host}/fleet/{'data' if name[0] == 'g' else 'witness'}/{name}"
    def power_off(self, *hosts):
        hosts = [h for h in hosts or self.hosts if h in self.procs]
        for pid in [pid for h in hosts for pid in family(self.procs[h].pid)]:
            try: os.kill(pid, signal.SIGSTOP)
            except OSError: pass
        self.stop(*hosts); time.sleep(0.3)
    def confirm(self, *args, seconds=20, **kw):
        """Shows a plan and carries it out. It returns whether that succeeded."""
        stop = time.time() + seconds
        while True:
            out = self.run(*args, **kw)[1]
            if (m := re.search(r"^\s+muster (.*--confirm \w+.*)", out, re.M)) or time.time() > stop:
                break
            time.sleep(1)
        say("$ muster", *args, "\n    " + out.replace("\n", "\n    "))
        return bool(m) and self.show(*m[1].split(), "--timeout", "30s", **kw)[0] == 0
    def healthy(self, seconds=40, **kw):
        rc, out = self.run("status", "--wait", f"{seconds}s", timeout=seconds + 30, **kw)
        if rc: say("NOT HEALTHY\n    " + out.replace("\n", "\n    "))
        self.read()
        return rc == 0
    def way_back(self):
        return re.findall(r"rollback \w+.*", self.run("status", binary=MUSTER)[1])
    def roll(self, binary, *hosts):
        self.install(binary, *hosts)
        rc, out = self.run("upgrade", "--watch", "1s", "--timeout", "30s", timeout=300)
        say("upgrade to", os.path.basename(binary), "->", rc, out if rc else "")
        return rc == 0
