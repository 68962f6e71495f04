import uuid

import fsspec
import pytest
from local_cluster import UNLIMITED_STORE, run_cluster

import ringcache
from ringcache.fsspec import RingcacheFileSystem


@pytest.fixture(scope="session", autouse=True)
def cluster(tmp_path_factory):
    flags = ["--memory-limit=512MiB", "--restart-delay=1s", "--dataset=prefix=train/,count=2100,size=4KiB-16KiB"]
    with run_cluster(tmp_path_factory.mktemp("cluster"), *flags, *UNLIMITED_STORE) as running:
        yield running


@pytest.fixture(scope="session")
def client(cluster):
    return ringcache.Client()


@pytest.fixture
def file_system(cluster):
    return RingcacheFileSystem()


@pytest.fixture
def directory():
    return f"sample/{uuid.uuid4()}"


@pytest.fixture(params=["file_system.open", "fsspec.open"])
def open_file(request, file_system):
    if request.param == "fsspec.open":
        return lambda path, *arguments, **options: fsspec.open("ringcache://" + path, *arguments, **options)
    return file_system.open
