//go:build allclients

package clients

func init() {
	scripts = append(scripts, "s3fs_client.py", "polars_client.py", "deltalake_client.py", "s3cmd.sh")
}
