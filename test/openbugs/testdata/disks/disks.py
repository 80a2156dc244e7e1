"""Disks in memory whose power can be cut, and a load that checks every byte."""
from lib import *
import fcntl, struct, urllib.request, json

MKFS = {"ext4": "mkfs.ext4 -q -m 0", "xfs": "mkfs.xfs -q", "btrfs": "mkfs.btrfs -q"}

class Load:
    def __init__(self, keys, size, addrs):
        program = os.environ.get("LOAD") or TMP + "/load"
        if not os.path.exists(program):
            sh(f"cd {CHECKOUT} && go build -o {program} {HERE}/load.go", check=True, timeout=120)
        self.p = subprocess.Popen([program, str(keys), str(size), *addrs], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        children.append(self.p)
    def __call__(self, line):
        print(line, file=self.p.stdin, flush=True)
        self.line = self.p.stdout.readline().strip()
        done, *numbers = self.line.split()[:4]
        self.acks, self.reads, self.wrong = map(int, numbers)
        return done == "true"

def http(addr, path):
    host, port = split(addr)
    return urllib.request.urlopen(f"http://{host}:{port + 2}{path}", timeout=2).read().decode()

def ready(addr):
    try:
        return bool(http(addr, "/readyz")) or True
    except Exception:
        return False
