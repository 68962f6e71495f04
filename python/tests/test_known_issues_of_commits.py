"""Open bugs of a transaction's commit. Each has a file in journal/bugs/."""

from concurrent.futures import ThreadPoolExecutor

import pytest

import ringcache


@pytest.mark.xfail(reason="journal/bugs/failed-commit-mixes-table.md", raises=AssertionError)
@pytest.mark.filterwarnings("ignore:a transaction has discarded")
def test_open_part_of_a_thread_pool_leaves_the_published_table_unchanged(file_system, directory):
    file_system.pipe(table := {f"{directory}/{name}": b"old" for name in ("part-0", "part-1", "_SUCCESS")})

    def rewrite_table():
        with file_system.transaction, ThreadPoolExecutor() as pool:
            pool.submit(file_system.pipe, directory + "/part-0", b"new").result()
            open_part = pool.submit(file_system.open, directory + "/part-1", "wb").result()
            open_part.write(b"new")
            file_system.pipe(directory + "/_SUCCESS", b"new")

    with pytest.raises((ValueError, ringcache.InternalError)):
        rewrite_table()
    assert file_system.cat(list(table)) == table
