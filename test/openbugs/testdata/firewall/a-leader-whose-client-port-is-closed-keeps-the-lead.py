#!/usr/bin/env python3
"""A firewall on the leader's host drops new connections to its client port, and leaves its port for peers open.
Within 45 s some voter that clients can reach must lead.

--control: the port for peers is closed too."""
# May not show: the lead sometimes moves by chance.
from rig import *

fleet("db1,db2,db3,db4,db5", groups=1)
assert Client()("SET", "k", "1") == "OK"
time.sleep(12)
host = [h for h, c in seats()["g0"] if c == "leader"][0]
port = int([a for a in voters_of(0) if a.startswith(host + ":")][0].split(":")[1])
ports = f"{port}-{port + 2}" if CONTROL else port
sh([*H[host].inside, "sh", "-c", "nft add table inet f && nft 'add chain inet f i { type filter hook input priority 0; }' && "
    f"nft 'add rule inet f i tcp dport {{ {ports} }} tcp flags & (syn | ack) == syn drop'"], check=True)
began = time.time()
r = Client(patience=45)("SET", "k", "2")
if r != "OK":
    spawn([MUSTER, "proxy", "--dir", "op", "--no-password"], "proxy.log")
    time.sleep(2)
    try:
        with socket.create_connection(("127.0.0.1", 6379), 30) as s:
            s.sendall(b"*3\r\n$3\r\nSET\r\n$1\r\nk\r\n$1\r\n3\r\n")
            say("through the proxy:", s.recv(300))
    except OSError as e:
        say("through the proxy:", e, open("proxy.log").read())
    m("status", show=True)
say("the closed host was", host, "and its log says:", sh(f"grep -hi 'hand' {host}/logs/g0*.log | tail -2")[1])
verdict(r != "OK", f"after {time.time() - began:.0f} s a new client's SET gave {r}")
