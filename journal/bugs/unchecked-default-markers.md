# The default commit markers were from memory, and one was missing

**Found by** the developers, who noted that only Delta's and Iceberg's names had run against the real library.

**Check.** Each other name was compared with its writer's source code, or with public copies of it: Hadoop, Flink, Hudi with both timeline
layouts, PyTorch 2.13, TorchSnapshot, Orbax, TensorFlow, DeepSpeed, Megatron, Transformers and MosaicML Streaming. All were right. The
writers were not run, so it is not shown that each writes its marker last. `_DONE` and `*.done` are conventions with no source.

**How it showed.** Without coordination between ranks, PyTorch Distributed Checkpoint writes `__RANK.metadata` in place of `.metadata`. No
pattern matched it, so such a checkpoint had only the staleness bound.

**Fix.** `__*.metadata` is a default.

**Test.** `TestDefaultMarkersMatchEachWriter` in `internal/object`.

**Cost.** Such a checkpoint has one marker per rank, and each costs a sync of its directory.
