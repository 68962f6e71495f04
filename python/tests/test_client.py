import array
import hashlib
import io
import os
import pickle
import random
import socket
from concurrent.futures import ThreadPoolExecutor

import pytest
from local_cluster import BEYOND_READ_AHEAD_SIZE, wait_until

import ringcache
from ringcache import Range

MIB = 1 << 20


@pytest.mark.parametrize("size", [0, 1, 200_000, 9 * MIB + 1])
def test_write_reaches_store_and_reads_back(cluster, client, directory, size):
    path, data = f"{directory}/file", random.Random(size).randbytes(size)
    client.write(path, data)
    assert cluster.read_from_store(path) == data
    reads = [path, Range(path, 1), Range(path, -70), Range(path, 3, 0), Range(path, size, 5), Range(path, 7, 9 * MIB)]
    expected = [data, data[1:], data[-70:], b"", b"", data[7:]]
    assert client.read_batch(reads) == expected
    assert [client.read_batch([read])[0] for read in reads] == expected


@pytest.mark.parametrize("name", ["a b", "line\nbreak", "é/日本", "a//b", "%41", "x/s3://y"])
def test_keys_are_opaque(client, directory, name):
    path = f"{directory}/{name}"
    client.write("S3://" + path, b"data")
    version = client.stat("ringcache://" + path)
    assert (version.etag, version.size) == (hashlib.md5(b"data").hexdigest(), 4)
    assert list(client.list_entries(directory + "/")) == [(path, version)]


def test_batch_reports_each_error(cluster, client, directory):
    paths = [f"{directory}/{name}" for name in ("absent", "denied", "k" * 2000, "file")]
    with cluster.inject_store_fault(kind="error", status=403, code="AccessDenied", prefix=paths[1]):
        cluster.write_to_store(paths[3], b"data")
        client.sync_prefix(directory)
        contents, versions = client.read_batch(paths), client.stat_batch(paths)
    assert (contents[3], versions[3].size) == (b"data", 4)
    for results in (contents, versions):
        errors = pickle.loads(pickle.dumps(results[:3]))
        assert list(map(type, errors)) == [FileNotFoundError, PermissionError, ringcache.RingcacheError]
        assert [error.filename for error in errors] == paths[:3]


def test_batch_size_limit(client):
    path = next(client.list_entries("sample/train/")).path
    for call in (client.read_batch, client.stat_batch):
        assert call([]) == []
        assert call([path] * ringcache.MAX_BATCH_SIZE) == call([path]) * ringcache.MAX_BATCH_SIZE
        with pytest.raises(ValueError, match="limit of 4096"):
            call([path] * (ringcache.MAX_BATCH_SIZE + 1))
        with pytest.raises(TypeError, match="sequence of paths"):
            call(path)


def test_read_batches_prefetches_one_batch(cluster, client, directory):
    paths = [f"{directory}/{index}" for index in range(3)]
    for path in paths:
        cluster.write_to_store(path, path.encode())
    client.sync_prefix(directory)
    batches = client.read_batches([path] for path in paths)
    with cluster.inject_store_fault(kind="hold-response", prefix=paths[1]) as get_trigger_count:
        assert next(batches) == [paths[0].encode()]
        wait_until(get_trigger_count)
    assert list(batches) == [[path.encode()] for path in paths[1:]]


def test_listing_spans_pages_and_can_be_abandoned(client):
    abandoned = client.list_entries("sample/train/")
    first_entry = next(abandoned)
    abandoned.close()
    entries = list(client.list_entries("sample/train/"))
    assert (len(entries), entries[0]) == (2100, first_entry)
    assert entries == sorted(set(entries))
    assert list(client.list_entries("sample/train/", limit=1000)) == entries[:1000]
    assert ("sample/train/", None) in client.list_entries("sample", delimiter="/")


def test_sync_shows_direct_writes(cluster, client, directory):
    path = f"{directory}/file"
    for index, sync in enumerate([client.sync, client.sync, client.sync_prefix]):
        cluster.write_to_store(path, b"%d" % index)
        sync(path)
        assert client.read(path) == b"%d" % index


def test_concurrent_readers_match_a_file_in_memory(client, directory):
    path, data = f"{directory}/file", random.Random(1).randbytes(5 * MIB + 17)
    client.write(path, data)

    def compare_operations(seed):
        generator, expected, file = random.Random(seed), io.BytesIO(data), client.open(path)
        for _ in range(100):
            for _ in range(generator.randrange(30)):
                assert file.read(50_000) == expected.read(50_000)
            size, offset = int(2 ** generator.uniform(0, 22)), generator.randrange(len(data) + 1000)
            operations = [("read", size)] * 4 + [("seek", offset), ("seek", -size, 2), ("readline",), ("read",)]
            name, *arguments = generator.choice(operations)
            assert getattr(file, name)(*arguments) == getattr(expected, name)(*arguments)
            assert file.tell() == expected.tell()

    with ThreadPoolExecutor(4) as executor:
        list(executor.map(compare_operations, range(4)))


def test_open_file_raises_when_its_version_is_gone(cluster, client, directory):
    path = f"{directory}/file"
    cluster.write_to_store(path, b"a" * 40 * MIB)
    client.sync(path)
    with client.open(path) as file:
        assert file.read(10) == b"a" * 10
        cluster.write_to_store(path, b"b" * 40 * MIB)
        file.seek(-10, os.SEEK_END)
        with pytest.raises(ringcache.VersionChangedError):
            file.read()
    assert client.open(path).read(10) == b"b" * 10


def test_exception_discards_write(cluster, client, directory):
    path = f"{directory}/file"
    client.write(path, memoryview(array.array("I", [0])))
    with pytest.raises(ZeroDivisionError), client.create(path) as file:
        file.write(bytes(18 * MIB)) / 0
    wait_until(lambda: "Uploads" not in cluster.store.list_multipart_uploads(Bucket="sample"))
    assert cluster.read_from_store(path) == bytes(4)


def test_close_raises_the_error_of_the_write(client, directory):
    path = f"{directory}/file"
    file = client.create(path, exclusive=True)
    file.write(b"second")
    client.write(path, b"first")
    with pytest.raises(FileExistsError):
        file.close()
    assert client.read(path) == b"first"


def test_failed_commit_stays_a_failure(cluster, client, directory):
    file, discarded = client.create(f"{directory}/file"), client.create(f"{directory}/discarded")
    with cluster.deny_requests("PutObject", directory), pytest.raises(PermissionError):
        file.commit()
    for call in (file.commit, file.close):
        with pytest.raises(ValueError, match="failed earlier, with PermissionError"):
            call()
    discarded.discard()
    with pytest.raises(ValueError, match="discarded"):
        discarded.commit()


@pytest.mark.parametrize("method", ["read", "readinto", "readline", "readlines"])
def test_failed_read_consumes_nothing(cluster, client, directory, method):
    path, data = (
        f"{directory}/file",
        b"first\n" + random.Random(2).randbytes(BEYOND_READ_AHEAD_SIZE).replace(b"\n", b" "),
    )
    cluster.write_to_store(path, data)
    client.sync(path)
    with client.open(path) as file:
        assert file.readline() == b"first\n"
        argument = bytearray(len(data)) if method == "readinto" else len(data)
        with cluster.deny_requests("GetObject", path), pytest.raises(PermissionError):
            getattr(file, method)(argument)
        assert (file.tell(), file.read(100)) == (6, data[6:106])


def test_move_that_has_copied_does_not_report_not_applied(cluster, client, directory):
    client.write(f"{directory}/source", b"data")
    fault = cluster.inject_store_fault(kind="error", status=503, operations=["DeleteObject"], prefix=directory)
    with fault, pytest.raises(ringcache.InternalError, match="applied in part"):
        client.move(f"{directory}/source", f"{directory}/destination")
    assert client.read_batch([f"{directory}/source", f"{directory}/destination"]) == [b"data", b"data"]


def test_tls_argument_overrides_an_authority_in_the_environment(monkeypatch, tmp_path):
    monkeypatch.setenv("RINGCACHE_TLS_CA", str(tmp_path / "absent.pem"))
    assert "sample" in ringcache.Client(tls=False).list_buckets()


def test_tls_argument_overrides_an_authority_in_the_configuration_file(monkeypatch, tmp_path):
    (tmp_path / "config.toml").write_text(f'tls-ca = "{tmp_path}/absent.pem"')
    monkeypatch.setenv("RINGCACHE_CONFIG", str(tmp_path / "config.toml"))
    assert "sample" in ringcache.Client(tls=False).list_buckets()


def test_move_keeps_a_source_that_is_overwritten(cluster, client, directory):
    source, destination = f"{directory}/source", f"{directory}/destination"
    client.write(source, b"old")
    client.move(source, "s3://" + source)
    with ThreadPoolExecutor() as executor:
        with cluster.inject_store_fault(kind="hold-response", operations=["CopyObject"], prefix=destination):
            move = executor.submit(client.move, source, destination)
            key = destination.split("/", 1)[1]
            wait_until(lambda: cluster.store.list_objects_v2(Bucket="sample", Prefix=key)["KeyCount"])
            cluster.write_to_store(source, b"new")
        assert isinstance(move.exception(), ringcache.VersionChangedError)
    assert [cluster.read_from_store(path) for path in (source, destination)] == [b"new", b"old"]


def test_wrong_settings_name_the_cause(monkeypatch, tmp_path):
    with pytest.raises(PermissionError, match="access key"):
        ringcache.Client(access_key_id="unknown", secret_access_key="wrong").list_buckets()
    with pytest.raises(ringcache.RingcacheError, match="not host:port"):
        ringcache.Client(os.environ["AWS_ENDPOINT_URL"]).list_buckets()
    with pytest.raises(ringcache.RingcacheError, match=r"absent\.pem"):
        ringcache.Client(tls_ca=tmp_path / "absent.pem").list_buckets()
    with socket.socket() as unconnectable:
        unconnectable.bind(("127.0.0.1", 0))
        with pytest.raises(ringcache.UnavailableError, match="unreachable"):
            ringcache.Client([f"127.0.0.1:{unconnectable.getsockname()[1]}"]).list_buckets()
    monkeypatch.delenv("RINGCACHE_ENDPOINTS")
    with pytest.raises(ringcache.RingcacheError, match="RINGCACHE_ENDPOINTS"):
        ringcache.Client().list_buckets()


def test_pickle_omits_credentials_from_the_environment(client):
    pickled = pickle.dumps(client)
    assert os.environ["AWS_SECRET_ACCESS_KEY"].encode() not in pickled
    assert "sample" in pickle.loads(pickled).list_buckets()


@pytest.mark.usefixtures("client")
def test_unknown_zone_is_reported(capfd):
    assert "sample" in ringcache.Client(zone="elsewhere").list_buckets()
    assert "zone=elsewhere" in capfd.readouterr().err
