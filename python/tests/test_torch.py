import copy
import multiprocessing
import os
import pickle
import re
import signal
from pathlib import Path

import pytest
import torch
from local_cluster import wait_until
from torch.utils.data import DataLoader, _DatasetKind, get_worker_info

from ringcache.torch import FileDataset, IterableFileDataset

DATASET_TYPES = [FileDataset, IterableFileDataset]


def pair_with_path(path, data):
    return path, data


def collect_samples(loader):
    return [sample for batch in loader for sample in zip(*batch, strict=True)]


@pytest.fixture(scope="module")
def expected_samples(cluster):
    pages = cluster.store.get_paginator("list_objects_v2").paginate(Bucket="sample", Prefix="train/")
    paths = ["sample/" + key for key in pages.search("Contents[].Key")]
    return [(path, cluster.read_from_store(path)) for path in paths]


@pytest.mark.parametrize("start_method", [None, "fork", "spawn"])
@pytest.mark.parametrize("dataset_type", DATASET_TYPES)
def test_epoch_yields_each_file_once(expected_samples, dataset_type, start_method):
    dataset = dataset_type("ringcache://sample/train", pair_with_path)
    unfinished = iter(dataset)
    assert next(unfinished) == expected_samples[0]
    loader = DataLoader(dataset, 100, num_workers=2 if start_method else 0, multiprocessing_context=start_method)
    assert sorted(collect_samples(loader)) == expected_samples
    assert list(unfinished) == expected_samples[1:]


def test_batch_takes_one_call(client, expected_samples, monkeypatch):
    batch_sizes, read_batch = [], client.read_batch
    monkeypatch.setattr(
        client, "read_batch", lambda paths, **options: batch_sizes.append(len(paths)) or read_batch(paths, **options)
    )
    dataset = FileDataset([path for path, _ in expected_samples * 3], pair_with_path, client=client)
    assert collect_samples(DataLoader(dataset, 5000)) == expected_samples * 3
    assert batch_sizes == [4096, 904, 1300]


def test_loader_uses_overridden_getitem(expected_samples):
    class SizeDataset(FileDataset):
        def __getitem__(self, index):
            return len(super().__getitem__(index))

    sizes = next(iter(DataLoader(SizeDataset("sample/train"), 3)))
    assert sizes.tolist() == [len(data) for _, data in expected_samples[:3]]


def test_ranks_divide_a_new_order_in_each_epoch(expected_samples):
    loaders, orders = [], []
    for rank in range(2):
        dataset = IterableFileDataset("sample/train", pair_with_path, shuffle=True, rank=rank, world_size=2)
        loaders.append(DataLoader(dataset, 64, num_workers=2, persistent_workers=True))
    for epoch in (0, 1, 0):
        for loader in loaders:
            loader.dataset.set_epoch(epoch)
        first, second = map(collect_samples, loaders)
        assert len(first) == len(second) == len(dataset)
        assert sorted(first + second) == expected_samples
        orders.append(first)
    assert orders[0] == orders[2] != orders[1]


@pytest.mark.parametrize("dataset_type", DATASET_TYPES)
def test_absent_source_raises(dataset_type):
    with pytest.raises(FileNotFoundError, match="no files"):
        dataset_type("sample/tra")
    with pytest.raises(FileNotFoundError, match="sample/absent"):
        list(DataLoader(dataset_type(["sample/absent"]), num_workers=1))


def test_readme_training_loop():
    readme = (Path(__file__).parents[2] / "README.md").read_text()
    source, variables = re.search(r"```python\n(.*?)```", readme, re.DOTALL)[1], {}
    exec(source, variables)
    assert len([line for line in source.splitlines() if line]) <= 10
    assert variables["loss"] < 0.2  # An untrained model has about 0.45.


@pytest.mark.parametrize("dataset_type", DATASET_TYPES)
def test_killed_worker_fails_no_read(cluster, expected_samples, dataset_type):
    dataset = dataset_type([path for path, _ in expected_samples * 3], pair_with_path)
    batches = iter(DataLoader(dataset, 50, num_workers=2))
    samples = collect_samples([next(batches) for _ in range(10)])
    killed_pid = cluster.get_worker_pids()[0]
    os.kill(killed_pid, signal.SIGKILL)
    assert sorted(samples + collect_samples(batches)) == sorted(expected_samples * 3)
    wait_until(lambda: cluster.get_worker_pids()[0] != killed_pid)


def get_path(path, data):
    return path


def take_first_byte(path, data):
    return next(iter(data))


@pytest.mark.parametrize("dataset_type", DATASET_TYPES)
def test_stop_iteration_in_a_transform_raises(client, directory, dataset_type):
    for name, data in {"0": b"a", "1": b"", "2": b"c"}.items():
        client.write(f"{directory}/{name}", data)
    with pytest.raises(RuntimeError, match="StopIteration"):
        list(DataLoader(dataset_type(directory, take_first_byte), 3))


def test_process_group_that_starts_after_the_constructor_divides_the_files(expected_samples, monkeypatch):
    dataset = pickle.loads(pickle.dumps(IterableFileDataset("sample/train", pair_with_path)))
    with monkeypatch.context() as patches:
        for name, result in {"is_initialized": True, "get_rank": 1, "get_world_size": 2}.items():
            patches.setattr(torch.distributed, name, lambda result=result: result)
        pickled_for_worker = pickle.dumps(dataset)
        assert list(dataset) == expected_samples[1::2]
    assert list(pickle.loads(pickled_for_worker)) == expected_samples[1::2]


def test_set_epoch_reaches_the_persistent_workers_of_a_copy():
    dataset = copy.deepcopy(IterableFileDataset("sample/train", get_path, shuffle=True))
    loader = DataLoader(dataset, 700, num_workers=1, persistent_workers=True, multiprocessing_context="fork")
    for epoch in range(3):
        dataset.set_epoch(epoch)
        assert [path for batch in loader for path in batch] == list(dataset)


@pytest.mark.parametrize("is_persistent", [False, True])
def test_set_epoch_does_not_change_a_running_iteration(is_persistent):
    class LateDataset(IterableFileDataset):
        def __iter__(self):
            if get_worker_info().id == 1:
                has_epoch_changed.acquire()
            yield from super().__iter__()

    has_epoch_changed = multiprocessing.Semaphore(0)
    dataset = LateDataset("sample/train", get_path, shuffle=True)
    loader = DataLoader(dataset, 1050, num_workers=2, persistent_workers=is_persistent, multiprocessing_context="fork")
    for epoch in range(3):
        batches = iter(loader)
        paths = next(batches)
        dataset.set_epoch(epoch + 1)
        has_epoch_changed.release()
        assert sorted(paths + [path for batch in batches for path in batch]) == list(dataset.paths)


@pytest.mark.parametrize("start_method", ["fork", "spawn"])
def test_set_epoch_reaches_a_chained_dataset_that_a_worker_has_not_started(expected_samples, start_method):
    paths = [path for path, _ in expected_samples]
    first, second = (IterableFileDataset(part, get_path, shuffle=True) for part in (paths[:20], paths[20:60]))
    loader = DataLoader(
        first + second, batch_size=None, num_workers=2, persistent_workers=True, multiprocessing_context=start_method
    )
    next(iter(loader))
    for epoch in (1, 2):
        second.set_epoch(epoch)
        assert list(loader) == [*first, *second]


def test_set_epoch_right_after_iter_does_not_change_the_iteration(expected_samples, monkeypatch):
    def create_fetcher_late(*arguments):
        if get_worker_info():
            can_resume.acquire()
        return create_fetcher(*arguments)

    can_resume, create_fetcher = multiprocessing.Semaphore(1), _DatasetKind.create_fetcher
    monkeypatch.setattr(_DatasetKind, "create_fetcher", create_fetcher_late)
    dataset = IterableFileDataset([path for path, _ in expected_samples[:20]], get_path, shuffle=True)
    loader = DataLoader(dataset, None, num_workers=1, persistent_workers=True, multiprocessing_context="fork")
    expected, paths = list(loader), iter(loader)
    dataset.set_epoch(1)
    can_resume.release()
    assert [next(paths) for _ in expected] == expected


def test_epoch_of_a_copy_does_not_reach_the_workers_of_the_original(expected_samples):
    dataset = IterableFileDataset([path for path, _ in expected_samples[:20]], get_path, shuffle=True)
    other = copy.deepcopy(dataset)
    loader = DataLoader(dataset + other, None, num_workers=1, persistent_workers=True, multiprocessing_context="fork")
    for epoch in range(3):
        other.set_epoch(epoch + 1)
        assert list(loader) == [*dataset, *other]
        assert list(dataset) != list(other)


def test_epoch_that_a_worker_sets_lasts_until_the_loader_sets_one(expected_samples):
    class AdvancingDataset(IterableFileDataset):
        def __iter__(self):
            yield from super().__iter__()
            self.set_epoch(7)

    paths = [path for path, _ in expected_samples[:20]]
    dataset = AdvancingDataset(paths, get_path, shuffle=True)
    reference = IterableFileDataset(paths, get_path, shuffle=True)
    loader = DataLoader(dataset, None, num_workers=1, persistent_workers=True, multiprocessing_context="fork")
    for epoch in (0, 7, 3):
        reference.set_epoch(epoch)
        if epoch == 3:
            dataset.set_epoch(epoch)
        assert list(loader) == list(reference)


def test_loader_with_the_same_seed_does_not_choose_the_epoch(expected_samples):
    def create_loader(dataset):
        options = {"persistent_workers": True, "multiprocessing_context": "fork"}
        return DataLoader(dataset, None, num_workers=2, generator=torch.Generator().manual_seed(0), **options)

    dataset = IterableFileDataset([path for path, _ in expected_samples[:20]], get_path, shuffle=True)
    training, validation = create_loader(dataset), create_loader(range(4))
    list(validation)
    for epoch in range(3):
        assert list(training) == list(dataset)
        list(validation)
        dataset.set_epoch(epoch + 1)


@pytest.mark.parametrize("dataset_type", [FileDataset, IterableFileDataset])
def test_strict_dataset_sees_direct_writes(cluster, client, directory, dataset_type):
    def load_samples(dataset):
        return list(torch.utils.data.DataLoader(dataset, batch_size=None, num_workers=1))

    client.write(directory + "/a", b"old")
    assert load_samples(dataset_type(directory)) == [b"old"]
    cluster.write_to_store(directory + "/b", b"old")
    dataset = dataset_type(directory, strict=True)
    assert load_samples(dataset) == [b"old", b"old"]
    cluster.write_to_store(directory + "/a", b"new")
    assert load_samples(dataset) == [b"new", b"old"]
