# From the repository's root: docker build -f deploy/Dockerfile -t muster .
FROM golang:1.26 AS build
WORKDIR /src
COPY go.mod go.sum ./
COPY client client
COPY cmd cmd
COPY internal internal
RUN CGO_ENABLED=0 go build -trimpath -o /out/usr/local/bin/muster ./cmd/muster && mkdir /empty

FROM scratch
COPY --from=build /out /
COPY --from=build --chown=65532:65532 /empty /fleet
ENV PATH=/usr/local/bin MUSTER_DIR=/fleet
USER 65532:65532
EXPOSE 7000 7001 7001/udp 7002
ENTRYPOINT ["muster"]
