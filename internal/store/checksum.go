package store

import (
	"context"
	"net/http"
	"reflect"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"github.com/loxbridge/ringcache/internal/object"
)

// ReadChecksum implements object.ChecksumReader.
func (c *Client) ReadChecksum(ctx context.Context, path object.Path) (object.VersionChecksum, error) {
	details, header, _, err := c.sendHeadWith(ctx, path, func(request *http.Request) {
		request.Header.Set(object.HeaderChecksumMode, "ENABLED")
	})
	result := object.VersionChecksum{Version: details.Fingerprint}
	if checksum := object.ParseChecksum(header.Get); checksum.Value != "" {
		result.Checksum = checksum
	}
	return result, err
}

// withChecksumHeaders adds the headers of checksum to a request of the SDK.
func withChecksumHeaders(checksum object.Checksum) func(*s3.Options) {
	return withRequestChange("AddChecksum", func(request *smithyhttp.Request) {
		for name, value := range checksum.Headers() {
			request.Header.Set(name, value)
		}
	})
}

// getChecksumField returns the field for algorithm of a structure of the SDK, which names it as its XML element.
func getChecksumField(structure any, algorithm object.ChecksumAlgorithm) **string {
	return reflect.ValueOf(structure).Elem().FieldByName(algorithm.GetElement()).Addr().Interface().(**string)
}

// findChecksum returns the checksum among the fields of a structure of the SDK, or the zero value.
func findChecksum(structure any, checksumType string) object.Checksum {
	for algorithm := range object.ChecksumAlgorithms() {
		if value := aws.ToString(*getChecksumField(structure, algorithm)); value != "" {
			return object.Checksum{Algorithm: algorithm, Type: checksumType, Value: value}
		}
	}
	return object.Checksum{}
}
