source "$(dirname "$0")/common.sh"
export RCLONE_CONFIG_CACHE_TYPE=s3 RCLONE_CONFIG_CACHE_PROVIDER=Other RCLONE_CONFIG_CACHE_ENV_AUTH=true
export RCLONE_CONFIG_CACHE_ENDPOINT=$AWS_ENDPOINT_URL RCLONE_RETRIES=1 RCLONE_LOW_LEVEL_RETRIES=1
export RCLONE_S3_UPLOAD_CUTOFF=5M RCLONE_S3_COPY_CUTOFF=5M RCLONE_S3_LIST_CHUNK=3
unset AWS_CA_BUNDLE
root=cache:$RINGCACHE_BUCKET/rclone

rclone sync source "$root/first"
rclone move "$root/first" "$root/second"
rclone check source "$root/second"
RCLONE_CONFIG_CACHE_ENDPOINT=$SECOND_ENDPOINT_URL rclone copy --multi-thread-cutoff 5M "$root/second" downloaded
diff -r source downloaded
# Modification times travel as user metadata.
[[ $(rclone lsl "$root/second" | sort) == "$(rclone lsl source | sort)" ]]

rclone purge "$root"
[[ -z $(rclone lsf "$root") ]]
