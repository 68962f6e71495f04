apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
resources:
  - workers.yaml
  - gateway.yaml
configMapGenerator:
  - name: ringcache
    literals:
      - AWS_REGION=us-east-1
      - RINGCACHE_CONTROL=s3://example-ringcache-control/cluster-1/
      - RINGCACHE_KEYS_FILE=/etc/ringcache/keys.toml
      - RINGCACHE_LOG_FORMAT=json
images:
  - name: ringcache
    newName: registry.example.com/ringcache
    newTag: 0.2.0
