package s3server

import (
	"net/http"
	"strings"

	"github.com/loxbridge/ringcache/internal/object"
)

const attributeNamesHeader, maxPartsHeader, partMarkerHeader = "x-amz-object-attributes", "x-amz-max-parts", "x-amz-part-number-marker"

// getObjectAttributes returns the store's answer, since the cache has neither checksums nor parts.
func (c *call) getObjectAttributes(path object.Path) error {
	isRequested, names := map[string]bool{}, []string{"ETag"}
	for _, header := range c.request.Headers {
		for name := range strings.SplitSeq(header.Value, ",") {
			if name = strings.TrimSpace(name); header.Name == attributeNamesHeader && !isRequested[name] {
				if isRequested[name] = true; name != "ETag" {
					names = append(names, name)
				}
			}
		}
	}
	if len(isRequested) == 0 {
		return object.ErrInvalidArgument.Withf("the header %s is missing", attributeNamesHeader)
	}
	versionID, err := c.selectVersion()
	if err != nil {
		return err
	}
	answer, err := c.queryStore("GetObjectAttributes", object.StoreQuery{
		Kind: object.QueryAttributes, Path: path, VersionID: versionID, Names: strings.Join(names, ","),
		MaxParts: c.request.Headers.Get(maxPartsHeader), PartMarker: c.request.Headers.Get(partMarkerHeader),
	})
	if err != nil {
		return err
	}
	if conditions := c.parseGetOptions().Conditions; conditions != (object.ReadConditions{}) {
		if err := conditions.Check(answer.Info.Fingerprint); err != nil {
			return c.sendReadError(&answer.Info, err)
		}
	}
	document := c.startDocument(http.StatusOK, "GetObjectAttributesResponse")
	c.addLastModifiedHeader(answer.Info.LastModified)
	if answer.VersionID != "" {
		c.exchange.AddHeader(object.HeaderVersionID, answer.VersionID)
	}
	for _, element := range answer.Elements {
		if isRequested[element.Name] {
			document.Open(element.Name)
			document.Bytes = append(document.Bytes, element.Content...)
			document.Close(element.Name)
		}
	}
	c.endDocument("GetObjectAttributesResponse")
	return nil
}
