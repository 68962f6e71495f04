package nodehost

import (
	"reflect"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/protocol/membership"
)

func TestHeartbeatsKeepEveryFieldInEitherEncoding(t *testing.T) {
	plain := membership.Message{
		From: membership.Endpoint{Incarnation: 1<<64 - 1, Address: "a:1"}, To: membership.Endpoint{Incarnation: 2, Address: "b:2"},
		ClusterID: "cluster", Epoch: 3, SettledEpoch: 4, EpochID: 5, SentAt: 6, RequestedGrant: time.Second, GrantedUntil: 7, Echo: -8,
		AnsweredSentAt: 9, HoldsLease: true, ReadAge: 10, CanConnect: true, Delay: 11, LateTimerPercent: 12, BusyPercent: 13,
	}
	flagged, relayed, report := plain, plain, plain
	flagged.NeedsReply, flagged.HoldsLease, flagged.LacksStore, flagged.LacksConnections = true, false, true, true
	relayed.Via, report.Kind = &plain.To, membership.KindReport
	for message, expectedTag := range map[*membership.Message]uint8{
		&plain: heartbeatTag, &flagged: heartbeatTag, &relayed: membershipClass, &report: membershipClass,
	} {
		var payload []byte
		r := &Runtime{config: Config{Send: func(_ string, class uint8, sent []byte, _ bool) bool {
			payload = sent
			return class == membershipClass
		}}}
		r.sendMessage(outgoingMessage{class: membershipClass, values: []any{message}}, true)
		if decoded, err := decodeMessage(payload); payload[0] != expectedTag || !reflect.DeepEqual(decoded, message) {
			t.Errorf("%+v has the tag %d and decodes as %+v with the error %v, expected the tag %d", message, payload[0], decoded, err, expectedTag)
		}
		for length := range len(payload) {
			if _, err := decodeMessage(payload[:length]); err == nil {
				t.Fatalf("the first %d of %d bytes were accepted", length, len(payload))
			}
		}
	}
}
