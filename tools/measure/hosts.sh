#!/bin/bash
# Runs a fleet on loopback hosts, each with its own folder and its own `muster up`. It prints the CPU that all of
# them use when idle, and then how long a new user takes to be admitted by every voter. Needs python3.
#
#     tools/measure/hosts.sh MUSTER [GROUPS [HOSTS]]
#
# SETTLE is the seconds to wait first, and READING those of each of the three readings of CPU.
# A build from before bundles gets a copy of the folder on each host, and only its CPU is measured.
set -euo pipefail
muster=$(realpath "$1") groups=${2:-400} hosts=$(seq -f 127.0.1.%g "${3:-200}")
root=$(mktemp -d)
trap 'kill $(jobs -p); wait; rm -rf "$root"' EXIT
cd "$root"

"$muster" init --groups "$groups" --hosts "$(paste -sd, <<<"$hosts")" >/dev/null
cp -a fleet unformed
"$muster" form --timeout 5m >/dev/null &
form=$!
for host in $hosts; do
	if [ -d fleet/hosts ]; then
		"$muster" up --dir "$host" --join "fleet/hosts/$host.join" >/dev/null &
	else
		cp -al unformed "$host"
		"$muster" up --dir "$host" --host "$host" >/dev/null &
	fi
	sleep 0.12 # voters that wait for their group cost more than those that serve
done
wait $form
echo "formed after $SECONDS s"
sleep "${SETTLE:-35}"

python3 - "$muster" $(jobs -p) <<'END'
import glob, os, re, socket, subprocess, sys, time
from concurrent.futures import ThreadPoolExecutor

muster, ups = sys.argv[1], sys.argv[2:]
voters = [pid for up in ups for path in glob.glob(f"/proc/{up}/task/*/children") for pid in open(path).read().split()]

def cpu_seconds(pids):
    return sum(time.clock_gettime(~int(pid) << 3 | 2) for pid in pids)  # as clock_getcpuclockid(3) would name it

print(f"so far the voters have used {cpu_seconds(voters):.0f} core-seconds, and up {cpu_seconds(ups):.0f}")
for _ in range(3):
    began, before = time.monotonic(), (cpu_seconds(voters), cpu_seconds(ups))
    time.sleep(float(os.environ.get("READING", 5)))
    took, after = time.monotonic() - began, (cpu_seconds(voters), cpu_seconds(ups))
    cores = [(a - b) / took for a, b in zip(after, before)]
    print(f"idle: {len(voters)} voters {cores[0]:.3f} cores, {len(ups)} hosts' up {cores[1]:.3f}, in all {sum(cores):.2f}")
if not os.path.isdir("fleet/hosts"):
    sys.exit()

def admits(addr, user, password):
    with socket.create_connection(addr.split(":")) as s:
        s.sendall(f"AUTH {user} {password}\r\n".encode())
        return s.recv(256).startswith(b"+OK")

def await_admission(addr):
    while not admits(addr, user, password):
        time.sleep(0.05)

addrs = set(re.findall(r"127\.0\.1\.\d+:\d+", open("fleet/fleet.toml").read()))
for user in "amf", "smf", "upf":
    began = time.monotonic()
    said = subprocess.check_output([muster, "user", "add", user, "--role", "write"], text=True)
    returned, password = time.monotonic() - began, said.split()[-1]
    list(ThreadPoolExecutor(16).map(await_admission, addrs))
    print(f"user add took {returned:.1f} s, and {re.search('reached .* hosts', said)[0]};",
          f"all {len(addrs)} voters admitted it by {time.monotonic() - began:.1f} s")
assert not admits(min(addrs), user, "wrong")
END
