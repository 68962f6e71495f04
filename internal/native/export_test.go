package native

import (
	"context"
	"math"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/ring"
)

// IsMutation reports whether method is sent as a stream.
func IsMutation(method uint8) bool { return isMutation(method &^ relayBit) }

// EncodeSampleRequests returns a well-formed payload for each method.
func EncodeSampleRequests(path object.Path, version object.Fingerprint) map[uint8][]byte {
	lookup := Lookup{ReadRequest: ReadRequest{StatRequest: StatRequest{Path: path}, Range: object.Range{IsSet: true, Offset: 1, Length: 100}}}
	payloads := map[uint8][]byte{
		methodStat:      appendLookup(nil, &lookup, 0),
		methodRead:      appendLookup(nil, &lookup, flagOnSmallClass),
		methodReadBlock: appendBlockRequest(nil, &BlockRequest{Path: path, Version: version, Length: version.Size}),
		methodStatHits:  appendString(appendString(nil, string(path)), "test/k"),
		methodReadHits:  appendLookup(appendLookup(nil, &lookup, 0), &lookup, 0),
		methodList:      appendListRequest(nil, &object.ListRequest{Prefix: path, MaxKeys: 10}),
	}
	for method := methodGetRing; method <= methodDeleteBucket; method++ {
		payloads[method] = mustSucceed(cborEncoder.Marshal(arguments{Path: path, PartNumber: 1, Source: object.CopySource{Path: path}, Parts: []object.Part{{Number: 1}}}))
	}
	return payloads
}

// DecodeAsEveryResponse runs the client's decoders, which must not panic.
func DecodeAsEveryResponse(payload []byte) {
	_, _ = decodeInfo(payload, new(object.Info), &new(Remote).recentAttributes)
	page, _ := decodePage(payload, payload)
	for range page.Entries.All() {
	}
}

// MarkHot makes listing hot at s, until s has sampled a window of requests.
func (s *Server) MarkHot(listing *object.ListRequest) {
	s.hotPaths.classification.Store(&hotClassification{listing.HashListing(), math.MaxInt64, Hot})
}

// CountHotSamples returns how many samples of the detector's current window are of listing.
func (s *Server) CountHotSamples(listing *object.ListRequest) (count int) {
	s.hotPaths.mutex.Lock()
	defer s.hotPaths.mutex.Unlock()
	for _, hash := range s.hotPaths.hashes[:s.hotPaths.sampleCount] {
		if hash == listing.HashListing() {
			count++
		}
	}
	return count
}

// MeasureRingUpdate returns the encoded size of the answer to GetRingUpdate.
func (r *Remote) MeasureRingUpdate(ctx context.Context, known *ring.Document) (int64, error) {
	out, err := r.sendQuery(ctx, methodGetRing, arguments{ClusterID: known.ClusterID, Epoch: known.Epoch, MemberDigest: hashMembers(known.Members)})
	return int64(len(mustSucceed(cborEncoder.Marshal(out)))), err
}
