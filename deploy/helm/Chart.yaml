apiVersion: v2
name: ringcache
description: A masterless cache in front of an S3-style object store
version: 0.2.0
appVersion: 0.2.0
kubeVersion: ">=1.30.0-0"
