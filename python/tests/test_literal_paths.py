"""Names with the characters of a pattern."""

import fsspec
import pyarrow.fs
import pytest
from local_cluster import list_stored_names, write_files


def test_mapper_deletes_key_with_brackets(client, file_system, directory):
    mapper = file_system.get_mapper(directory)
    mapper["a[1].csv"], mapper["a1.csv"] = b"deleted", b"kept"
    del mapper["a[1].csv"]
    assert list_stored_names(client, directory) == {"a1.csv"}


def test_absent_key_of_mapper_matches_no_other(client, file_system, directory):
    mapper = file_system.get_mapper(directory + "/d1")
    mapper["a1.csv"] = b"kept"
    assert (mapper.get("a[1].csv"), mapper.pop("a[1].csv", None)) == (None, None)
    mapper.delitems(["a[1].csv"])
    file_system.get_mapper(directory + "/d[1]").clear()
    assert list_stored_names(client, directory) == {"d1/a1.csv"}


def test_existing_name_is_no_pattern(client, file_system, directory):
    file_system.pipe({f"{directory}/{name}": name.encode() for name in ("a[1]", "a1", "d[1]/x", "d1/x")})
    assert file_system.cat(directory + "/a[1]") == b"a[1]"
    arrow_system = pyarrow.fs.PyFileSystem(pyarrow.fs.FSSpecHandler(file_system))
    arrow_system.delete_file(directory + "/a[1]")
    arrow_system.delete_dir(directory + "/d[1]")
    assert list_stored_names(client, directory) == {"a1", "d1/x"}
    file_system.rm(directory + "/a[1]")
    assert list_stored_names(client, directory) == {"d1/x"}


@pytest.mark.parametrize("method", ["cp", "mv", "get", "put"])
@pytest.mark.parametrize(
    ("source", "destination", "expected"),
    [
        ("a[1]", "new", {"new": "a[1]"}),
        ("a[1]", "new/", {"new/a[1]": "a[1]"}),
        (["a[1]", "d[1]/x"], "new/", {"new/a[1]": "a[1]", "new/x": "d[1]/x"}),
        ("d[1]", "new", {"new/x": "d[1]/x"}),
        ("d[1]", "new/", {"new/d[1]/x": "d[1]/x"}),
        ("d[1]/", "new/", {"new/x": "d[1]/x"}),
    ],
)
def test_transfer_of_existing_name(file_system, directory, tmp_path, method, source, destination, expected):
    contents = {name: name for name in ("a[1]", "a1", "d[1]/x", "d1/x")}
    write_files(tmp_path / "in", contents)
    file_system.pipe({f"{directory}/in/{name}": name.encode() for name in contents})
    source_root, output = tmp_path if method == "put" else directory, tmp_path if method == "get" else directory
    sources = f"{source_root}/in/{source}" if isinstance(source, str) else [f"{source_root}/in/{n}" for n in source]
    getattr(file_system, method)(sources, f"{output}/out/{destination}", recursive=source[0] == "d")
    result = (fsspec.filesystem("file") if method == "get" else file_system).get_mapper(f"{output}/out")
    assert {name: result.fs.read_text(f"{result.root}/{name}") for name in result} == expected


def test_pattern_can_match_the_bucket(file_system, directory):
    file_system.pipe(path := directory + "/file", b"data")
    assert file_system.expand_path(path.replace("/", "*/", 1)) == [path]
