// A callback and an NRF, over HTTP/2: in the clear on ports 9000 to 9002, and with TLS on 9443 if there are certificates.
// It prints each request. A path fails with 503 while a file "fail-NAME" exists, and gets no answer while "hang-NAME" does.
const http2 = require("http2"), fs = require("fs");
function handle(q, r) {
  let body = "";
  q.on("data", (d) => (body += d)).on("error", () => {}).on("end", () => {
    const name = q.url.split("/")[1];
    let status = fs.existsSync("fail-" + name) ? 503 : fs.existsSync("hang-" + name) ? 0 : name == "gone" ? 404 : 204, reply;
    if (name == "oauth2") (status = 200), (reply = { access_token: "t" });
    if (name == "nnrf-nfm" && status == 204) {
      if (q.headers.authorization != "Bearer t") status = 401;
      else if (q.method == "PUT") (status = 201), (reply = { ...JSON.parse(body), heartBeatTimer: 1 });
    }
    console.log(JSON.stringify({ at: Date.now() / 1000, name, method: q.method, status, serial: q.headers["muster-serial"], body: body.slice(0, 1500) }));
    if (status) r.writeHead(status).end(reply && JSON.stringify(reply));
  });
}
for (const port of [9000, 9001, 9002]) http2.createServer(handle).listen(port, "127.0.0.1");
if (fs.existsSync("ca.crt"))
  http2.createSecureServer({ key: fs.readFileSync("server.key"), cert: fs.readFileSync("server.crt"), ca: fs.readFileSync("ca.crt"), requestCert: true }, handle).listen(9443, "127.0.0.1");
