source "$(dirname "$0")/common.sh"
root=s3://$RINGCACHE_BUCKET/aws

aws s3 sync --quiet source "$root/first"
aws s3 mv --quiet --recursive "$root/first" "$root/second"
aws --endpoint-url "$SECOND_ENDPOINT_URL" s3 sync --quiet "$root/second" downloaded
diff -r source downloaded
[[ $(aws s3 ls --recursive --page-size 3 "$root/" | wc -l) == "$file_count" ]]

aws s3 cp - "$root/stream" <source/large
curl --silent --fail "$(aws s3 presign "$root/stream")" | cmp - source/large

# A multipart copy reads the tags, and sends them with its upload.
object=(--bucket "$RINGCACHE_BUCKET" --output text --key)
aws s3api put-object "${object[@]}" aws/tagged --body source/large --tagging team=a
aws s3 mv --quiet --storage-class STANDARD_IA --sse AES256 --acl bucket-owner-full-control "$root/tagged" "$root/moved"
[[ $(aws s3api get-object-tagging "${object[@]}" aws/moved --query 'TagSet[0].Value') == a ]]
[[ $(aws s3api head-object "${object[@]}" aws/moved --query '[StorageClass,ServerSideEncryption]') == $'STANDARD_IA\tAES256' ]]

aws s3 rm --quiet --recursive "$root/"
[[ -z $(aws --endpoint-url "$SECOND_ENDPOINT_URL" s3 ls "$root/") ]]
