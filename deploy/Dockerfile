# Build from the repository's root: docker build -f deploy/Dockerfile -t ringcache .
FROM golang:1.26 AS build
WORKDIR /source
COPY . .
RUN CGO_ENABLED=0 go build -trimpath -o /ringcache ./cmd/ringcache

FROM scratch
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /ringcache /ringcache
USER 65532:65532
ENTRYPOINT ["/ringcache"]
