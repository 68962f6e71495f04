package store

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/loxbridge/ringcache/internal/object"
)

const (
	probeAttemptCount = 8
	// probeCleanupTimeout is how long the deletion of its objects can outlast a canceled probe, or a check that the store failed.
	probeCleanupTimeout = 5 * time.Second
	// mismatchedETag is the ETag of no probe object.
	mismatchedETag = `"00000000000000000000000000000000"`
)

// ErrUnsupportedStore means that the store lacks a behavior that the cache cannot work without.
var ErrUnsupportedStore = errors.New("the store is not supported")

var errMatchingETagRejected = fmt.Errorf("%w: it rejects a PUT whose If-Match is the current ETag", ErrUnsupportedStore)

// Capabilities lists the optional conditions that a store lacks. The zero value is a store that supports them all.
type Capabilities struct {
	IgnoresDeleteConditions, IgnoresCopyConditions, IgnoresCompleteConditions bool
	// IgnoresSourceConditions means that a copy or a copied part can have another version of its source than it has named.
	IgnoresSourceConditions bool
	// IgnoresIfMatchOnAbsentKey means that a PUT with If-Match creates an absent key.
	IgnoresIfMatchOnAbsentKey bool
	// EndsListingsEarly means that a page with start-after can claim to be the last although keys follow.
	EndsListingsEarly bool
	// HidesKeysUnderObjects means that listings omit the keys under "a/" while the object "a" exists.
	HidesKeysUnderObjects bool
	// IgnoresTrailingChecksum means that an upload needs its checksum before its first byte.
	IgnoresTrailingChecksum bool
	// IgnoredChecksums has the algorithms that a store which verifies a trailing CRC32 does not support.
	IgnoredChecksums ChecksumSet
	// BlocksReadsDuringPut means that reads of a key wait while the body of a conditional PUT to it is arriving.
	BlocksReadsDuringPut bool
}

// Warnings describes each missing capability to an operator.
func (c Capabilities) Warnings() (warnings []string) {
	for i, isIgnored := range []bool{c.IgnoresDeleteConditions, c.IgnoresCopyConditions, c.IgnoresCompleteConditions} {
		if name := operationNames[[]operation{operationDelete, operationCopy, operationCompleteUpload}[i]]; isIgnored {
			warnings = append(warnings, fmt.Sprintf("the store does not enforce conditions on %s: a client that sends one gets 501, "+
				"and so does every %s without --allow-unconditional-writes, because a failed one may be applied late", name, name))
		}
	}
	if c.IgnoresSourceConditions {
		warnings = append(warnings, "the store does not enforce conditions on the source of a copy: a copy with a new ETag is not cached until it is read")
	}
	if c.IgnoresIfMatchOnAbsentKey {
		warnings = append(warnings, "the store accepts If-Match on an absent key: overwrites get 501 without --allow-unconditional-writes, "+
			"because a failed one may be applied after a later delete, and the ring document must not be deleted while a worker runs")
	}
	if c.EndsListingsEarly {
		warnings = append(warnings, "the store can end a listing early: each last page and each subdirectory takes further LISTs to confirm")
	}
	if c.HidesKeysUnderObjects {
		warnings = append(warnings, "the store does not list the keys under a/ while the object a exists: a write that would hide keys gets 409")
	}
	if c.IgnoresTrailingChecksum {
		warnings = append(warnings, "the store does not verify trailing checksums: each upload is spooled whole before it is sent, "+
			"and a client's checksum is verified but not stored")
	}
	if ignored := slices.DeleteFunc(slices.Collect(object.ChecksumAlgorithms()), c.AcceptsChecksum); c.IgnoredChecksums != 0 {
		warnings = append(warnings, fmt.Sprintf("the store does not support the checksums %v: such a checksum is verified but not stored", ignored))
	}
	if c.BlocksReadsDuringPut {
		warnings = append(warnings, "the store blocks reads of a key during a conditional PUT: each PUT is spooled whole before it is sent")
	}
	return warnings
}

// Probe tests the store with about 140 requests on its own keys under controlPrefix, and deletes them afterwards.
// It returns ErrUnsupportedStore unless the store has conditional PUT, If-Match on GET and listings in byte order,
// and returns each of the probe's writes at once.
// If the store matches only ETags without quotes, client sends those from then on. If it ends listings early, client
// confirms them. It also refuses the keys that the store would take for others, or hide. After a success,
// client reports a rejection of its credentials as object.ErrUnavailable.
func Probe(ctx context.Context, client *Client, controlPrefix object.Path) (Capabilities, error) {
	capabilities, err := runChecks(ctx, client, controlPrefix)
	if errors.Is(err, errMatchingETagRejected) && !client.unquotesETags.Swap(true) {
		capabilities, err = runChecks(ctx, client, controlPrefix)
	}
	if capabilities.EndsListingsEarly {
		client.confirmsListings.Store(true)
	}
	if err == nil {
		err = client.enableKeyChecks(ctx, controlPrefix, capabilities.HidesKeysUnderObjects)
	}
	if err == nil {
		client.enableDenialChecks(controlPrefix + "probe/credentials")
	}
	return capabilities, err
}

func runChecks(ctx context.Context, backend *Client, controlPrefix object.Path) (capabilities Capabilities, err error) {
	checks := []func(*prober) error{
		(*prober).checkConditionalPut,
		(*prober).checkListOrder,
		(*prober).checkConsistency,
		func(p *prober) error { return p.checkListEnd(&capabilities.EndsListingsEarly) },
		func(p *prober) error { return p.checkKeyUnderObject(&capabilities.HidesKeysUnderObjects) },
		func(p *prober) error { return p.checkReadDuringPut(backend, &capabilities.BlocksReadsDuringPut) },
		func(p *prober) error { return p.checkAbsentKey(&capabilities.IgnoresIfMatchOnAbsentKey) },
		func(p *prober) error { return p.checkDelete(&capabilities.IgnoresDeleteConditions) },
		func(p *prober) error { return p.checkCopy(&capabilities.IgnoresCopyConditions) },
		func(p *prober) error { return p.checkCopySource(&capabilities.IgnoresSourceConditions) },
		func(p *prober) error { return p.checkComplete(&capabilities.IgnoresCompleteConditions) },
	}
	var group errgroup.Group
	var trailerErr error
	group.Go(func() error {
		trailerErr = probeTrailers(ctx, backend, controlPrefix)
		return nil
	})
	for _, check := range checks {
		group.Go(func() error { return runCheck(ctx, backend, controlPrefix, check) })
	}
	if err := group.Wait(); err != nil {
		return Capabilities{}, fmt.Errorf("probe the store under %q: %w", controlPrefix, err)
	}
	if errors.Is(trailerErr, object.ErrUnavailable) { // The store can have come up during the other checks' last attempts.
		trailerErr = probeTrailers(ctx, backend, controlPrefix)
	}
	if errors.Is(trailerErr, object.ErrThrottled) { // That says nothing about the store's support.
		return Capabilities{}, fmt.Errorf("probe the store under %q: %w", controlPrefix, trailerErr)
	}
	if capabilities.IgnoresTrailingChecksum = trailerErr != nil; trailerErr == nil {
		if capabilities.IgnoredChecksums, err = probeChecksums(ctx, backend, controlPrefix); err != nil {
			return Capabilities{}, fmt.Errorf("probe the store under %q: %w", controlPrefix, err)
		}
	}
	return capabilities, nil
}

// runCheck repeats a check after a server error, each time under a new prefix, where no earlier write can land late.
func runCheck(ctx context.Context, backend object.Backend, controlPrefix object.Path, check func(*prober) error) error {
	for attemptIndex := 0; ; attemptIndex++ {
		p := &prober{ctx: ctx, backend: probeBackend{Backend: backend}, prefix: controlPrefix + object.Path("probe/"+rand.Text()+"/")}
		err := check(p)
		isExhausted := errors.Is(err, errPersistentThrottling)
		p.deleteObjects(isExhausted || errors.Is(err, object.ErrUnavailable) || errors.Is(err, object.ErrInternal))
		// MinIO has denied a single request of concurrent probes, and a denial stops the worker.
		isRetriable := isTransient(err) || (attemptIndex == 0 && errors.Is(err, object.ErrAccessDenied))
		if !isRetriable || isExhausted || attemptIndex == probeAttemptCount-1 || WaitBeforeRetry(ctx, attemptIndex+2) != nil {
			return err
		}
	}
}

func isTransient(err error) bool {
	return errors.Is(err, object.ErrThrottled) || errors.Is(err, object.ErrUnavailable) || errors.Is(err, object.ErrInternal)
}

type prober struct {
	ctx     context.Context
	backend probeBackend
	prefix  object.Path
	// written holds the paths that may exist.
	written []object.Path
}

func (p *prober) deleteObjects(hasStoreFailed bool) {
	ctx, cancel := context.WithCancel(context.WithoutCancel(p.ctx))
	defer cancel()
	defer context.AfterFunc(p.ctx, func() { time.AfterFunc(probeCleanupTimeout, cancel) })()
	if hasStoreFailed {
		defer time.AfterFunc(probeCleanupTimeout, cancel).Stop()
	}
	var group errgroup.Group
	slices.Sort(p.written)
	for _, path := range slices.Compact(p.written) {
		group.Go(func() error {
			for attemptIndex := 0; ; attemptIndex++ { // No later write uses the path, so a late attempt is harmless.
				err := p.backend.Delete(ctx, path, object.MutationOptions{})
				canRetry := isTransient(err) && !errors.Is(err, errPersistentThrottling) && attemptIndex < probeAttemptCount-1
				if !canRetry || WaitBeforeRetry(ctx, attemptIndex) != nil {
					return err
				}
			}
		})
	}
	_ = group.Wait() // a leftover probe object is harmless
}

func newProbeBody() object.Body {
	text := rand.Text()
	return object.Body{Reader: strings.NewReader(text), Size: int64(len(text))}
}

// addPath returns the path of an object that is deleted after the check.
func (p *prober) addPath(name string) object.Path {
	path := p.prefix + object.Path(name)
	p.written = append(p.written, path)
	return path
}

func (p *prober) put(name string, conditions object.WriteConditions) (object.Path, object.ETag, error) {
	path := p.addPath(name)
	etag, err := p.backend.Put(p.ctx, path, newProbeBody(), object.PutOptions{Conditions: conditions})
	return path, etag, err
}

// isConditionIgnored interprets the result of a request whose condition is false.
func isConditionIgnored(result error) (isIgnored bool, err error) {
	switch {
	case result == nil, errors.Is(result, object.ErrNotImplemented):
		return true, nil
	case errors.Is(result, object.ErrPreconditionFailed), errors.Is(result, object.ErrNotFound), errors.Is(result,
		object.ErrConflict):
		return false, nil
	}
	return false, result
}

func requireRejection(feature string, result error) error {
	isIgnored, err := isConditionIgnored(result)
	if isIgnored {
		return fmt.Errorf("%w: it does not enforce %s", ErrUnsupportedStore, feature)
	}
	return err
}

// falseConditions do not hold for an existing object.
var falseConditions = []object.WriteConditions{{IfMatch: mismatchedETag}, {IfNoneMatch: "*"}}

func (p *prober) checkAbsentKey(isIgnored *bool) error {
	_, _, err := p.put("object", object.WriteConditions{IfMatch: mismatchedETag})
	*isIgnored, err = isConditionIgnored(err)
	return err
}

func (p *prober) checkConditionalPut() error {
	path, etag, err := p.put("object", object.WriteConditions{IfNoneMatch: "*"})
	if err != nil {
		return err
	}
	for _, conditions := range falseConditions {
		_, _, err := p.put("object", conditions)
		if err := requireRejection(fmt.Sprintf("the PUT condition %+v, without which workers cannot agree on one ring",
			conditions), err); err != nil {
			return err
		}
	}
	_, _, err = p.put("object", object.WriteConditions{IfMatch: etag.Quoted()})
	if errors.Is(err, object.ErrPreconditionFailed) {
		return errMatchingETagRejected
	} else if err != nil {
		return err
	}
	result, err := p.backend.Get(p.ctx, path, object.GetOptions{
		Range: object.Range{IsSet: true, Length: 1}, Conditions: object.ReadConditions{IfMatch: etag.Quoted()},
	})
	if err == nil {
		_ = result.Body.Close() // the response is already a failure
	}
	return requireRejection("If-Match on GET", err)
}

// checkListOrder uses names that a store which walks directories lists in another order than by bytes.
func (p *prober) checkListOrder() error {
	names := []string{"a-b", "a/b", "a0"}
	for _, name := range names {
		if _, _, err := p.put(name, object.WriteConditions{}); err != nil {
			return err
		}
	}
	for startAfter, expected := range map[string][]string{"": names, "a.b": names[1:]} {
		request := object.ListRequest{Prefix: p.prefix, MaxKeys: object.StorePageSize}
		if startAfter != "" {
			request.StartAfter = p.prefix.Key() + startAfter
		}
		var listed []string
		for entry, err := range ListAll(p.ctx, p.backend, request) {
			if errors.Is(err, errListOrder) {
				return fmt.Errorf("%w: it does not list %q in byte order, so a listing cannot prove that a key is absent", ErrUnsupportedStore, names)
			} else if err != nil {
				return err
			}
			listed = append(listed, strings.TrimPrefix(entry.Key, p.prefix.Key()))
		}
		if !slices.Equal(listed, expected) {
			return fmt.Errorf("%w: LIST with start-after %q returned %q, expected %q",
				ErrUnsupportedStore, startAfter, listed, expected)
		}
	}
	return nil
}

// checkListEnd starts a page in a directory that many of its siblings precede in byte order, but not by name.
func (p *prober) checkListEnd(endsEarly *bool) error {
	const siblingCount = 12
	names := []string{"a/0", "a/1"}
	for index := range siblingCount {
		names = append(names, fmt.Sprintf("a-%d", index))
	}
	var group errgroup.Group
	for _, name := range names {
		path := p.addPath(name)
		group.Go(func() error {
			_, err := p.backend.Put(p.ctx, path, newProbeBody(), object.PutOptions{})
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	page, err := p.backend.List(p.ctx, object.ListRequest{Prefix: p.prefix, StartAfter: p.prefix.Key() + "a/0", MaxKeys: 1})
	*endsEarly = page.Count == 0 && page.NextToken == ""
	return err
}

func (p *prober) checkDelete(isIgnored *bool) error {
	path, _, err := p.put("object", object.WriteConditions{})
	if err == nil {
		*isIgnored, err = isConditionIgnored(p.backend.Delete(p.ctx, path, object.MutationOptions{Conditions: object.WriteConditions{IfMatch: mismatchedETag}}))
	}
	return err
}

// checkFalseConditions calls send with each false condition until the store ignores one.
func checkFalseConditions(isIgnored *bool, send func(object.WriteConditions) error) (err error) {
	for _, conditions := range falseConditions {
		if *isIgnored, err = isConditionIgnored(send(conditions)); *isIgnored || err != nil {
			break
		}
	}
	return err
}

func (p *prober) checkCopy(isIgnored *bool) error {
	source, _, sourceErr := p.put("source", object.WriteConditions{})
	path, _, err := p.put("object", object.WriteConditions{})
	if err := errors.Join(sourceErr, err); err != nil {
		return err
	}
	return checkFalseConditions(isIgnored, func(conditions object.WriteConditions) error {
		_, err := p.backend.Copy(p.ctx, path, object.CopySource{Path: source}, object.CopyOptions{
			PutOptions: object.PutOptions{Conditions: conditions},
		})
		return err
	})
}

func (p *prober) checkComplete(isIgnored *bool) (err error) {
	var upload object.Upload
	if upload.Path, _, err = p.put("object", object.WriteConditions{}); err != nil {
		return err
	}
	if upload.ID, err = p.backend.CreateUpload(p.ctx, upload.Path, object.PutOptions{}); err != nil {
		return err
	}
	defer func() { _ = p.backend.AbortUpload(p.ctx, upload) }() // fails if a condition was ignored
	part := object.Part{Number: 1}
	if part.ETag, err = p.backend.UploadPart(p.ctx, upload, part.Number, newProbeBody()); err != nil {
		return err
	}
	return checkFalseConditions(isIgnored, func(conditions object.WriteConditions) error {
		_, err := p.backend.CompleteUpload(p.ctx, upload, []object.Part{part}, object.MutationOptions{Conditions: conditions})
		return err
	})
}
