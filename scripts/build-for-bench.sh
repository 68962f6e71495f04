#!/bin/sh
# Builds another commit for `ringcache bench training` and `ringcache bench faults`, and prints the flags that select it.
set -eu
if [ $# -ne 2 ]; then
    echo "usage: $0 COMMIT DIRECTORY (COMMIT is ignored if DIRECTORY has a source tree already)" >&2
    exit 2
fi
root=$(cd "$(dirname "$0")/.." && pwd)
mkdir -p "$2"
cd "$2"
[ -f go.mod ] || git -C "$root" archive "$1" | tar -x
rank=internal/tools/bench/training/rank
mkdir -p $rank
cp -R "$root/$rank/." $rank
go build -buildvcs=false -o python/src/ringcache/bin/ringcache ./cmd/ringcache
go build -buildvcs=false -o rank ./$rank/standalone
echo "--binary=$PWD/python/src/ringcache/bin/ringcache --rank-binary=$PWD/rank --python-path=$PWD/python/src"
