source "$(dirname "$0")/common.sh"
export S3_ENDPOINT_URL=$AWS_ENDPOINT_URL
root=s3://$RINGCACHE_BUCKET/s5cmd

s5cmd cp --part-size 5 source/ "$root/first/"
s5cmd mv "$root/first/*" "$root/second/"
s5cmd --endpoint-url "$SECOND_ENDPOINT_URL" cp --part-size 5 "$root/second/*" downloaded/
diff -r source downloaded
[[ $(s5cmd ls "$root/*" | wc -l) == "$file_count" ]]

s5cmd rm "$root/*"
[[ $(s5cmd ls "$root/*" 2>&1) == *"no object found"* ]]
