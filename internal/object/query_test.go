package object

import (
	"errors"
	"math/rand/v2"
	"strings"
	"testing"
)

// Programs keep tokens, and the hashes place the blocks on the disks, so the values must never change.
func TestTokensAndHashesAreStable(t *testing.T) {
	for _, c := range []struct {
		cursor Cursor
		token  string
		hash   uint64
	}{
		{Cursor{"", "d/a"}, "AQAAZC9h", 0xe3115593984693d6},
		{Cursor{"d/a", "d/a"}, "AQMAZC9hZC9h", 0x8cd179fe5037a4ff},
		{Cursor{"d/a", "d/\xff/b"}, "AQMAZC9hZC__L2I", 0x8cd179fe5037a4ff},
	} {
		request := ListRequest{Prefix: "bucket/d/", Delimiter: "/", Token: c.cursor.EncodeToken()}
		if hash, err := request.Hash(); request.Token != c.token || hash != c.hash || err != nil {
			t.Errorf("%q has token %q and hash (%#x, %v), expected %q and %#x", c.cursor, request.Token, hash, err, c.token, c.hash)
		}
	}
	for request, expected := range map[ListRequest]uint64{
		{Prefix: "bucket/"}:                                        0x3589369cd241d094,
		{Prefix: "bucket/d/", Delimiter: "/"}:                      0xe3115593984693d6,
		{Prefix: "bucket/d/", Delimiter: "/", StartAfter: "c"}:     0xe3115593984693d6,
		{Prefix: "bucket/d/", Delimiter: "/", StartAfter: "d/e/f"}: 0x740b8f17f64f6496,
		{Prefix: "bucket/d/", StartAfter: "z"}:                     0xa17d7e157286bad3,
	} {
		if hash, err := request.Hash(); hash != expected || err != nil {
			t.Errorf("%+v has hash (%#x, %v), expected %#x", request, hash, err, expected)
		}
	}
}

func TestTokenIsAcceptedExactlyIfItsCursorIsValid(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	drawKey := func() string {
		length := []int{0, 1, 2, 255, 256, MaxKeyLength, MaxKeyLength + 1}[random.IntN(7)]
		return strings.Repeat(string([]byte{byte(random.Uint32())}), length)
	}
	for range 1000 {
		cursor := Cursor{drawKey(), drawKey()}
		isValid := cursor.SectionStart <= cursor.After && max(len(cursor.SectionStart), len(cursor.After)) <= MaxKeyLength
		parsed, err := (&ListRequest{Prefix: "bucket/", Token: cursor.EncodeToken()}).ParseCursor()
		if (isValid && (err != nil || parsed != cursor)) || (!isValid && !errors.Is(err, ErrInvalidArgument)) {
			t.Fatalf("%q is parsed as (%q, %v), expected validity %t", cursor, parsed, err, isValid)
		}
	}
}

func FuzzParseCursor(f *testing.F) {
	for _, token := range []string{"?", "AQ", "Af__YQ", Cursor{"b", "a"}.EncodeToken(), Cursor{"a", "a\xff/b"}.EncodeToken()} {
		f.Add(token)
	}
	f.Fuzz(func(t *testing.T, token string) {
		cursor, err := (&ListRequest{Prefix: "bucket/", Token: token}).ParseCursor()
		if err != nil {
			if !errors.Is(err, ErrInvalidArgument) {
				t.Fatalf("token %q gave %v, expected ErrInvalidArgument", token, err)
			}
			return
		}
		again, err := (&ListRequest{Prefix: "bucket/", Token: cursor.EncodeToken()}).ParseCursor()
		if err != nil || again != cursor || cursor.After < cursor.SectionStart || len(cursor.After) > MaxKeyLength {
			t.Fatalf("token %q gave %+v and then (%+v, %v), expected the same cursor, inside its section", token, cursor, again, err)
		}
	})
}
