#!/usr/bin/env python3
"""A PUT has 3gpp-Sbi-Max-Rsp-Time: 500, and its body is held up for 3 s, as by lost packets. Its caller has given up by then, and has made a newer
write. The gateway begins the 500 ms only when the body has come, so it performs the old write. --control adds a 3gpp-Sbi-Sender-Timestamp."""
from rig import *
Fleet(1); g = Gateway()
body = multipart({}, {"b": "old"})
stamp = time.strftime("3gpp-Sbi-Sender-Timestamp: %a, %d %b %Y %H:%M:%S.999 GMT\r\n", time.gmtime()) if CONTROL else ""
s = socket.create_connection(("127.0.0.1", 8080), 10)
s.sendall(f"PUT /nudsf-dr/v1/core/amf/records/r HTTP/1.1\r\nHost: 127.0.0.1:8080\r\nContent-Type: multipart/mixed; boundary=cut\r\n"
          f"3gpp-Sbi-Max-Rsp-Time: 500\r\n{stamp}Content-Length: {len(body)}\r\n\r\n".encode() + body[:10])
time.sleep(2); g.put("r", {}, {"b": "new"}); time.sleep(1)
s.sendall(body[10:])
status, value = s.recv(99).split()[1].decode(), g("GET", "records/r/blocks/b").body
verdict(value == b"new", f"2.5 s after its deadline the old write got {status}, and the record has {value}")
