"""What has changed from one map to another."""

from __future__ import annotations

from typing import Any

from ._errors import BadInput
from ._legends import Legend
from ._maps import CODE_BITS, NO_DATA, Map, Pieces
from ._outlines import write_polygons
from ._polygons import Place
from ._tables import plain


def diff(
    earlier: Place,
    later: Place,
    output: Place | None = None,
    *,
    legend: Legend | None = None,
    simplify: float | str | None = None,
    overwrite: bool = False,
    threads: int | None = None,
) -> dict[str, Any]:
    """Compares two maps on one grid. A pixel has changed if it has a class in both, and not the same.

    Gives `changed_pixels`, `changed_hectares` and the `transitions`: for each pair of codes, `from` and `to`, their
    names `from_name` and `to_name`, and its `pixels` and `hectares`. The other pixels are `unchanged`, `only_earlier` or
    `only_later`, each of which lists classes as `areas` does.

    With an `output`, it also writes a polygon for each patch of one transition, as `polygons` does. Those have the fields
    `from_value`, `from_class`, `to_value` and `to_class`.
    """
    if simplify is not None and output is None:
        raise BadInput("there are no polygons to simplify; name an output for them")
    maps = [Map(earlier, legend), Map(later, legend)]
    share_names(*maps)
    pieces, name_of = Pieces(maps, threads), maps[0].name_of
    if output is not None:
        write_polygons(pieces, ["from_", "to_"], output, simplify, overwrite)
    found: dict[str, list[dict[str, Any]]] = {"transitions": [], "unchanged": [], "only_earlier": [], "only_later": []}
    for _, key, pixels, hectares in pieces.totals():
        before, after, amount = key >> CODE_BITS, key & NO_DATA, {"pixels": pixels, "hectares": hectares}
        if before != after and NO_DATA not in (before, after):
            names = {"from_name": name_of(before), "to_name": name_of(after)}
            found["transitions"].append({"from": before, "to": after} | names | amount)
        else:
            kind = "unchanged" if before == after else "only_earlier" if after == NO_DATA else "only_later"
            found[kind].append({"value": min(before, after), "name": name_of(min(before, after))} | amount)
    changed_hectares = float(sum(it["hectares"] for it in found["transitions"])) if pieces.ground.crs else None
    return {
        "changed_pixels": sum(it["pixels"] for it in found["transitions"]),
        "changed_hectares": changed_hectares,
    } | found


def share_names(earlier: Map, later: Map) -> None:
    """Gives each map the names that only the other knows, and refuses two in which a code does not mean the same."""
    later.reader.check_codes(list(earlier.names.items()))
    for code in earlier.names.keys() & later.names.keys():
        if plain(earlier.names[code]) != plain(later.names[code]):
            fault = f"the code {code} is {earlier.names[code]!r} in {earlier.name}, and {later.names[code]!r} in {later.name}"
            raise BadInput(f"{fault}; if only the name has changed, give a legend for both")
    names = earlier.names | later.names
    # A map that names its classes has already said what its 255 means.
    for source in (earlier, later):
        source.is_255_a_class = source.is_255_a_class and source.has_room_for_255(names)
        source.names = names
