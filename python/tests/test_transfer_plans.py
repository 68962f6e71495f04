"""What `mv`, `cp` and `get` check before and while they transfer a plan's files."""

import pytest

import ringcache


@pytest.mark.parametrize(
    ("sources", "destinations"),
    [(["cat", "CAT"], ["cat", "cat"]), (["part", "day-2/part"], ""), (["cat", "cat"], ["cat", "dog"])],
)
def test_move_keeps_a_source_that_keeps_its_name(file_system, directory, sources, destinations):
    contents = {f"{directory}/{name}": name.encode() for name in sources}
    file_system.pipe(contents)
    destinations = [f"{directory}/{name}" for name in destinations] or directory + "/"
    with pytest.raises(ringcache.RingcacheError, match="destination"):
        file_system.mv([f"{directory}/{name}" for name in sources], destinations)
    assert file_system.cat(directory, recursive=True) == contents
