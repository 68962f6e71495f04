package transfer

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"sync"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/config"
	"github.com/loxbridge/ringcache/internal/object"
)

// CopyOptions are the options of Batch.Copy.
type CopyOptions struct {
	// IsRecursive puts the contents of the directory source under the directory destination.
	IsRecursive bool
	// IsCached omits the sync of a remote source, without which a Delete of it may remove direct writes that were not copied.
	IsCached bool
}

// copyPlan holds the copies that cannot start as soon as they are found.
type copyPlan struct {
	// canConflict holds back every copy until CheckPairs has passed. Otherwise only commit markers wait, so the copy of
	// one tree takes constant memory.
	canConflict bool
	copies      []plannedCopy
	// syncedAt is the start of the sync of the source that is being listed.
	syncedAt clock.Time
}

type plannedCopy struct {
	Pair
	task
}

var errMarkerWithheld = errors.New("the commit marker was not copied, because another copy has failed")

// Copy adds the copies of all sources, and returns once the last has been submitted. It copies nothing if CheckPairs
// fails, and a commit marker only after everything in earlier stages has succeeded.
// At least one of a source and destination is a remote path, and a source may be - for standard input.
func (b *Batch) Copy(sources []string, destination string, options CopyOptions) {
	b.plan = copyPlan{canConflict: len(sources) > 1}
	for _, source := range sources {
		b.reportFailure(source, b.submitCopy(source, destination, options))
	}
	pairs := make([]Pair, len(b.plan.copies))
	for index, planned := range b.plan.copies {
		pairs[index] = planned.Pair
	}
	if err := CheckPairs(pairs); err != nil {
		b.reportFailure(destination, err)
		return
	}
	for _, stage := range groupForWriting(b.order, b.plan.copies, func(planned plannedCopy) object.Path { return planned.Destination }) {
		b.unfinished.Wait()
		isWithheld := b.order.GetStage(stage[0].Destination) > 0 && b.failureCount.Load() > 0
		for _, planned := range stage {
			if isWithheld {
				b.reportFailure(planned.name, errMarkerWithheld)
			} else {
				b.submit(planned.name, planned.size, planned.run)
			}
		}
	}
}

func (b *Batch) planCopy(pair Pair, name string, size int64, run func(*progressCounter) error) {
	if b.plan.canConflict || b.order.GetStage(pair.Destination) > 0 {
		b.plan.copies = append(b.plan.copies, plannedCopy{pair, task{name, size, run}})
	} else {
		b.submit(name, size, run)
	}
}

func (b *Batch) submitCopy(source, destination string, options CopyOptions) (err error) {
	isRecursive := options.IsRecursive
	var sourcePath, destinationPath object.Path
	if config.IsRemotePath(destination) {
		if destinationPath, err = config.ParseRemotePath(destination); err != nil {
			return err
		}
	}
	if !config.IsRemotePath(source) {
		return b.submitUploads(source, destinationPath, isRecursive)
	}
	if sourcePath, err = config.ParseRemotePath(source); err != nil {
		return err
	}
	// The store itself reads the source of a single remote copy.
	if !options.IsCached && (isRecursive || destinationPath == "") {
		b.plan.syncedAt = clock.Now()
		err = b.syncPath(sourcePath, isRecursive)
		if err != nil {
			return err
		}
	}
	if destinationPath == "" {
		return b.submitDownloads(sourcePath, destination, options)
	}
	return b.submitRemoteCopies(sourcePath, destinationPath, options)
}

func getBaseName(path object.Path) string {
	return string(path[strings.LastIndexByte(string(path), '/')+1:])
}

// completePath appends name to a destination that ends in a slash.
func completePath(destination object.Path, name string) object.Path {
	if strings.HasSuffix(string(destination), "/") {
		return destination + object.Path(name)
	}
	return destination
}

// submitRemoteCopy sends the stat, which only provides the size to report, beside the copy.
func (b *Batch) submitRemoteCopy(source, destination object.Path) error {
	if strings.HasSuffix(string(source), "/") {
		return errIsDirectory
	}
	stat := sync.OnceValues(func() (object.Fingerprint, error) { return b.statObject(source) })
	b.plan.canConflict = true
	b.planCopy(Pair{source, destination}, config.FormatRemotePath(source), 0, func(progress *progressCounter) error {
		b.running.Go(func() {
			version, _ := stat()
			b.foundBytes.Add(version.Size)
		})
		_, err := b.client.Copy(b.ctx, destination, source)
		version, statErr := stat()
		progress.add(version.Size)
		if err != nil {
			return cmp.Or(statErr, err)
		}
		return nil
	})
	return nil
}

func (b *Batch) submitRemoteCopies(source, destination object.Path, options CopyOptions) error {
	submit := func(path object.Path, relativeKey string, version object.Fingerprint) {
		if target := completePath(destination, relativeKey); target.Key() != "" {
			b.planCopy(Pair{path, target}, config.FormatRemotePath(path), version.Size, func(progress *progressCounter) error {
				defer progress.add(version.Size)
				if b.order.GetStage(target) > 0 {
					_, err := copyListedMarker(b.ctx, b.client, Pair{path, target}, version)
					return err
				}
				_, err := b.client.Copy(b.ctx, target, path)
				return err
			})
		}
	}
	if !options.IsRecursive {
		return b.submitRemoteCopy(source, completePath(destination, getBaseName(source)))
	}
	source, destination = config.ToDirectory(source), config.ToDirectory(destination)
	if destination.HasPrefix(source) {
		return fmt.Errorf("the destination %q is inside the source", config.FormatRemotePath(destination))
	}
	b.plan.canConflict = b.plan.canConflict || source.HasPrefix(destination)
	return b.walkCopySources(source, options.IsCached, submit)
}

// walkCopySources is walkObjects with only the commit markers of a first listing, in their versions at that time.
// Only a listing that starts after a marker was seen has every file that the marker publishes.
func (b *Batch) walkCopySources(
	directory object.Path, isCached bool, visit func(path object.Path, relativeKey string, version object.Fingerprint),
) error {
	markers := map[object.Path]object.Fingerprint{}
	err := b.walkObjects(directory, func(path object.Path, _ string, version object.Fingerprint) {
		if b.order.GetStage(path) > 0 {
			markers[path] = version
		}
	})
	if err == nil && !isCached && MayKeepFingerprint(b.ctx, b.client, markers, b.plan.syncedAt) {
		if err = clock.Sleep(b.ctx, MarkerSettleTime); err == nil {
			err = b.client.SyncPrefix(b.ctx, directory)
		}
	}
	if err != nil {
		return err
	}
	return b.walkObjects(directory, func(path object.Path, relativeKey string, version object.Fingerprint) {
		if listed, isListed := markers[path]; isListed {
			visit(path, relativeKey, listed)
		} else if b.order.GetStage(path) == 0 {
			visit(path, relativeKey, version)
		} else if b.hasPublishingMarker(markers, path, version) {
			b.reportFailure(config.FormatRemotePath(path), errMarkerRewritten)
		}
	})
}

// hasPublishingMarker reports whether one of markers can publish version of the commit marker at path.
func (b *Batch) hasPublishingMarker(markers map[object.Path]object.Fingerprint, path object.Path, version object.Fingerprint) bool {
	for marker, listed := range markers {
		directory, stage := b.order.matchMarker(marker)
		if listed.LastModified >= version.LastModified && path.HasPrefix(directory) && stage > b.order.GetStage(path) {
			return true
		}
	}
	return false
}
