package membership

// Message is a message between the membership machines of two workers. It is encoded as CBOR.
type Message struct{}
