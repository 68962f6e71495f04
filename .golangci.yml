version: "2"
run:
  build-tags: [long, versitygw, minio, realclients, fuse, allclients, peers, tables, kubernetes]
linters:
  default: none
  enable: [errcheck, errorlint, govet, ineffassign, misspell, staticcheck, unconvert, unused]
  exclusions:
    presets: [std-error-handling]
formatters:
  enable: [gofmt]
issues:
  max-issues-per-linter: 0
  max-same-issues: 0
