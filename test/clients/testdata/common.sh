# Creates the directory "source": unusual names, an empty file, and a file that every client uploads in parts.
set -euxo pipefail
mkdir -p "source/day=2027-01-01/with space"
head -c 17000000 /dev/urandom >source/large
: >source/empty
for name in 'a+b' 'a b' 'a%2Fb' 'é日本' 'x&<y>' 'q?r#s'; do
  head -c 3000 /dev/urandom >"source/day=2027-01-01/with space/$name"
done
file_count=8
