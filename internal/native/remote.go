package native

import (
	"context"
	"sync/atomic"

	"github.com/loxbridge/ringcache/internal/native/rpc"
	"github.com/loxbridge/ringcache/internal/object"
)

// largeReadStreak is how many large reads in a row send the next read of unknown size straight to the bulk connection class.
const largeReadStreak = 4

// Remote is the Service of another process. It connects on demand. Its errors are the worker's, ctx.Err(),
// rpc.ErrDisconnected or rpc.ErrOverloaded. A mutation returns object.ErrInternal if its outcome is unknown.
type Remote struct {
	client     *rpc.Client
	methodBits uint8
	// keyID is the access key for which a peer makes the calls whose arguments name no caller.
	keyID            string
	largeReadCount   atomic.Int32
	recentAttributes atomic.Pointer[object.Attributes]
}

var _ Service = (*Remote)(nil)

// NewRemote returns the Service of the worker at address.
func NewRemote(address string, config rpc.DialConfig) *Remote {
	return WrapClient(rpc.NewClient(address, config, nil))
}

// WrapClient returns the Service that client reaches.
func WrapClient(client *rpc.Client) *Remote { return &Remote{client: client} }

// ForCaller implements CallerService.
func (r *Remote) ForCaller(caller object.Caller) Service { return r.ChargeTo(caller) }

// ChargeTo returns a Remote on the same connections for the calls of caller. A nil r gives nil.
func (r *Remote) ChargeTo(caller object.Caller) *Remote {
	if r == nil || caller.KeyID == "" {
		return r
	}
	return &Remote{client: r.client, methodBits: r.methodBits, keyID: caller.KeyID}
}

// Close fails the calls in flight, except mutations that the worker has accepted.
func (r *Remote) Close() { r.client.Close() }

// IsConnected reports whether a small call needs no new connection.
func (r *Remote) IsConnected() bool { return r.client.IsConnected() }

// Lookup makes a Stat or a Read. The data goes to destination if it fits.
//
// The size of the data is usually unknown, so a read starts on the small connection class and the worker redirects a large hit to
// the bulk connection class.
func (r *Remote) Lookup(ctx context.Context, lookup *Lookup, destination []byte, result *LookupResult) error {
	if lookup.IsStat || lookup.OmitsCopiedData || !mayBeLarge(lookup.Range) {
		_, err := r.lookupOnClass(ctx, rpc.SmallClass, lookup, destination, result)
		return err
	}
	streak, class := r.largeReadCount.Load(), rpc.SmallClass
	if streak >= largeReadStreak {
		class = rpc.BulkClass
	}
	needsBulkClass, err := r.lookupOnClass(ctx, class, lookup, destination, result)
	if needsBulkClass {
		_, err = r.lookupOnClass(ctx, rpc.BulkClass, lookup, destination, result)
	}
	if isLarge := len(result.Data.Bytes) > MaxSmallSize; isLarge && streak < largeReadStreak {
		r.largeReadCount.Add(1)
	} else if !isLarge && streak > 0 {
		r.largeReadCount.Store(0)
	}
	return err
}

func mayBeLarge(selected object.Range) bool {
	return !selected.IsSet || selected.Length < 0 || selected.Length > MaxSmallSize
}

func (r *Remote) lookupOnClass(
	ctx context.Context, class rpc.ConnectionClass, lookup *Lookup, destination []byte, result *LookupResult,
) (needsBulkClass bool, err error) {
	call := rpc.NewCall(methodRead | r.methodBits)
	defer call.Release()
	if lookup.IsStat {
		call.Method = methodStat | r.methodBits
	}
	call.Request = appendLookup(call.Request, lookup, setIf(class == rpc.SmallClass, flagOnSmallClass))
	call.Request, call.KeyID = appendReader(call.Request, &lookup.Reader), lookup.Caller.KeyID
	call.Destination, call.IsDataPooled = destination, true
	if err := r.client.Call(ctx, class, call); err != nil {
		return false, err
	}
	if d := (decoder{data: call.Head}); lookup.MayRedirect && d.readFlags().has(flagIsRedirect) {
		return false, d.readRedirect()
	}
	bits, err := decodeInfo(call.Head, &result.Info, &r.recentAttributes)
	if err != nil || (bits.has(flagNeedsBulkClass) && class == rpc.SmallClass) {
		return err == nil, err
	}
	var expectedSize int64
	if !lookup.IsStat && (len(call.Data) > 0 || !CanOmitData(lookup.Range, result.Size)) {
		_, expectedSize = lookup.ResolveData(result.Size)
	}
	result.LoadLevel = LoadLevel(bits & loadLevelMask)
	result.Data, err = takeData(call, bits, expectedSize)
	return false, err
}

func takeData(call *rpc.Call, bits flags, expectedSize int64) (Buffer, error) {
	if int64(len(call.Data)) != expectedSize {
		return Buffer{}, object.ErrInternal.Withf("the worker returned %d bytes, expected %d: method %s, request %x, response head %.64x",
			len(call.Data), expectedSize, methodNames[call.Method&^relayBit], call.Request, call.Head)
	}
	data := Buffer{Bytes: call.Data, IsHot: bits.has(flagIsDataHot), IsShared: bits.has(flagIsShared), WasFetched: bits.has(flagWasFetched)}
	if call.Buffer != nil {
		data.Owner = call.Buffer
	}
	return data, nil
}

// Stat implements ReadService.
func (r *Remote) Stat(ctx context.Context, request StatRequest) (object.Info, error) {
	result, err := r.lookupExisting(ctx, Lookup{ReadRequest: ReadRequest{StatRequest: request}, IsStat: true})
	return result.Info, err
}

// Read implements ReadService.
func (r *Remote) Read(ctx context.Context, request ReadRequest) (ReadResult, error) {
	return r.lookupExisting(ctx, Lookup{ReadRequest: request})
}

func (r *Remote) lookupExisting(ctx context.Context, lookup Lookup) (ReadResult, error) {
	var result LookupResult
	if err := r.Lookup(ctx, &lookup, nil, &result); err != nil {
		return ReadResult{}, err
	}
	if !result.Exists() {
		return ReadResult{}, object.ErrNotFound
	}
	return result.ReadResult, nil
}

// ReadBlock implements ReadService.
func (r *Remote) ReadBlock(ctx context.Context, request BlockRequest) (Buffer, error) {
	return r.ReadBlockInto(ctx, &request, nil)
}

// ReadBlockInto is ReadBlock. The data goes to destination if it fits.
func (r *Remote) ReadBlockInto(ctx context.Context, request *BlockRequest, destination []byte) (Buffer, error) {
	call := rpc.NewCall(methodReadBlock)
	defer call.Release()
	call.Request, call.Destination, call.IsDataPooled = appendBlockRequest(call.Request, request), destination, true
	call.KeyID = request.Caller.KeyID
	if err := r.client.Call(ctx, selectClass(request.Length > MaxSmallSize), call); err != nil {
		return Buffer{}, err
	}
	d := decoder{data: call.Head}
	return takeData(call, d.readFlags(), request.Length)
}

func selectClass(isLarge bool) rpc.ConnectionClass {
	if isLarge {
		return rpc.BulkClass
	}
	return rpc.SmallClass
}
