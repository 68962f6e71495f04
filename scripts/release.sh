#!/usr/bin/env bash
# Builds dist/ringcache-VERSION-linux-ARCH.tar.gz, each with one static binary, and dist/SHA256SUMS.
# VERSION is releaseVersion in cmd/ringcache/version.go.
set -euo pipefail
cd "$(dirname "$0")/.."

version=$(go run ./cmd/ringcache version | cut -d ' ' -f 2)
rm -rf dist
for architecture in amd64 arm64; do
  name=ringcache-$version-linux-$architecture
  mkdir -p "dist/$name"
  CGO_ENABLED=0 GOOS=linux GOARCH=$architecture \
    go build -trimpath -ldflags '-s -w' -o "dist/$name/ringcache" ./cmd/ringcache
  git archive HEAD -- '*.md' deploy ':!journal' | tar -x -C "dist/$name"
  tar -C dist --sort=name --owner=0 --group=0 --mtime="$(git log -1 --format=%cI)" -czf "dist/$name.tar.gz" "$name"
  rm -r "dist/$name"
done
(cd dist && sha256sum -- *.tar.gz | tee SHA256SUMS)
