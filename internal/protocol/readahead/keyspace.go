package readahead

import (
	"math"
	"math/big"
	"slices"
	"strings"
)

// keySpace maps keys to integers in order, so that a range of keys can be divided. Each position of a key is a digit
// whose alphabet is learned from the keys seen, which makes the mapping close to linear for counters, hashes and dates.
type keySpace struct {
	seen, alphabets [][]byte // by position, sorted
}

// characterClasses are the alphabets that a position is assumed to use once it has shown one of their characters.
// A letter that has never varied is taken to be a constant instead.
var characterClasses = []string{"0123456789", "abcdef", "abcdefghijklmnopqrstuvwxyz", "ABCDEF", "ABCDEFGHIJKLMNOPQRSTUVWXYZ"}

// maxVariableCount bounds the positions with more than one character, so that a distance always fits a float64.
const maxVariableCount = 100

func (k *keySpace) learnKey(key string) {
	for len(k.seen) < len(key) {
		k.seen, k.alphabets = append(k.seen, nil), append(k.alphabets, nil)
	}
	for position, character := range []byte(key) {
		index, isFound := slices.BinarySearch(k.seen[position], character)
		if isFound {
			continue
		}
		seen := slices.Insert(k.seen[position], index, character)
		alphabet := slices.Clone(seen)
		for _, member := range seen {
			class := slices.IndexFunc(characterClasses, func(class string) bool { return strings.IndexByte(class, member) >= 0 })
			if class == 0 || (class > 0 && len(seen) > 1) {
				alphabet = append(alphabet, characterClasses[class]...)
			}
		}
		slices.Sort(alphabet)
		k.seen[position], k.alphabets[position] = seen, slices.Compact(alphabet)
	}
	k.limitLength()
}

func (k *keySpace) limitLength() {
	variableCount := 0
	for position, alphabet := range k.alphabets {
		if len(alphabet) > 1 {
			variableCount++
		}
		if variableCount == maxVariableCount {
			k.seen, k.alphabets = k.seen[:position], k.alphabets[:position]
			break
		}
	}
}

// toNumber returns the number of key. The empty key, an unbounded end, is past every other.
func (k *keySpace) toNumber(key string) *big.Int {
	number, operand := new(big.Int), new(big.Int)
	isExact := key != ""
	if !isExact {
		number.SetInt64(1)
	}
	// Digits are collected in a machine word, because an operation on a big.Int takes 20 times as long.
	word, radix := uint64(0), uint64(1)
	for position, alphabet := range k.alphabets {
		digit := 0
		if isExact && position < len(key) && key[position] != alphabet[0] {
			digit, isExact = slices.BinarySearch(alphabet, key[position])
		}
		word, radix = word*uint64(len(alphabet))+uint64(digit), radix*uint64(len(alphabet))
		if radix > math.MaxUint64>>8 || position == len(k.alphabets)-1 {
			number.Mul(number, operand.SetUint64(radix))
			number.Add(number, operand.SetUint64(word))
			word, radix = 0, 1
		}
	}
	return number
}

// toKey returns the key of a number that is less than that of the empty key. S3 accepts only UTF-8 in start-after.
func (k *keySpace) toKey(number *big.Int) string {
	key := make([]byte, len(k.alphabets))
	rest, digit, radix := new(big.Int).Set(number), new(big.Int), new(big.Int)
	for position, alphabet := range slices.Backward(k.alphabets) {
		rest.QuoRem(rest, radix.SetInt64(int64(len(alphabet))), digit)
		key[position] = alphabet[digit.Int64()]
	}
	return strings.ToValidUTF8(string(key), "")
}

// measureDistance returns the distance from the key start to the key end.
func (k *keySpace) measureDistance(start, end string) float64 {
	distance, _ := new(big.Int).Sub(k.toNumber(end), k.toNumber(start)).Float64()
	return distance
}

// advanceKey returns the key at distance after start. distance is less than that from start to the empty key.
func (k *keySpace) advanceKey(start string, distance float64) string {
	offset, _ := big.NewFloat(distance).Int(nil)
	return k.toKey(offset.Add(offset, k.toNumber(start)))
}
