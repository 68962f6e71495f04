"""Unmodified boto3 and AWS CLI get their credentials from a token, at one endpoint, and use them at another."""

import json
import os
import subprocess
import urllib.request
from pathlib import Path

import boto3
from botocore.exceptions import ClientError

token_path = Path(os.environ["AWS_WEB_IDENTITY_TOKEN_FILE"])
role_arn = os.environ["AWS_ROLE_ARN"]
valid_token = token_path.read_text()


def expect_error(code, function, **arguments):
    try:
        function(**arguments)
    except ClientError as error:
        assert error.response["Error"]["Code"] == code, error.response
    else:
        raise AssertionError(f"expected {code}")


def run_cli(*arguments):
    return subprocess.run(["aws", *arguments], capture_output=True, text=True, check=False)


s3 = boto3.client("s3")
s3.put_object(Bucket="sample", Key="team/file", Body=b"content")
assert s3.get_object(Bucket="sample", Key="team/file")["Body"].read() == b"content"
expect_error("AccessDenied", s3.put_object, Bucket="sample", Key="other/file", Body=b"")
url = s3.generate_presigned_url("get_object", {"Bucket": "sample", "Key": "team/file"})
assert urllib.request.urlopen(url).read() == b"content"

assume_role = boto3.client("sts").assume_role_with_web_identity
parameters = {"RoleArn": role_arn, "RoleSessionName": "test", "WebIdentityToken": valid_token}
assert assume_role(**parameters, DurationSeconds=900)["SubjectFromWebIdentityToken"].endswith(":trainer")
expect_error("ValidationError", assume_role, **parameters, Policy="{}")
expect_error("AccessDenied", assume_role, **parameters | {"RoleArn": role_arn + "-absent"})

for refused in json.loads(os.environ["REFUSED_TOKENS"]).values():
    token_path.write_text(refused["Token"])
    expect_error(refused["Code"], boto3.Session().get_credentials().get_frozen_credentials)
    result = run_cli("s3", "ls", "s3://sample/team/")
    assert result.returncode != 0 and refused["Code"] in result.stderr, result

token_path.write_text(valid_token)  # last, because the CLI caches its credentials
result = run_cli("s3", "cp", "s3://sample/team/file", "-")
assert result.stdout == "content", result
