source "$(dirname "$0")/common.sh"
cat >.s3cfg <<END
[default]
host_base = ${AWS_ENDPOINT_URL#*://}
host_bucket = ${AWS_ENDPOINT_URL#*://}
use_https = $([[ $AWS_ENDPOINT_URL == https* ]] && echo True || echo False)
signurl_use_https = $([[ $AWS_ENDPOINT_URL == https* ]] && echo True || echo False)
ca_certs_file = $SSL_CERT_FILE
END
root=s3://$RINGCACHE_BUCKET/s3cmd

s3cmd sync source/ "$root/first/"
s3cmd mv --recursive "$root/first/" "$root/second/"
s3cmd sync "$root/second/" downloaded/
diff -r source downloaded
curl --silent --fail "$(s3cmd signurl "$root/second/large" +60)" | cmp - source/large

s3cmd del --recursive "$root/"
[[ -z $(s3cmd ls "$root/") ]]
