# Running the image and the unit
<!-- topic: finding what is wrong -->

**The problem.** `deploy/Dockerfile` had never been built, and `deploy/muster.service` had only passed `systemd-analyze verify`. The documents said so,
but a file that nobody runs is a guess. CI has Debian's packages and Go's modules, and no image registry.

## Options

| for | option | verdict |
|---|---|---|
| the builder's image, `golang:1.26` | pull it | there is no registry |
| | a `debootstrap` tree with the toolchain | it worked in an outside trial, but downloads a Debian system on every fresh machine |
| | **the machine's toolchain and `busybox`, imported under that name** | chosen. The Dockerfile needs only `sh`, `mkdir` and `go`. Modules come from the machine's cache, served on loopback |
| hosts that boot systemd | a `debootstrap` tree | the same download |
| | **`systemd-nspawn` with the machine's `/usr`, read-only, and a new `/etc` and `/var`** | chosen. Five hosts boot, are set up and form a fleet in about 4 s |
| a client that resolves the containers' names | **the machine's `redis-cli`, in an empty image with `/usr` mounted** | chosen. It uses Docker's real DNS, TLS and the password |
| Kubernetes | `podman kube play` | in the outside trial it exited with 0 and started nothing. Debian has no Kubernetes server, so the manifests remain untried |

The tests run themselves again in new network, mount and PID namespaces, so a failure leaves no daemon or mount behind, and a developer's own Docker is not touched.
They are shell commands inside Go tests, since the commands are what an operator would type.

The stand-in for the builder also carries a build cache, which is kept between runs. On a shared 32-core machine, `go test -tags shipped ./deploy/shipped`
took 118 s and 216 s of processor time with that cache empty, and 105 s and 70 s with it full. The unit's part is 17 s. Most of the rest is waiting: a voter whose old
address has fallen silent must be timed out before its slot changes hands.

## What running them found

- **The unit gave up for good.** `Restart=always` still stops after five starts in ten seconds. With `fleet.toml` missing for a few seconds, the unit
  stayed `failed` after the file was back. It now has `StartLimitIntervalSec=0`.
- **A volume at `/data` could not be written.** A new Docker volume takes its owner from the image's directory, and the image had only `/fleet`.
  Kubernetes would have hidden this, through `fsGroup`.
- **A replacement container could not start while its original ran.** Docker's DNS gives a shared name both addresses, in random order, and a voter with
  no `--bind` took the first. In 4 starts of 8 that was the original's, and it exited. It now takes the one that is its own. The first version of the test passed `--bind`,
  as the manifests do, and so missed this.

These came from reading the files while writing the tests:

- Debian's installer may map the host's name to 127.0.1.1. Voters under the unit would then listen on loopback, and `muster up` had no way to say otherwise.
  A voter now warns, and takes `MUSTER_BIND`. Guessing the address from the routing table was rejected: peers take a refused connection at that address
  for proof of death, so it should not be a guess.
- The image could not name its build, since the history is not copied. It takes `--build-arg VERSION`.
- The build's context was the whole checkout, including a `fleet/` with its keys. There is a `.dockerignore`.

Now that it is tested, the unit also filters system calls and protects the kernel's settings.

## What this does not show

The real `golang` image, BuildKit (Docker 20.10's classic builder is used), published ports, or a reboot of a kernel. Killing a host's systemd loses no unsynced data.
