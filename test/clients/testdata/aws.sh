source "$(dirname "$0")/common.sh"
root=s3://$RINGCACHE_BUCKET/aws

aws s3 sync --quiet source "$root/first"
aws s3 mv --quiet --recursive "$root/first" "$root/second"
aws --endpoint-url "$SECOND_ENDPOINT_URL" s3 sync --quiet "$root/second" downloaded
diff -r source downloaded
[[ $(aws s3 ls --recursive --page-size 3 "$root/" | wc -l) == "$file_count" ]]

aws s3 cp - "$root/stream" <source/large
curl --silent --fail "$(aws s3 presign "$root/stream")" | cmp - source/large

aws s3 rm --quiet --recursive "$root/"
[[ -z $(aws --endpoint-url "$SECOND_ENDPOINT_URL" s3 ls "$root/") ]]
