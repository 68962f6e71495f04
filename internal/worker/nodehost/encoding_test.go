package nodehost

import (
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/loxbridge/ringcache/internal/protocol/node"
	"github.com/loxbridge/ringcache/internal/protocol/peer"
)

// fillRandomly sets every exported field below value. Strings are not UTF-8, as keys need not be.
func fillRandomly(t *testing.T, random *rand.Rand, value reflect.Value) {
	t.Helper()
	switch kind := value.Kind(); {
	case !value.CanSet() && kind != reflect.Struct, kind == reflect.Interface:
	case kind == reflect.Struct:
		for index := range value.NumField() {
			fillRandomly(t, random, value.Field(index))
		}
	case kind == reflect.Pointer:
		value.Set(reflect.New(value.Type().Elem()))
		fillRandomly(t, random, value.Elem())
	case kind == reflect.Slice, kind == reflect.Array:
		if kind == reflect.Slice {
			value.Set(reflect.MakeSlice(value.Type(), 2, 2))
		}
		for index := range value.Len() {
			fillRandomly(t, random, value.Index(index))
		}
	case kind == reflect.String:
		value.SetString(string([]byte{0xff, 0, byte(random.Uint32())}))
	case kind == reflect.Bool:
		value.SetBool(random.IntN(2) == 0)
	case value.CanInt():
		value.SetInt(int64(random.Uint64()))
	case value.CanUint():
		value.SetUint(random.Uint64())
	case value.CanFloat():
		value.SetFloat(random.Float64())
	default:
		t.Fatalf("no random value of the type %v", value.Type())
	}
}

func TestEveryPeerMethodSurvivesEncoding(t *testing.T) {
	var payload []byte
	r := New(Config{Send: func(_ string, _ uint8, sent []byte, _ bool) bool {
		payload = sent
		return true
	}})
	defer r.Close()
	random := rand.New(rand.NewPCG(1, 0))
	for _, method := range node.Methods {
		for index := range 30 {
			sent := new(peer.Envelope)
			fillRandomly(t, random, reflect.ValueOf(sent).Elem())
			sent.Method, sent.Kind = method.GetName(), []peer.Kind{peer.KindRequest, peer.KindReply, peer.KindReply}[index%3]
			values := []any{sent}
			if isError := index%3 == 2; !isError {
				sent.Error, sent.Body = nil, method.NewBody(sent.Kind)
				fillRandomly(t, random, reflect.ValueOf(sent.Body).Elem())
				values = append(values, sent.Body)
			}
			r.sendMessage(outgoingMessage{class: controlClass, values: values}, true)
			received, err := decodeMessage(payload)
			clear(payload) // the transport reuses its buffer
			if err != nil || !reflect.DeepEqual(received, sent) {
				t.Fatalf("%s with the body %+v is decoded as (%+v, %v)", sent.Method, sent.Body, received, err)
			}
		}
	}
}
