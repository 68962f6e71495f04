# The rename of a killed writer's directory failed halfway

**Found by** the tester who checked the fixes of the mount's closes.

**How it showed.** `kill -9 $job; mv run failed` failed in 8 of 8 runs, and left files under both names. Release 0.2.0 did not have this bug.

**Cause.** The rename listed two sources that then vanished: the hidden sibling on its way to the trash, which the tester had seen, and the killed writer's new file itself.

**Fix.** The listing omits a sibling that this mount is moving to the trash, or that is gone by then. One that was restored or left behind moves like any file.
Once the rename has locked its paths, it omits each source that was an unstored new file and has been dropped since.
Making the drop wait for the rename would deadlock: the drop holds the path's lock, which the rename needs.

**Mistake.** My first version expected `ErrNotFound` from `statFile`, which returns a zero fingerprint. The test found that.

**Test.** `TestDroppedContent/directory-rename` fails without the fix, and the tester's script holds.

**Cost.** One stat for each such source. Not measured. The copy in the trash has the directory's old name.

**Limit, by reading.** Another mount cannot tell that the sibling is temporary. To its rename, that is a file which another client creates and deletes meanwhile.
