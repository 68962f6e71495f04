"""Seeded sequences of transfers and transactions, on the file system and on a local directory.

DIFFERENTIAL_SEED_COUNT in the environment sets the number of seeds.
"""

import contextlib
import os
import random
import shutil
import signal
from concurrent.futures import ThreadPoolExecutor

import pytest
from fsspec import AbstractFileSystem
from fsspec.implementations.local import LocalFileSystem

import ringcache

SEED_COUNT = int(os.environ.get("DIFFERENTIAL_SEED_COUNT", "6"))
STEP_COUNT = 25
# No name is both a file's and a directory's, which a local directory cannot hold. `latest` is a commit marker's name.
FILE_NAMES, DIRECTORY_NAMES = ["a", "A", "b"], ["d", "e", "latest"]


class Tree:
    def __init__(self, file_system, root):
        self.file_system, self.root = file_system, str(root)

    def resolve(self, names):
        return list(map(self.resolve, names)) if isinstance(names, list) else f"{self.root}/{names}"

    def read_files(self):
        paths = self.file_system.find(self.root)
        return {path.removeprefix(self.root + "/"): self.file_system.cat_file(path) for path in paths}


def create_local_tree(root):
    root.mkdir()
    return Tree(LocalFileSystem(auto_mkdir=True, skip_instance_cache=True), root)


def remove_empty_directories(root):
    for directory, _, _ in os.walk(root, topdown=False):
        if directory != root and not os.listdir(directory):
            os.rmdir(directory)


def call_in_signal_handler(function):
    previous = signal.signal(signal.SIGUSR1, lambda *_: function())
    try:
        signal.raise_signal(signal.SIGUSR1)
    finally:
        signal.signal(signal.SIGUSR1, previous)


class Run:
    def __init__(self, seed, remote, local_directory, executor):
        self.random, self.remote, self.executor = random.Random(seed), remote, executor
        self.local, self.local_directory = create_local_tree(local_directory / "tree"), local_directory

    def choose_directory(self, min_depth=0):
        return "".join(name + "/" for name in self.random.choices(DIRECTORY_NAMES, k=self.random.randint(min_depth, 2)))

    def choose_file(self):
        return self.choose_directory() + self.random.choice(FILE_NAMES)

    def choose_transfer(self):
        """Return the sources, the destinations, and the value of `recursive`."""
        files = sorted(self.local.read_files())
        sources = self.random.sample(files, min(len(files), self.random.randint(1, 4)))
        directory, slash = sources[0].rpartition("/")[0], self.random.choice(["", "/"])
        transfers = [
            (sources[0], self.random.choice([self.choose_file(), self.choose_directory()]), False),
            (sources, self.choose_directory(), False),
            (
                sources,
                [self.random.choice([name, name.lower(), sources[0], self.choose_file()]) for name in sources],
                False,
            ),
        ]
        destination = self.choose_directory(min_depth=1)
        if directory and not destination.startswith(directory + "/"):
            transfers.append((directory + slash, destination[:-1] + self.random.choice(["", "/"]), True))
            transfers.append((f"{directory}/[aAb]", destination, False))
        return self.random.choice(transfers)

    def plan_locally(self, sources, destinations, recursive):
        """Return the pairs of files that fsspec's copy derives from the local directory."""
        pairs, planner = [], LocalFileSystem(skip_instance_cache=True)
        planner.cp_file = lambda *pair, **_: pairs.append(pair)
        AbstractFileSystem.copy(planner, sources, destinations, recursive=recursive)
        return [(source, destination) for source, destination in pairs if os.path.isfile(source)]

    def transfer(self):
        method, (sources, destinations, recursive) = self.random.choice(["cp", "mv", "get"]), self.choose_transfer()
        print(method, sources, destinations, f"{recursive=}")
        local_output, remote_output = self.local, self.remote
        if method == "get":
            name = f"{self.random.random()}"
            local_output, remote_output = (create_local_tree(self.local_directory / (name + end)) for end in "LR")
        pairs = self.plan_locally(self.local.resolve(sources), local_output.resolve(destinations), recursive)
        # One copy after another would lose a file. Only `mv` accepts a source that is its own destination.
        is_refused = len({destination for _, destination in pairs}) < len(pairs) or any(
            source == destination and (method != "mv" or index != other_index)
            for index, (source, _) in enumerate(pairs)
            for other_index, (_, destination) in enumerate(pairs)
        )
        with pytest.raises(ringcache.RingcacheError, match="destination") if is_refused else contextlib.nullcontext():
            call = getattr(self.remote.file_system, method)
            call(self.remote.resolve(sources), remote_output.resolve(destinations), recursive=recursive)
        for source, destination in [] if is_refused else pairs:
            os.makedirs(os.path.dirname(destination), exist_ok=True)
            (os.rename if method == "mv" else shutil.copyfile)(source, destination)
        assert remote_output.read_files() == local_output.read_files()

    def write_file(self, caller="main", name=None):
        name, data = name or self.choose_file(), self.random.randbytes(8)
        print("write", name, "by", caller)

        def write_remotely():
            is_nested = caller == "handler with transaction"
            with self.remote.file_system.transaction if is_nested else contextlib.nullcontext():
                self.remote.file_system.pipe_file(self.remote.resolve(name), data)

        options = {"autocommit": True} if caller.startswith("handler") else {}
        with self.local.file_system.open(self.local.resolve(name), "wb", **options) as file:
            file.write(data)
        if caller == "pool":
            self.executor.submit(write_remotely).result()
        elif caller == "main":
            write_remotely()
        else:
            call_in_signal_handler(write_remotely)

    def run_transaction(self):
        is_rolled_back, names = self.random.random() < 0.4, [self.choose_file() for _ in range(3)]
        print(f"transaction, {is_rolled_back=}")
        with contextlib.suppress(KeyError), self.local.file_system.transaction, self.remote.file_system.transaction:
            for _ in range(self.random.randint(1, 5)):
                caller = self.random.choice(["main", "main", "pool", "handler", "handler with transaction"])
                self.write_file(caller, self.random.choice(names))
                if self.random.random() < 0.2:
                    with pytest.raises(RuntimeError, match="already open"), self.remote.file_system.transaction:
                        pass
            assert self.remote.read_files() == self.local.read_files()
            if is_rolled_back:
                raise KeyError


@pytest.mark.filterwarnings("ignore:a transaction has discarded")
@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_file_system_agrees_with_a_local_directory(file_system, directory, tmp_path, seed):
    with ThreadPoolExecutor() as executor:
        run = Run(seed, Tree(file_system, directory), tmp_path, executor)
        for _ in range(6):
            run.write_file()
        for step in run.random.choices([run.transfer, run.run_transaction], weights=[3, 1], k=STEP_COUNT):
            step()
            remove_empty_directories(run.local.root)
            assert run.remote.read_files() == run.local.read_files()
