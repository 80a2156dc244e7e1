# From the repository's root:
#
#   docker build -f deploy/Dockerfile --build-arg VERSION=$(git describe --always --dirty --abbrev=12) -t muster .
FROM golang:1.26 AS build
WORKDIR /src
COPY go.mod go.sum ./
RUN go mod download
COPY client client
COPY cmd cmd
COPY internal internal
# The history is not copied, so Go cannot name the build itself.
ARG VERSION
RUN CGO_ENABLED=0 go build -trimpath -ldflags "-X example.com/muster/internal/config/build.name=$VERSION" \
        -o /out/usr/local/bin/muster ./cmd/muster && mkdir /empty

FROM scratch
COPY --from=build /out /
# A new volume takes its owner from the directory that it is mounted on.
COPY --from=build --chown=65532:65532 /empty /fleet
COPY --from=build --chown=65532:65532 /empty /data
ENV PATH=/usr/local/bin MUSTER_DIR=/fleet
USER 65532:65532
EXPOSE 7000 7001 7001/udp 7002
ENTRYPOINT ["muster"]
