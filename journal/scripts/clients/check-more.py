#!/usr/bin/env python3
"""A fleet on named hosts, with TLS: a user's prefixes in fences and selections, passwords, a proxy without DNS, and an NRF that fails."""
from gateway import *
def names(text):
    with open("hosts", "r+" if os.path.exists("hosts") else "w") as f:
        f.write("127.0.0.1 localhost\n" + text); f.truncate()
def listed(shift): return "".join(f"10.9.0.{(i + shift) % 5 + 1} db{i + 1}.example.test\n" for i in range(5))
names(listed(0))
open("resolv.conf", "w").write("nameserver 127.0.0.1\n")
sh("for i in 1 2 3 4 5; do ip addr add 10.9.0.$i/32 dev lo; done && mount --bind hosts /etc/hosts && mount --bind resolv.conf /etc/resolv.conf", check=True)
init(2, "--hosts", ",".join(f"db{i}.example.test" for i in range(1, 6)), "--witnesses-share-hosts")
v = Voters().form()
for user, flags in ("all", []), ("a", ["--prefix", "a:"]):
    open(user, "w").write(muster("user", "add", user, "--role", "write", *flags, check=True)[1].splitlines()[-1])
def cli(user, *args):
    host, port = toml()["voters"][1][3].split(":")
    return sh(["redis-cli", "-c", "-h", host, "-p", port, "--tls", "--cacert", "fleet/credentials/ca.pem", "--no-auth-warning", "--user", user, "--pass", open(user).read(), *map(str, args)], timeout=9)[1]
anchor = cli("all", "SESSION.GROUPS").split()[0]
cli("a", "EVENTS.SUBSCRIBE", anchor, "a:c")
for key in "a:{b}", "z:{b}": cli("all", "SESSION.CREATE", key, "old", "v")
cli("a", "OWNER.FENCE", anchor, "old", "HEIR", "heir")
got = [cli("all", "SESSION.GET", k).split()[2] for k in ("a:{b}", "z:{b}")] + [cli("all", "SESSION.CREATE", k, "old", "v").startswith("FENCED") for k in ("a:{b}2", "z:{b}2")]
check(327, "fence", got == ["heir", "old", True, False], got)
cli("all", "OWNER.FENCE", anchor, "old"); cli("a", "OWNER.UNFENCE", anchor, "old")
check(327, "unfence", cli("all", "SESSION.CREATE", "z:{b}3", "old", "v").startswith("FENCED"))
events = cli("all", "EVENTS.READ", anchor, "a:c")
check(327, "selection", "a:{b}" in events and "z:" not in events)
LOGIN = ["--addr", ",".join(toml()["voters"][0][:2]), "--authority", "fleet/credentials/ca.pem", "--user", "all", "--user-password-file", "all"]
spawn([MUSTER, "proxy", *LOGIN, "--no-password"], "proxy.log")
until(lambda: listening(6379), 20, "the proxy")
mock()
open("fail-nnrf-nfm", "w")
g = gateway(8080, *LOGIN, "--nrf", "http://127.0.0.1:9001")
def methods(since): return {n["method"] for n in heard("nnrf-nfm", None) if n["status"] in (201, 204) and n["at"] > since}
for fault in "fail", "hang", "fail":
    open(fault + "-nnrf-nfm", "w"); time.sleep(3); os.remove(fault + "-nnrf-nfm")
    began = time.time()
    check(306, "registers again after a " + fault, until(lambda: methods(began) == {"PUT", "PATCH"}, 12))
g.terminate(); g.wait()
check(306, "deregisters", "DELETE" in methods(began))
proxy, count = Conn("127.0.0.1:6379", 40), 0
for what, text in ("absent", ""), ("stale", listed(1)):
    for sig in signal.SIGKILL, signal.SIGSTOP:
        port = cli("all", "SESSION.LEADER", "b").splitlines()[2]
        host, number = port.rsplit(":", 1)
        victim = next(n for n in five("g0") if (socket.gethostbyname(address(n).split(":")[0]), port_of(n)) == (socket.gethostbyname(host), int(number)))
        names(text); time.sleep(12)
        v.send(sig, victim)
        began, count = time.time(), count + 1
        got = [proxy("INCR", k) for k in "ba"]
        check(195, f"{what}, {sig.name}", got == [count] * 2 and time.time() - began < 5, (got, time.time() - began))
        say(problems()[:400])
        names(listed(0)); v.kill(victim); v.start(victim)
        muster("status", "--wait", "60s", check=True)
finish()
