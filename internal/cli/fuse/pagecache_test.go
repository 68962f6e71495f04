//go:build fuse

package fuse_test

import (
	"cmp"

	"golang.org/x/sys/unix"

	"github.com/loxbridge/ringcache/internal/testkit/knownissue"
)

func testRenameOfDirtyMapping(f fixture) {
	a := f.newAgent()
	renameMappedFile := func(destination string, shouldSync bool) {
		source := destination + ".tmp"
		f.put(source, []byte("a"))
		descriptor := f.mapFile(a, source, 1)
		f.checkCall(a, systemCall{Operation: "increment", Length: 1}, 0)
		if shouldSync {
			f.checkCall(a, systemCall{Operation: "fsync", Descriptor: descriptor}, 0)
		}
		f.checkCall(a, systemCall{Operation: "rename", Name: source, NewName: destination}, 0)
	}
	renameMappedFile("synced", true)
	f.checkStored("synced", "b")

	renameMappedFile("unsynced", false)
	published := f.readStored("unsynced")
	a.exit()
	f.waitForRelease("unsynced")
	f.checkStored("unsynced", "b")
	knownissue.Check(f.T, published == "b", "rename stores the changes to a shared mapping")
}

// The calls are those of SQLite in WAL mode, whose read-only connection opens the log for writing.
func testReaderAcrossWALCheckpoint(f fixture) {
	readAfterCheckpoint := func(database string, readerFlags int) string {
		reader, writer, log := f.newAgent(), f.newAgent(), database+"-wal"
		f.put(database, []byte("0"))
		readerDatabase := f.openInAgent(reader, database, readerFlags)
		f.checkCall(reader, systemCall{Operation: "process lock", Descriptor: readerDatabase, Flags: unix.F_RDLCK}, 0)
		readerLog := f.openInAgent(reader, log, unix.O_RDWR|unix.O_CREAT)
		readValue := func() string {
			logResult := f.callAgent(reader, systemCall{Operation: "read", Descriptor: readerLog})
			databaseResult := f.callAgent(reader, systemCall{Operation: "read", Descriptor: readerDatabase})
			f.checkError(cmp.Or(logResult.Errno, databaseResult.Errno), unix.Errno(0))
			return cmp.Or(logResult.Data, databaseResult.Data)
		}
		f.checkEqual("the value before the commit", readValue(), "0")

		writerDatabase, writerLog := f.openInAgent(writer, database, unix.O_RDWR), f.openInAgent(writer, log, unix.O_RDWR)
		f.writeInAgent(writer, writerLog, "1")
		f.checkEqual("the value after the commit", readValue(), "1")

		f.writeInAgent(writer, writerDatabase, "1")
		f.checkCall(writer, systemCall{Operation: "fsync", Descriptor: writerDatabase}, 0)
		f.checkCall(writer, systemCall{Operation: "ftruncate", Descriptor: writerLog}, 0)
		f.checkStored(database, "1")
		return readValue()
	}
	f.checkEqual("the value of a read-write connection", readAfterCheckpoint("read-write", unix.O_RDWR), "1")
	knownissue.Check(f.T, readAfterCheckpoint("read-only", unix.O_RDONLY) == "1", "a read-only connection keeps a commit across a checkpoint")
}
