"""DuckDB's statements on a registered file system. Each stores its files or fails."""

import gzip

import duckdb
import fsspec
import pytest


@pytest.fixture
def connection(file_system):
    with duckdb.connect(config={"autoinstall_known_extensions": False, "autoload_known_extensions": False}) as opened:
        opened.register_filesystem(file_system)
        opened.execute("CREATE TABLE events AS SELECT range AS id, range % 2 AS day FROM range(1000)")
        yield opened


@pytest.mark.parametrize(
    "statement",
    [
        "COPY events TO '{}/new.csv.gz'",
        "COPY events TO '{}/new.json.zst'",
        "COPY events TO '{}/new.csv' (COMPRESSION zstd)",
        "COPY (FROM events WHERE false) TO '{}/new.csv.zst'",
        "COPY events TO '{}/day=0/data_0.csv.gz'",
        "COPY events TO '{}' (FORMAT csv, COMPRESSION gzip, PARTITION_BY (day), OVERWRITE_OR_IGNORE)",
        "COPY events TO '{}' (FORMAT json, COMPRESSION zstd, PER_THREAD_OUTPUT, OVERWRITE_OR_IGNORE)",
    ],
)
def test_compressed_copy_fails_and_changes_nothing(connection, file_system, directory, statement):
    file_system.pipe(contents := {directory + "/day=0/data_0.csv.gz": gzip.compress(b"id\n-1\n")})
    with pytest.raises(duckdb.Error, match="DuckDB never closes"):
        connection.execute(statement.format("ringcache://" + directory))
    assert file_system.cat(directory, recursive=True) == contents


def test_export_fails(connection, directory):
    with pytest.raises(duckdb.Error, match="DuckDB never closes"):
        connection.execute(f"EXPORT DATABASE 'ringcache://{directory}'")


def test_compressed_copy_fails_through_a_directory_file_system(connection, file_system, directory):
    connection.register_filesystem(fsspec.filesystem("dir", path=directory, fs=file_system))
    with pytest.raises(duckdb.Error, match="DuckDB never closes"):
        connection.execute("COPY events TO 'dir://new.csv.gz'")


@pytest.mark.parametrize("name", ["events.csv", "events.json", "events.parquet"])
def test_other_formats_are_stored_and_replaced(connection, directory, name):
    url = f"ringcache://{directory}/{name}"
    for row_count in (1000, 10):
        connection.execute(f"COPY (FROM events LIMIT {row_count}) TO '{url}'")
        assert connection.execute(f"SELECT count(*) FROM '{url}'").fetchall() == [(row_count,)]


def test_python_function_of_a_statement_can_write_compressed_files(connection, file_system, directory):
    def write_files(name):
        file_system.pipe(f"{directory}/{name}-piped.gz", gzip.compress(b"data"))
        with fsspec.open(f"ringcache://{directory}/{name}-opened.gz", "wb", compression="gzip") as file:
            file.write(b"data")
        return name

    connection.create_function("write_files", write_files, ["VARCHAR"], "VARCHAR", side_effects=True)
    connection.execute("SELECT write_files('file')").fetchall()
    assert list(map(gzip.decompress, file_system.cat(directory + "/*").values())) == [b"data"] * 2


@pytest.mark.parametrize(
    ("option", "name"), [("PER_THREAD_OUTPUT", "data_1.csv"), ("PARTITION_BY (day)", "day=7/a.csv")]
)
def test_overwrite_of_a_directory_fails_unless_it_is_empty(connection, file_system, directory, option, name):
    file_system.pipe(contents := {f"{directory}/{name}": b"id\n-1\n"})
    statement = f"COPY events TO 'ringcache://{directory}' ({option}, OVERWRITE)"
    with pytest.raises(duckdb.Error, match="DuckDB cannot remove the files"):
        connection.execute(statement)
    assert file_system.cat(directory, recursive=True) == contents
    file_system.rm(directory, recursive=True)
    connection.execute(statement)
    assert connection.execute(f"SELECT count(*) FROM 'ringcache://{directory}/**/*.csv'").fetchall() == [(1000,)]


@pytest.mark.parametrize("suffix", ["/", "//"])
@pytest.mark.parametrize("option", ["PER_THREAD_OUTPUT", "PARTITION_BY (day)"])
def test_overwrite_fails_for_a_url_with_a_trailing_slash(connection, file_system, directory, option, suffix):
    file_system.pipe(contents := {directory + "/data_1.csv": b"id\n-1\n"})
    with pytest.raises(duckdb.Error, match="DuckDB cannot remove the files"):
        connection.execute(f"COPY events TO 'ringcache://{directory}{suffix}' ({option}, OVERWRITE)")
    assert file_system.cat(directory, recursive=True) == contents


def test_overwrite_fails_through_a_directory_file_system(connection, file_system, directory):
    file_system.pipe(contents := {directory + "/table/data_1.csv": b"id\n-1\n"})
    connection.register_filesystem(fsspec.filesystem("dir", path=directory, fs=file_system))
    with pytest.raises(duckdb.Error, match="DuckDB cannot remove the files"):
        connection.execute("COPY events TO 'dir://table' (PER_THREAD_OUTPUT, OVERWRITE)")
    assert file_system.cat(directory, recursive=True) == contents
